//! Combines the revocations in the storage servers' offers, although a sender may itself be revoked.
//!
//! A revoked server can name the credentials of valid ones, and can do so first. The others outnumber it.

use std::collections::{BTreeMap, BTreeSet};

use epochfs_types::{CredentialId, REPLICA_COUNT};

/// The credential of a sender. It is `None` only in a simulation.
pub type SenderId = Option<CredentialId>;

#[derive(Clone, Default)]
pub struct OfferedRevocations {
    by_sender_id: BTreeMap<SenderId, BTreeSet<CredentialId>>,
    trusted_ids: BTreeSet<SenderId>,
}

impl OfferedRevocations {
    pub fn record_offer(&mut self, sender_id: SenderId, revoked_ids: &[CredentialId]) {
        let is_new_sender = !self.by_sender_id.contains_key(&sender_id);
        let known_ids = self.by_sender_id.entry(sender_id).or_default();
        let known_count = known_ids.len();
        known_ids.extend(revoked_ids);
        if is_new_sender || known_ids.len() > known_count {
            self.select_trusted_senders();
        }
    }

    /// Drops the senders that most of the remaining ones have revoked, until none of those has revoked another.
    fn select_trusted_senders(&mut self) {
        self.trusted_ids = self.by_sender_id.keys().copied().collect();
        loop {
            let mut report_counts = BTreeMap::<SenderId, usize>::new();
            for id in self.iter_reports().map(Some).filter(|id| self.trusted_ids.contains(id)) {
                *report_counts.entry(id).or_default() += 1;
            }
            let Some(max_count) = report_counts.values().max() else { return };
            self.trusted_ids.retain(|id| report_counts.get(id) != Some(max_count));
        }
    }

    /// Returns each revoked credential once for each trusted sender that has reported it.
    pub fn iter_reports(&self) -> impl Iterator<Item = CredentialId> {
        self.trusted_ids.iter().flat_map(|sender_id| &self.by_sender_id[sender_id]).copied()
    }

    pub fn is_trusted(&self, sender_id: SenderId) -> bool {
        self.trusted_ids.contains(&sender_id)
    }

    /// Returns whether the trusted senders are enough for an action that later offers cannot undo.
    pub fn is_confirmed(&self) -> bool {
        self.trusted_ids.len() >= REPLICA_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn revoked_sender_revokes_nobody_in_any_order() {
        let [revoked_id, client_id, administrator_id] = [10, 11, 12].map(CredentialId);
        let server_ids = [1, 2, 3].map(CredentialId);
        for index in 0..=server_ids.len() {
            let mut offers = Vec::from(server_ids.map(|id| (id, vec![revoked_id, client_id])));
            offers.insert(index, (revoked_id, [&server_ids[..], &[administrator_id]].concat()));
            let mut revocations = OfferedRevocations::default();
            for (sender_id, revoked_ids) in offers {
                revocations.record_offer(Some(sender_id), &revoked_ids);
                assert!(!revocations.is_confirmed() || !revocations.is_trusted(Some(revoked_id)), "index {index}");
            }
            assert!(revocations.is_confirmed(), "index {index}");
            assert_eq!(BTreeSet::from_iter(revocations.iter_reports()), [revoked_id, client_id].into());
        }
    }

    #[test]
    fn revocation_that_only_one_sender_has_counts() {
        let mut revocations = OfferedRevocations::default();
        (1..=4).for_each(|id| revocations.record_offer(Some(CredentialId(id)), &[]));
        revocations.record_offer(Some(CredentialId(1)), &[CredentialId(4)]);
        assert!(!revocations.is_trusted(Some(CredentialId(4))));
        assert_eq!(Vec::from_iter(revocations.iter_reports()), [CredentialId(4)]);
    }
}
