//! Suspends the heartbeats of a leader without a quorum.
//!
//! A follower that gets heartbeats refuses to vote. A leader that reaches only a minority would therefore keep a
//! connected majority from electing another. openraft's own suspension starts before the followers' election timeout,
//! and so would turn short pauses of the leader into elections.

use std::convert::Infallible;

use epochfs_runtime::record_coverage;
use openraft::ServerState;

use crate::member::Member;

/// Heartbeat intervals at the start of each cycle in which heartbeats are sent, so that a quorum can return.
const SENDING_INTERVAL_COUNT: u32 = 6;
/// The rest of a cycle exceeds the followers' longest wait before an election, which is 12 intervals.
const CYCLE_INTERVAL_COUNT: u32 = 24;

pub(crate) async fn suspend_heartbeats_without_quorum(member: &Member) -> Infallible {
    let (mut interval_index, mut previous_term) = (0, None);
    loop {
        tokio::time::sleep(member.options.heartbeat_interval).await;
        let term = member.read_metrics(|metrics| {
            (metrics.state == ServerState::Leader && !member.has_quorum(metrics)).then_some(metrics.current_term)
        });
        let has_continued = term.is_some() && term == previous_term;
        interval_index = if has_continued { (interval_index + 1) % CYCLE_INTERVAL_COUNT } else { 0 };
        previous_term = term;
        if interval_index == SENDING_INTERVAL_COUNT {
            record_coverage("raft: heartbeats suspended");
        }
        member.raft.runtime_config().heartbeat(interval_index < SENDING_INTERVAL_COUNT);
    }
}
