//! The rules by which a restored service and the one that it replaces exclude each other.
//!
//! Only the storage servers know of a restore. Each rule for a running service has a counterpart for the restore, and
//! any two sets of servers that satisfy such a pair intersect.
//!
//! | Service | To confirm a change | To restore, or to continue after a restart |
//! |---|---|---|
//! | Map | [`is_restore_quorum`] | [`list_missing_witnesses`] |
//! | Metadata | [`compute_majority_count`] | [`excludes_majority`] |

use std::collections::BTreeSet;

use epochfs_types::{REPLICA_COUNT, ServerId};

use crate::{ClusterMap, Server};

/// What a restore adds to the epoch, the revision and the next server ID. It exceeds what the lost service can have
/// issued without any server seeing it.
pub const RESTORE_MARGIN: u32 = 1_000_000;

/// Returns whether a restore of the map lies between two epochs, or between two revisions.
pub fn has_restore_between(earlier_number: u64, later_number: u64) -> bool {
    later_number.saturating_sub(earlier_number) > u64::from(RESTORE_MARGIN / 2)
}

/// Returns the names of the silent servers if data can depend on a newer map than `map`, which only they have.
///
/// A write needs three members, so two silent servers have stored none by themselves. They may have done so with
/// servers that were added later, if the others had failed. At most two fail at once, so three must have answered.
/// With `counts_all_answers`, servers that are in no group count toward those.
pub fn list_missing_witnesses(
    map: &ClusterMap,
    counts_all_answers: bool,
    has_answered: impl Fn(ServerId, &Server) -> bool,
) -> Vec<String> {
    let member_ids = map.list_group_members();
    // A server that is down and in no group counts like one that has yet to be added.
    let servers = map.servers.iter().filter(|(server_id, server)| {
        server.is_in_service() && (server.down_since.is_none() || member_ids.contains(server_id))
    });
    let (witnesses, silent_servers): (Vec<_>, Vec<_>) = servers.partition(|(id, server)| has_answered(**id, server));
    let answer_count = map.servers.iter().filter(|(id, server)| has_answered(**id, server)).count();
    let witness_count = if counts_all_answers { answer_count } else { witnesses.len() };
    if silent_servers.len() < REPLICA_COUNT && witness_count >= REPLICA_COUNT {
        return Vec::new();
    }
    silent_servers.into_iter().map(|(_, server)| server.name.clone()).collect()
}

/// Returns whether every restore of `map` needs an answer from one of `server_ids`.
pub fn is_restore_quorum(map: &ClusterMap, server_ids: &BTreeSet<ServerId>) -> bool {
    let servers = server_ids.iter().filter_map(|server_id| map.servers.get(server_id));
    servers.filter(|server| server.is_in_service() && server.down_since.is_none()).count() >= REPLICA_COUNT
        || !list_missing_witnesses(map, false, |server_id, _| !server_ids.contains(&server_id)).is_empty()
        // No server is left whose answer a restore would need.
        || list_missing_witnesses(map, false, |_, _| false).is_empty()
}

/// Returns how many of `server_count` servers confirm a namespace while the map service does not answer.
pub fn compute_majority_count(server_count: usize) -> usize {
    server_count / 2 + 1
}

/// Returns whether `unfenced_count` servers are no majority of any map that has at least `min_server_count`.
pub fn excludes_majority(unfenced_count: usize, min_server_count: usize) -> bool {
    unfenced_count < compute_majority_count(min_server_count)
}
