//! Puts, commits and their retries.

use super::Rule;
use super::state::{Attempts, Descriptor, Fragment, Receipt, Record, State, Violation, WIDTH};
use crate::rule::require_condition;

impl State {
    /// Puts or renews a fragment of the current write, with a map that is `map_age` epochs old.
    pub(super) fn put_fragment(&mut self, index: usize, holder_index: usize, map_age: usize) -> Option<()> {
        require_condition(self.finished_write_count < self.writes.len())?;
        let epoch = self.get_epoch().checked_sub(map_age)?;
        let holder = &mut self.holders[holder_index];
        require_condition(epoch >= holder.epoch)?;
        (holder.epoch, holder.put_count) = (epoch, holder.put_count + 1);
        let is_synced = self.rules.contains(Rule::SyncBeforeReceipt);
        let new_fragment = Fragment { encoding: self.attempts.encoding, put_number: 0, is_synced, is_corrupt: false };
        let fragment = holder.fragments.entry((self.finished_write_count, index)).or_insert(new_fragment);
        (fragment.put_number, fragment.is_corrupt) = (holder.put_count, false);
        self.attempts.receipts[index].push(Receipt { holder_index, incarnation: holder.incarnation, epoch });
        Some(())
    }

    pub(super) fn encode_again(&mut self) -> Option<()> {
        self.rules.enforce_rule(Rule::SingleEncoding, false)?;
        (self.attempts.encoding, self.attempts.receipts) = (self.attempts.encoding + 1, Default::default());
        Some(())
    }

    /// Sends a commit. `receipt_ages` has, for each fragment, the number of newer receipts that it ignores.
    pub(super) fn send_commit(&mut self, receipt_ages: [usize; WIDTH]) -> Option<()> {
        require_condition(self.attempts.last_request.is_none_or(|request| request.descriptor.is_some()))?;
        let receipts = self.attempts.receipts.iter().zip(receipt_ages);
        let receipts: Option<Vec<_>> = receipts.map(|(receipts, age)| receipts.iter().nth_back(age).copied()).collect();
        let descriptor = Descriptor { encoding: self.attempts.encoding, receipts: receipts?.try_into().ok()? };
        self.send_request(self.finished_write_count, Some(descriptor))
    }

    pub(super) fn send_replicated_write(&mut self) -> Option<()> {
        let id_offset = if self.rules.contains(Rule::SameRequestId) { 0 } else { self.writes.len() };
        self.send_request(self.finished_write_count + id_offset, None)
    }

    fn send_request(&mut self, request_id: usize, descriptor: Option<Descriptor>) -> Option<()> {
        let write_index = self.finished_write_count;
        let request =
            Record { write_index, request_id: Some(request_id), bytes: *self.writes.get(write_index)?, descriptor };
        self.requests.push(request);
        self.attempts.last_request = Some(request);
        Some(())
    }

    /// Only the current primary can order a request, since its members refuse the records of the others.
    pub(super) fn order_request(&mut self, request_index: usize) -> Option<()> {
        let request = *self.requests.get(request_index)?;
        require_condition(self.get_primary().log.iter().all(|record| record.request_id != request.request_id))?;
        let (primary, rules) = (self.get_primary(), self.rules);
        let epoch = request.iter_fragments().fold(primary.epoch, |epoch, (_, receipt)| epoch.max(receipt.epoch));
        for (_, Receipt { holder_index, incarnation, epoch: receipt_epoch }) in request.iter_fragments() {
            let row = self.maps[epoch].rows[holder_index];
            let fragment_count =
                request.iter_fragments().filter(|(_, other)| other.holder_index == holder_index).count();
            rules.enforce_rule(Rule::DistinctHolders, fragment_count == 1)?;
            rules.enforce_rule(Rule::HolderActive, !row.is_leaving)?;
            rules.enforce_rule(Rule::HolderUp, !row.is_down)?;
            rules.enforce_rule(Rule::HolderIncarnation, row.incarnation == incarnation)?;
            rules.enforce_rule(Rule::ReceiptEpoch, receipt_epoch >= primary.configuration_epoch)?;
            rules.enforce_rule(Rule::CommitFence, request.write_index >= primary.fence)?;
        }
        let is_new = primary.log.iter().all(|record| record.write_index != request.write_index);
        self.require_property(is_new && request.write_index == self.finished_write_count, Violation::LateWrite);
        let primary = self.get_primary_mut();
        primary.epoch = epoch;
        primary.log.push(request);
        Some(())
    }

    pub(super) fn sync_record(&mut self) -> Option<()> {
        let primary = self.get_primary_mut();
        require_condition(primary.durable_count < primary.log.len()).map(|()| primary.durable_count += 1)
    }

    /// The reply does not say which attempt took effect.
    pub(super) fn receive_saved_reply(&mut self) -> Option<()> {
        let (request, primary) = (self.attempts.last_request?, self.get_primary());
        primary.log[..primary.durable_count].iter().find(|record| record.request_id == request.request_id)?;
        if !self.rules.contains(Rule::NoClientRelease) {
            for (holder_index, holder) in self.holders.iter_mut().enumerate() {
                holder
                    .fragments
                    .retain(|key, _| key.0 != request.write_index || request.names_fragment(holder_index, *key));
            }
        }
        self.finish_write();
        Some(())
    }

    /// Fails the current write, because a holder has refused a renewal.
    pub(super) fn fail_write(&mut self) -> Option<()> {
        self.rules.enforce_rule(Rule::HolderRefusalFallback, false)?;
        self.attempts.last_request.map(|_| self.finish_write())
    }

    fn finish_write(&mut self) {
        (self.finished_write_count, self.attempts) = (self.finished_write_count + 1, Attempts::default());
    }
}

impl Record {
    pub fn names_fragment(&self, holder_index: usize, key: super::state::Key) -> bool {
        self.iter_fragments().any(|(other_key, receipt)| (other_key, receipt.holder_index) == (key, holder_index))
    }
}
