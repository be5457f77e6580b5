//! The conditions under which a primary orders a descriptor.

use std::collections::{BTreeMap, BTreeSet};

use epochfs_instrumentation::{Safeguard, is_safeguard_enabled, record_coverage};
use epochfs_map::{Server, ServerState};
use epochfs_protocol::storage::Refusal;
use epochfs_types::{Descriptor, Epoch, Receipt, ServerId};

use crate::SessionState;

/// Returns whether the holder of `receipt` is active and up, and has not restarted since.
pub(crate) fn is_receipt_current(receipt: &Receipt, servers: &BTreeMap<ServerId, Server>) -> bool {
    servers.get(&receipt.server_id).is_some_and(|holder| {
        holder.state == ServerState::Active && holder.down_since.is_none() && holder.incarnation == receipt.incarnation
    })
}

/// Refuses `descriptor` if a fragment may have been released, or if its holders do not tolerate two more losses.
pub(crate) fn check_coded_commit(
    descriptor: &Descriptor,
    configuration_epoch: Epoch,
    session: &SessionState,
    servers: &BTreeMap<ServerId, Server>,
) -> Result<(), Refusal> {
    if session.is_fenced(descriptor.request_id) && is_safeguard_enabled(Safeguard::CommitFence) {
        record_coverage("coded commit: fenced");
        return Err(Refusal::Fenced);
    }
    // The primary of an earlier configuration may have a fence that this one lacks.
    if descriptor.receipts.iter().any(|receipt| receipt.epoch < configuration_epoch)
        && is_safeguard_enabled(Safeguard::ReceiptEpoch)
    {
        record_coverage("coded commit: old receipt refused");
        return Err(Refusal::StaleReceipt);
    }
    let mut failure_domains = BTreeSet::new();
    let is_usable = |receipt: &Receipt| {
        is_receipt_current(receipt, servers) && failure_domains.insert(&servers[&receipt.server_id].failure_domain)
    };
    if !descriptor.receipts.iter().all(is_usable) && is_safeguard_enabled(Safeguard::HolderCheck) {
        record_coverage("coded commit: holder refused");
        return Err(Refusal::StaleReceipt);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::time::UNIX_EPOCH;

    use epochfs_types::{DataId, GroupIndex, Incarnation, PayloadRanges, RequestId, SessionId};

    use super::*;

    /// Checks request 7, whose receipts have epoch 5, after applying `change_holder` to one holder.
    fn check_commit(
        configuration_epoch: u64,
        session: &SessionState,
        change_holder: fn(&mut Server),
    ) -> Result<(), Refusal> {
        let mut servers = crate::test_servers::create_servers(4);
        change_holder(servers.get_mut(&ServerId(2)).unwrap());
        let create_receipt = |&server_id| Receipt { server_id, incarnation: Incarnation(1), epoch: Epoch(5) };
        let descriptor = Descriptor {
            group: GroupIndex(0),
            data_id: DataId(1),
            session_id: SessionId(1),
            request_id: RequestId(7),
            ranges: PayloadRanges::from_contiguous(0, b"data"),
            receipts: servers.keys().map(create_receipt).collect(),
            commit_time: UNIX_EPOCH,
        };
        check_coded_commit(&descriptor, Epoch(configuration_epoch), session, &servers)
    }

    #[test]
    fn receipts_must_be_as_new_as_the_configuration() {
        let results = [5, 6].map(|epoch| check_commit(epoch, &SessionState::default(), |_| ()));
        assert_eq!(results, [Ok(()), Err(Refusal::StaleReceipt)]);
    }

    #[test]
    fn holder_must_be_active_up_not_restarted_and_alone_in_its_domain() {
        let changes: [fn(&mut Server); 4] = [
            |holder| holder.state = ServerState::Draining,
            |holder| holder.down_since = Some(UNIX_EPOCH),
            |holder| holder.incarnation = Incarnation(2),
            |holder| holder.failure_domain = "0".to_owned(),
        ];
        for change_holder in changes {
            assert_eq!(check_commit(5, &SessionState::default(), change_holder), Err(Refusal::StaleReceipt));
        }
    }

    #[test]
    fn fence_covers_lower_request_ids_and_never_falls() {
        let mut session = SessionState::default();
        let results = [6, 7, 9, 1].map(|request_id| {
            session.fence_coded_commits(RequestId(request_id));
            check_commit(5, &session, |_| ())
        });
        assert_eq!(results, [Ok(()), Err(Refusal::Fenced), Err(Refusal::Fenced), Err(Refusal::Fenced)]);
    }
}
