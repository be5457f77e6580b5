//! Reports what a session has waited for, when it was the slowest writer of a checkpoint.

use std::time::Duration;

use epochfs_protocol::metadata::{Operation, ReportWaits, Timestamp, WaitTimes};
use epochfs_runtime::get_boot_time;

use super::Session;
use crate::Error;
use crate::wait_meter::WaitMeter;

#[derive(Default)]
pub(super) struct MutationWaits {
    metadata: WaitMeter,
    other_clients: WaitMeter,
}

impl MutationWaits {
    pub fn select_meter(&self, operation: &Operation) -> &WaitMeter {
        match operation {
            Operation::DemandLease { .. } | Operation::UpgradeLease { .. } => &self.other_clients,
            _ => &self.metadata,
        }
    }
}

impl Session {
    pub(super) async fn report_waits(&self, (start, end): (Timestamp, Timestamp), query_id: u64) -> Result<(), Error> {
        let (now, service_time) = (get_boot_time(), self.estimate_service_time());
        let convert_time = |time: Timestamp| {
            now.saturating_sub(Duration::from_nanos(service_time.0.saturating_sub(time.0).max(0) as u64))
        };
        let measure_wait = |meter: &WaitMeter| meter.measure_wait(convert_time(start)..convert_time(end), now);
        let waits = WaitTimes {
            storage: measure_wait(&self.resources.write_budget.waits),
            metadata: measure_wait(&self.waits.metadata),
            other_clients: measure_wait(&self.waits.other_clients),
        };
        self.call_metadata(&ReportWaits { query_id, waits }).await
    }
}
