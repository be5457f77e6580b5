//! The last report of each mount on its jobs and users.

use std::collections::BTreeMap;

use epochfs_protocol::metadata::{LoadReport, MAX_JOB_LOAD_COUNT, MAX_LOAD_NAME_BYTES, MAX_WAIT};
use epochfs_types::SessionId;
use parking_lot::Mutex;
use tokio::time::Instant;

/// Users choose the names of their jobs, and the list of all clients must fit into one message.
const MAX_LISTED_BYTES: usize = epochfs_transport::MAX_BODY_BYTES / 2;
/// An upper bound of the encoded size of a job's load, without its names.
const LOAD_BYTES: usize = 34;

#[derive(Default)]
pub struct LoadReports(Mutex<BTreeMap<SessionId, (LoadReport, Instant)>>);

impl LoadReports {
    pub fn insert_report(&self, session_id: SessionId, mut report: LoadReport) {
        report.retain(|(source, _)| source.job.len().max(source.user.len()) <= MAX_LOAD_NAME_BYTES);
        report.truncate(MAX_JOB_LOAD_COUNT);
        report.shrink_to_fit();
        self.0.lock().insert(session_id, (report, Instant::now()));
    }

    /// Returns the session's report, and adds its length to `listed_bytes`, unless those have reached their limit.
    pub fn find_report(&self, session_id: SessionId, listed_bytes: &mut usize) -> Option<LoadReport> {
        let report = self.0.lock().get(&session_id).filter(|_| *listed_bytes < MAX_LISTED_BYTES)?.0.clone();
        *listed_bytes +=
            report.iter().map(|(source, _)| source.job.len() + source.user.len() + LOAD_BYTES).sum::<usize>();
        Some(report)
    }

    /// Removes the reports whose successor is overdue.
    pub fn remove_expired_reports(&self) {
        self.0.lock().retain(|_, (_, arrival_time)| arrival_time.elapsed() < 2 * MAX_WAIT);
    }
}

#[cfg(test)]
mod tests {
    use epochfs_protocol::metadata::LoadSource;

    use super::*;

    #[test]
    fn reports_of_10_000_clients_with_the_longest_names_fit_into_a_message() {
        let (reports, name, mut listed_bytes) = (LoadReports::default(), "x".repeat(MAX_LOAD_NAME_BYTES), 0);
        let load = (LoadSource { job: name.clone(), user: name }, Default::default());
        reports.insert_report(SessionId(1), vec![load; MAX_JOB_LOAD_COUNT]);
        let listed = Vec::from_iter((0..10_000).map(|_| reports.find_report(SessionId(1), &mut listed_bytes)));
        assert!(listed[0].is_some() && postcard::to_vec(&listed).unwrap().len() < epochfs_transport::MAX_BODY_BYTES);
    }
}
