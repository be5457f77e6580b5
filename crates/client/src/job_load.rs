//! The load by job and user, as renewals report it and Prometheus reads it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use epochfs_protocol::metadata::{Load, LoadReport, LoadSource, MAX_JOB_LOAD_COUNT, OTHER_LOAD_NAME};
use epochfs_runtime::get_boot_time;

use crate::Client;

/// Upper limit of the sources that have their own Prometheus series.
const MAX_SERIES_COUNT: usize = 64;
/// Time without load after which a source's series end. Several scrapes see their last values.
const SERIES_LIFETIME: Duration = Duration::from_secs(300);

type Counts = BTreeMap<LoadSource, Load>;

/// All `Duration`s are values of `CLOCK_BOOTTIME`.
pub(crate) struct JobLoads {
    /// The counts of the last interval, with its start and end.
    last_interval: (Counts, Duration, Duration),
    /// The report that no renewal has taken yet.
    pub report: Option<LoadReport>,
    /// The sum of each source's counts, and the time of its last ones.
    pub totals: BTreeMap<LoadSource, (Load, Duration)>,
}

impl JobLoads {
    pub fn new(now: Duration) -> Self {
        Self { last_interval: (Counts::new(), now, now), report: None, totals: BTreeMap::new() }
    }

    fn end_interval(&mut self, counts: Counts, now: Duration) {
        self.totals.retain(|_, (_, time)| now < *time + SERIES_LIFETIME);
        for (source, load) in rank_sources(counts.clone()) {
            let has_series = self.totals.len() < MAX_SERIES_COUNT || self.totals.contains_key(&source);
            let source = if has_series { source } else { LoadSource::from_name(OTHER_LOAD_NAME) };
            let (total, time) = self.totals.entry(source).or_default();
            *total += load;
            *time = now;
        }
        // Renewals can be two intervals apart, and must not miss a burst.
        let interval = (counts.clone(), self.last_interval.2, now);
        let (mut window, start_time, _) = std::mem::replace(&mut self.last_interval, interval);
        counts.into_iter().for_each(|(source, load)| *window.entry(source).or_default() += load);
        self.report = Some(build_report(window, now - start_time));
    }
}

fn rank_sources(counts: Counts) -> LoadReport {
    let mut sources = Vec::from_iter(counts);
    sources.sort_by_key(|(_, load)| Reverse(load.get_weight()));
    sources
}

fn build_report(counts: Counts, duration: Duration) -> LoadReport {
    let mut report = rank_sources(counts);
    if report.len() > MAX_JOB_LOAD_COUNT {
        let mut other_load = Load::default();
        report.drain(MAX_JOB_LOAD_COUNT - 1..).for_each(|(_, load)| other_load += load);
        report.push((LoadSource::from_name(OTHER_LOAD_NAME), other_load));
    }
    for (_, Load { operations, read_bytes, written_bytes }) in &mut report {
        for count in [operations, read_bytes, written_bytes] {
            *count = (*count as f64 / duration.as_secs_f64()).ceil() as u64;
        }
    }
    report
}

impl Client {
    /// Records the load since the last call, for `epochfs top` and the metrics. Call it every second.
    pub fn record_job_loads(&self, counts: BTreeMap<LoadSource, Load>) {
        self.get_resources().job_loads.lock().end_interval(counts, get_boot_time());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn build_counts(job_ids: impl IntoIterator<Item = u64>) -> Counts {
        let build_load = |id| Load { written_bytes: id, ..Load::default() };
        job_ids.into_iter().map(|id| (LoadSource::from_name(&id.to_string()), build_load(id))).collect()
    }

    #[test]
    fn report_has_the_rates_of_the_last_two_intervals() {
        let mut loads = JobLoads::new(Duration::ZERO);
        let reports = [(vec![100], 1), (vec![], 2), (vec![], 3)].map(|(job_ids, seconds)| {
            loads.end_interval(build_counts(job_ids), seconds * SECOND);
            Vec::from_iter(loads.report.take().unwrap().into_iter().map(|(_, load)| load.written_bytes))
        });
        assert_eq!(reports, [vec![100], vec![50], vec![]]);
    }

    #[test]
    fn many_jobs_give_bounded_entries_with_the_whole_sum() {
        let mut loads = JobLoads::new(Duration::ZERO);
        loads.end_interval(build_counts(1..=1000), SECOND);
        let report = loads.report.take().unwrap();
        assert_eq!((report.len(), report[0].0.job.as_str()), (MAX_JOB_LOAD_COUNT, "1000"));
        assert_eq!(report.iter().map(|(_, load)| load.written_bytes).sum::<u64>(), 500_500);
        assert_eq!(loads.totals.len(), MAX_SERIES_COUNT + 1);
        assert_eq!(loads.totals.values().map(|(load, _)| load.written_bytes).sum::<u64>(), 500_500);

        loads.end_interval(build_counts([5]), SECOND + SERIES_LIFETIME);
        assert_eq!(Vec::from_iter(loads.totals.keys()), [&LoadSource::from_name("5")]);
    }
}
