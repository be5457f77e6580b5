//! Evicts the sessions that are silent, and those whose requests stall while they block others.
//!
//! See `journal/design/dead-clients.md`.

use std::collections::BTreeSet;
use std::time::Duration;

use epochfs_protocol::metadata::{InodeId, Notification};
use epochfs_runtime::{Safeguard, is_safeguard_enabled, record_coverage};
use epochfs_types::{FeatureVersion, SessionId};
use futures::future::try_join_all;
use tokio::time::{Instant, sleep, timeout};

use super::session_timer::{SILENCE_RECORD_STEP, SessionTimer};
use super::{Leader, RequestResult};
use crate::state::{Change, Event, SessionPhase, Topic};

const TIMEOUT_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// A longer time between two checks means that the leader itself was paused.
const MAX_TIMEOUT_CHECK_GAP: Duration = Duration::from_secs(5);

/// Number of checks for stalled sessions within one session timeout.
const STALL_CHECK_COUNT: u32 = 12;
/// A running client normally answers a notification within this time.
const MIN_STALL_TIME: Duration = Duration::from_secs(1);

const MAX_SILENCE_RECORD_COUNT: usize = 4096;
const SILENCE_RECORD_BYTES: usize = 32;

impl Leader {
    /// Starts the timeouts where the earlier leaders have left them. All of their entries must have been applied.
    pub(super) fn start_timeouts(&self) -> RequestResult<()> {
        self.read_state(|state| {
            let sessions = state.list_sessions(SessionPhase::Active).map(|(session_id, _)| session_id);
            let get_silence = |id| match is_safeguard_enabled(Safeguard::InheritedSilence) {
                true => (id, state.get_silence(id)),
                false => (id, Duration::ZERO),
            };
            self.notifier.restart_timers(sessions.map(get_silence));
            Ok(())
        })
    }

    pub(super) async fn run_timeouts(&self) -> RequestResult<()> {
        let (mut is_overdue, mut stall_check_time) = (false, Instant::now());
        let stall_check_interval = self.service.options.session_timeout / STALL_CHECK_COUNT;
        loop {
            // No client can renew its session while the refresh is overdue, or before this task starts.
            let was_overdue = std::mem::replace(&mut is_overdue, self.service.record_follower.is_refresh_overdue());
            let check_time = Instant::now();
            let session_ids = self.notifier.expire_sessions(check_time, |gap| {
                let is_skipped = gap > MAX_TIMEOUT_CHECK_GAP || was_overdue || is_overdue;
                is_skipped.then(|| record_coverage("metadata_leader_paused")).is_some()
            });
            self.open_backup.close_if_idle();
            self.notifier.update_leases(|table, now| table.sweep_directories(now));
            self.link_reports.remove_expired_reports();
            self.load_reports.remove_expired_reports();
            if check_time - stall_check_time >= stall_check_interval && is_safeguard_enabled(Safeguard::StallEviction) {
                stall_check_time = check_time;
                self.check_stalled_sessions(check_time)?;
            }
            if let Some(first_session_id) = session_ids.first() {
                tracing::warn!(%first_session_id, session_count = session_ids.len(), "evicting timed-out sessions");
                self.service.metrics.timed_out_sessions.inc_by(session_ids.len() as u64);
                try_join_all(session_ids.into_iter().map(|id| self.propose_small(Change::StartEviction(id)))).await?;
            }
            sleep(TIMEOUT_CHECK_INTERVAL).await;
        }
    }

    /// Replicates the silence of each session whose renewal is overdue, and its end.
    pub(super) async fn record_silences(&self) -> RequestResult<()> {
        loop {
            timeout(SILENCE_RECORD_STEP, self.notifier.silence_ended.notified()).await.ok();
            if self.get_feature_version() < FeatureVersion::V5 {
                continue;
            }
            let silences = self.notifier.begin_silence_records();
            for chunk in silences.chunks(MAX_SILENCE_RECORD_COUNT) {
                self.propose(Change::RecordSilences(chunk.to_vec()), (chunk.len() + 1) * SILENCE_RECORD_BYTES).await?;
                for &(session_id, silence) in chunk {
                    self.notifier.update_timer(session_id, |timer, _| timer.finish_silence_record(silence));
                }
                let resumed_ids = chunk.iter().filter(|(_, silence)| silence.is_zero());
                self.notifier.topics.publish(resumed_ids.map(|(session_id, _)| Topic::Notifications(*session_id)));
            }
        }
    }

