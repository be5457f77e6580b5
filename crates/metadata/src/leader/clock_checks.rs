//! Compares the members' wall clocks while any directory has a purge policy, and commits the result.

use std::time::Duration;

use epochfs_protocol::metadata::Timestamp;
use epochfs_runtime::{Safeguard, get_wall_time, is_safeguard_enabled, record_coverage};
use tokio::time::{sleep, timeout};

use super::{Leader, RequestResult};
use crate::clock_probe::read_member_clocks;
use crate::state::{Change, State, Topic, is_behind};

/// A step back of the leader's clock by less than this and the permitted skew can escape the state's own check.
const CHECK_INTERVAL: Duration = Duration::from_secs(600);
const SUSPENDED_CHECK_INTERVAL: Duration = Duration::from_secs(30);
/// Time for which a check waits for the members beyond a majority.
const MINORITY_TIMEOUT: Duration = Duration::from_secs(2);

impl Leader {
    /// Returns the time that clients use for their writes and reads.
    pub(super) fn get_service_time(&self) -> Timestamp {
        let min_time = self.service.raft.get_state().read_state().get_min_service_time();
        Timestamp::from(get_wall_time()).max(min_time)
    }

    /// Returns the lowest reading if a majority answers, and all clocks that answer agree.
    async fn find_agreed_time(&self, minority_timeout: Duration) -> Option<Timestamp> {
        loop {
            let start_time = Timestamp::from(get_wall_time());
            if !is_safeguard_enabled(Safeguard::ClockComparison) {
                return Some(start_time);
            }
            let readings = read_member_clocks(&self.service, minority_timeout).await;
            let own_time = Timestamp::from(get_wall_time());
            // A step of this member's clock makes the readings incomparable.
            if is_behind(start_time, own_time) || is_behind(own_time, start_time) {
                continue;
            }
            let Some(readings) = readings else {
                tracing::warn!("purges are suspended, because no majority of the members has reported its time");
                return None;
            };
            let times = || readings.iter().map(|(_, time)| *time);
            let min_time = times().fold(own_time, Timestamp::min);
            if !is_behind(min_time, times().fold(own_time, Timestamp::max)) {
                return Some(min_time);
            }
            let get_offset = |time: Timestamp| time.0.saturating_sub(own_time.0) / 1_000_000_000;
            let offset_seconds = Vec::from_iter(readings.iter().map(|(address, time)| (address, get_offset(*time))));
            tracing::warn!(?offset_seconds, "purges are suspended, because the members' clocks disagree");
            record_coverage("purge: clocks disagree");
            return None;
        }
    }

    /// Call it before the first request. After an outage, a clock can be behind and still later than the confirmed time.
    pub(super) async fn check_own_clock(&self) -> RequestResult<()> {
        // It waits for a majority only, so it confirms nothing.
        if self.read_state(|state| Ok(state.has_purge_roots()))?
            && self.find_agreed_time(Duration::ZERO).await.is_none()
        {
            self.propose_small(Change::RecordClockCheck(None)).await?;
        }
        Ok(())
    }

    /// Advances the time of purges to the present, or suspends them.
    pub(super) async fn check_clocks(&self) -> RequestResult<()> {
        let _guard = self.clock_check_lock.lock().await;
        if self.read_state(|state| Ok(state.has_purge_roots()))? {
            let time = self.find_agreed_time(MINORITY_TIMEOUT).await;
            self.propose_small(Change::RecordClockCheck(time)).await?;
        }
        Ok(())
    }

    pub(super) async fn run_clock_checks(&self) -> RequestResult<()> {
        loop {
            self.wait_for_state(&[Topic::PurgeClock], |state| Ok(state.has_purge_roots().then_some(()))).await?;
            self.check_clocks().await?;
            let find_suspension = |state: &State| Ok(state.is_purge_suspended().then_some(()));
            if self.read_state(find_suspension)?.is_some() {
                sleep(SUSPENDED_CHECK_INTERVAL).await;
            } else {
                timeout(CHECK_INTERVAL, self.wait_for_state(&[Topic::PurgeClock], find_suspension))
                    .await
                    .unwrap_or(Ok(()))?;
            }
        }
    }
}
