//! A primary's answer to a holder's inventory.

use std::collections::BTreeMap;
use std::time::Duration;

use epochfs_instrumentation::record_coverage;
use epochfs_map::Member;
use epochfs_protocol::coding::{FragmentState, InventoryEntry, SpaceNeed};
use epochfs_types::{FragmentKey, Incarnation, RequestId, ServerId, SessionId, Version, VersionRange};

use super::{Evidence, LiveDescriptors};
use crate::Replica;

/// Time after which a holder's lack of space is forgotten. A holder that still lacks space repeats it sooner.
const SPACE_NEED_LIFETIME: Duration = Duration::from_secs(30);

/// The result of [`Replica::answer_inventory`].
#[derive(Debug, Default, PartialEq, Eq)]
pub struct InventoryAnswer {
    /// The offered fragments that no live descriptor names on the holder.
    pub released_keys: Vec<FragmentKey>,
    /// Whether another fragment would have been released if it had been offered, or if no rebuild had pinned it.
    pub has_unoffered_garbage: bool,
    /// Whether the health of a live descriptor's fragment has changed.
    pub has_new_evidence: bool,
}

impl Replica {
    /// Compares `entries`, all fragments that `holder` has of this group, with `descriptors`, all live ones.
    ///
    /// `fence_commits` must call [`crate::SessionState::fence_coded_commits`] before this replica is unlocked.
    pub fn answer_inventory(
        &mut self,
        descriptors: &LiveDescriptors,
        (holder, entries): (Member, &[InventoryEntry]),
        mut fence_commits: impl FnMut(SessionId, RequestId),
    ) -> InventoryAnswer {
        assert!(self.is_ready(), "a primary that is not ready cannot answer {holder:?}");
        assert_eq!(descriptors.versions, VersionRange::ALL, "a release needs all descriptors");
        // The descriptors before and after a rebuild name the same fragments.
        let entries = BTreeMap::from_iter(entries.iter().map(|entry| (entry.key, entry)));
        let mut unnamed_entries = entries.clone();
        let mut answer = InventoryAnswer::default();
        for (version, descriptor) in descriptors.iter() {
            if !self.needs_fragments(*version) {
                continue;
            }
            for (key, receipt) in
                descriptor.iter_fragments().filter(|(_, receipt)| receipt.server_id == holder.server_id)
            {
                unnamed_entries.remove(&key);
                let state = match entries.get(&key) {
                    Some(entry) if entry.is_corrupt => FragmentState::Corrupt,
                    // The put may have followed the inventory.
                    _ if receipt.incarnation >= holder.incarnation => continue,
                    Some(_) => FragmentState::Valid,
                    None => FragmentState::Missing,
                };
                answer.has_new_evidence |=
                    self.record_fragment_state(*version, key.index.into(), holder.incarnation, state);
            }
            for index in self.iter_pinned_indexes(*version, holder.server_id) {
                record_coverage("inventory: rebuilt fragment kept");
                answer.has_unoffered_garbage |= unnamed_entries.remove(&descriptor.get_fragment_key(index)).is_some();
            }
        }
        // An abandoned descriptor of a skipped member may name them.
        unnamed_entries.retain(|_, entry| entry.is_corrupt || self.row.skipped_members.is_empty());
        for (key, entry) in unnamed_entries {
            if entry.is_offered {
                fence_commits(key.session_id, key.request_id);
                answer.released_keys.push(key);
            } else {
                answer.has_unoffered_garbage = true;
            }
        }
        answer
    }

    /// Returns whether a read or a conversion may use a fragment of the live extent with `version`.
    pub fn needs_fragments(&self, version: Version) -> bool {
        self.coded.extents.get(&version).is_none_or(|state| !state.is_wholly_unreadable)
    }

    /// Records that the discarded extent with `version` has no readable block left, which releases its fragments.
    pub fn record_unreadable_extent(&mut self, version: Version) {
        record_coverage("conversion: no readable block left");
        self.coded.extents.entry(version).or_default().is_wholly_unreadable = true;
    }

    /// Records what a holder's `incarnation` has said about fragment `index` of `version`. Returns whether that is new.
    pub fn record_fragment_state(
        &mut self,
        version: Version,
        index: usize,
        incarnation: Incarnation,
        state: FragmentState,
    ) -> bool {
        let evidence = &mut self.coded.extents.entry(version).or_default().evidence;
        // Messages can be reordered, so an incarnation cannot withdraw a failure.
        let is_new = evidence.get(&index).is_none_or(|&(known_incarnation, known)| match known {
            _ if known_incarnation != incarnation => known_incarnation < incarnation,
            Evidence::AwaitedSince(_) => true,
            Evidence::Reported(known_state) => state != known_state && state != FragmentState::Valid,
        });
        if is_new {
            record_coverage(match state {
                FragmentState::Valid => "fragment: confirmed after a restart",
                FragmentState::Corrupt => "fragment: reported corrupt",
                FragmentState::Missing => "fragment: reported missing",
            });
            evidence.insert(index, (incarnation, Evidence::Reported(state)));
        }
        is_new
    }

    /// Records whether the holder `server_id` lacks space at `uptime`. Returns whether that has changed.
    pub fn record_space_need(&mut self, server_id: ServerId, need: Option<SpaceNeed>, uptime: Duration) -> bool {
        let previous = match need {
            Some(need) => self.coded.space_needs.insert(server_id, (need, uptime + SPACE_NEED_LIFETIME)),
            None => self.coded.space_needs.remove(&server_id),
        };
        previous.filter(|(_, expiry)| *expiry > uptime).map(|(need, _)| need) != need
    }
}