    /// Returns once no later leader can count the silence before the session's last renewal.
    pub(super) async fn wait_for_silence_end(&self, session_id: SessionId) {
        let is_recorded = || self.notifier.update_timer(session_id, |timer, _| timer.has_recorded_silence());
        if is_recorded() == Some(true) && is_safeguard_enabled(Safeguard::SilenceEnd) {
            record_coverage("session: silence ended");
            self.notifier.silence_ended.notify_one();
            let topics = [Topic::Notifications(session_id)];
            let wait_for_end =
                || self.notifier.topics.wait_until(&topics, || (is_recorded() != Some(true)).then_some(()));
            // The client does not repeat a held poll. Behind slow commits, its wait would be recorded as a new silence.
            while timeout(SILENCE_RECORD_STEP, wait_for_end()).await.is_err() {
                self.notifier.update_timer(session_id, SessionTimer::record_poll);
            }
        }
    }

    /// Probes each session that has blocked another one for [`MIN_STALL_TIME`] without sending any request, and evicts it
    /// after its timeout. Its renewals prove nothing, because they have a connection of their own.
    fn check_stalled_sessions(&self, now: Instant) -> RequestResult<()> {
        let lock_holder_ids = self.read_state(|state| Ok(state.list_awaited_lock_holders()))?;
        for &session_id in &lock_holder_ids {
            self.notifier.update_timer(session_id, |timer, _| timer.set_awaited(true, now));
        }
        let stalled_ids = self.notifier.list_stalled_sessions(now, MIN_STALL_TIME);
        if stalled_ids.is_empty() {
            return Ok(());
        }
        let blocking_ids = self.list_blocking_sessions(lock_holder_ids)?;
        for session_id in stalled_ids {
            let is_blocking = blocking_ids.contains(&session_id);
            let has_timed_out = self.notifier.update_timer(session_id, |timer, _| {
                timer.set_awaited(is_blocking, now);
                is_blocking && timer.record_probe(now)
            });
            if has_timed_out == Some(true) {
                record_coverage("session: stalled client evicted");
                tracing::warn!(%session_id, "evicting a session that blocks others, and whose requests do not arrive");
                self.notifier.refuse_renewals(session_id);
            } else if is_blocking {
                // Every client answers it at once, on the connection of its requests.
                let probe =
                    Notification::QuerySize { inode_id: InodeId::ROOT, query_id: self.encode_probe(session_id) };
                self.notifier.handle_events([Event::Notify(session_id, probe)]);
            }
        }
        Ok(())
    }

    fn list_blocking_sessions(&self, mut session_ids: BTreeSet<SessionId>) -> RequestResult<BTreeSet<SessionId>> {
        self.read_state(|state| {
            session_ids.extend(state.list_recalls().into_iter().map(|(session_id, _)| session_id));
            session_ids.extend(state.iter_retention_leases().map(|(_, session_id)| session_id));
            Ok(())
        })?;
        let queried_sessions = self.size_queries.awaited_reports.list_overdue_sessions(Duration::ZERO);
        session_ids.extend(queried_sessions.into_iter().map(|(session_id, _)| session_id));
        session_ids.extend(self.notifier.invalidations.list_unconfirmed_sessions());
        Ok(session_ids)
    }

    /// Returns the query ID of a session's probes. Those of all other queries are random.
    fn encode_probe(&self, session_id: SessionId) -> u64 {
        session_id.0 ^ self.notifier.leader_id
    }

    /// Counts a report as a request of its session, if it answers a probe.
    pub(super) fn record_probe_answer(&self, query_id: u64) {
        self.record_request(SessionId(query_id ^ self.notifier.leader_id));
    }
}
