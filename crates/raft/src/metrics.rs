//! Prometheus metrics of a member, computed when they are collected.

use std::fmt;
use std::sync::Weak;

use openraft::LogIdOptionExt;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::gauge::ConstGauge;

use crate::parts::Parts;

#[derive(Debug)]
pub(crate) struct MemberCollector(pub Weak<Parts>);

impl Collector for MemberCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let Some(parts) = self.0.upgrade() else { return Ok(()) };
        let member = &parts.member;
        let is_leader = member.leadership.borrow().is_some();
        let usable_count = if is_leader { parts.prober.get_usable_voter_count() } else { 0 };
        let gauges = member.read_metrics(|metrics| {
            let entry_count = metrics.last_log_index.map_or(0, |index| index + 1);
            [
                ("raft_is_leader", "1 if this member is the leader and has a quorum", u64::from(is_leader)),
                ("raft_term", "Current Raft term", metrics.current_term),
                ("raft_voters", "Number of voting members", metrics.membership_config.voter_ids().count() as u64),
                (
                    "raft_usable_voters",
                    "On the leader, the voters that answer, are current and have space",
                    usable_count,
                ),
                ("raft_appended_entries", "Number of entries ever appended to the log", entry_count),
                ("raft_applied_entries", "Number of entries applied to the state", metrics.last_applied.next_index()),
                ("raft_purged_entries", "Number of entries purged from the log", metrics.purged.next_index()),
            ]
        });
        for (name, help, value) in gauges {
            let gauge = ConstGauge::new(value as i64);
            gauge.encode(encoder.encode_descriptor(name, help, None, gauge.metric_type())?)?;
        }
        Ok(())
    }
}
