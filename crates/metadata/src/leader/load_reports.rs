//! The last report of each mount on its jobs and users.

use std::collections::BTreeMap;

use epochfs_protocol::metadata::{LoadReport, MAX_JOB_LOAD_COUNT, MAX_LOAD_NAME_BYTES, MAX_WAIT};
use epochfs_types::SessionId;
use parking_lot::Mutex;
use tokio::time::Instant;

#[derive(Default)]
pub struct LoadReports(Mutex<BTreeMap<SessionId, (LoadReport, Instant)>>);

impl LoadReports {
    pub fn insert_report(&self, session_id: SessionId, mut report: LoadReport) {
        report.retain(|(source, _)| source.job.len().max(source.user.len()) <= MAX_LOAD_NAME_BYTES);
        report.truncate(MAX_JOB_LOAD_COUNT);
        report.shrink_to_fit();
        self.0.lock().insert(session_id, (report, Instant::now()));
    }

    pub fn find_report(&self, session_id: SessionId) -> Option<LoadReport> {
        self.0.lock().get(&session_id).map(|(report, _)| report.clone())
    }

    /// Removes the reports whose successor is overdue.
    pub fn remove_expired_reports(&self) {
        self.0.lock().retain(|_, (_, arrival_time)| arrival_time.elapsed() < 2 * MAX_WAIT);
    }
}
