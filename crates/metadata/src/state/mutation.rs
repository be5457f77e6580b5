//! Exactly-once execution of clients' requests.

use std::ops::Range;

use epochfs_protocol::metadata::{
    EXTENDED_SLOT_COUNT, MAX_EXTENDED_ATTRIBUTE_BYTES, MAX_LINK_TARGET_BYTES, MAX_NAME_BYTES, MAX_STORED_RANGE_COUNT,
    MAX_USER_LIST_LENGTH, MetadataError, Mutate, NewNode, Operation, Outcome, User,
};
use epochfs_types::{FeatureVersion, MAX_FILE_SIZE_BYTES, RequestId, SessionId};

use super::keys::RowKind;
use super::{Applied, EndOffset, State, StateResult, split_failure};

/// The sender and the ID of the request that is being applied.
#[derive(Clone, Copy)]
pub struct Caller {
    pub session_id: SessionId,
    pub request_id: RequestId,
}

/// Refuses an oversized list, and otherwise returns an upper bound of the lists' encoded size.
fn check_user_limits(user: Option<&User>) -> Result<usize, MetadataError> {
    const MAX_ELEMENT_BYTES: usize = 10;
    let Some(user) = user else { return Ok(0) };
    let lengths =
        [user.group_ids.as_ref().map_or(0, Vec::len), user.owner_override_ids.len(), user.mode_override_ids.len()];
    if lengths.iter().any(|length| *length > MAX_USER_LIST_LENGTH) {
        let message = format!("the ID lists of user have the lengths {lengths:?}; the limit is {MAX_USER_LIST_LENGTH}");
        return Err(MetadataError::Invalid(message));
    }
    Ok(lengths.iter().sum::<usize>() * MAX_ELEMENT_BYTES)
}

/// Refuses invalid ranges of an allocation, and otherwise returns an upper bound of their encoded size.
fn check_ranges(range: &Range<u64>, stored_ranges: &[Range<u64>]) -> Result<usize, MetadataError> {
    const MAX_RANGE_BYTES: usize = 20;
    let is_invalid = |range: &Range<u64>| range.is_empty() || range.end > MAX_FILE_SIZE_BYTES;
    if is_invalid(range) || stored_ranges.len() > MAX_STORED_RANGE_COUNT || stored_ranges.iter().any(is_invalid) {
        let message = format!("the range {range:?} or its {} stored_ranges are invalid", stored_ranges.len());
        return Err(MetadataError::Invalid(message));
    }
    Ok(stored_ranges.len() * MAX_RANGE_BYTES)
}

/// Refuses a request with an oversized field, and otherwise returns an upper bound of its encoded size.
pub fn check_request_limits(request: &Mutate) -> Result<usize, MetadataError> {
    const FIXED_FIELD_BYTES: usize = 256;
    let check_length = |bytes: &[u8], limit, error| if bytes.len() <= limit { Ok(bytes.len()) } else { Err(error) };
    let check_name = |name: &[u8]| check_length(name, MAX_NAME_BYTES, MetadataError::NameTooLong);
    if request.slot >= EXTENDED_SLOT_COUNT {
        return Err(MetadataError::Invalid(format!("slot {} is not below {EXTENDED_SLOT_COUNT}", request.slot)));
    }
    let variable_bytes = match &request.operation {
        Operation::Create { entry, node: NewNode::SymbolicLink(target), .. } => {
            check_name(&entry.name)? + check_length(target, MAX_LINK_TARGET_BYTES, MetadataError::NameTooLong)?
        }
        Operation::Create { entry, .. }
        | Operation::OpenEntry { entry, .. }
        | Operation::CreateReserved { entry, .. }
        | Operation::Link { entry, .. } => check_name(&entry.name)?,
        Operation::Unlink(entry, user)
        | Operation::RemoveDirectory(entry, user, _)
        | Operation::CommitCheckpoint { entry, user, .. }
        | Operation::RemoveTree { entry, user, .. } => check_name(&entry.name)? + check_user_limits(user.as_ref())?,
        Operation::Rename { source, target, user, .. } => {
            check_name(&source.name)? + check_name(&target.name)? + check_user_limits(user.as_ref())?
        }
        Operation::SetExtendedAttribute { name, value, .. } => {
            check_name(name)? + check_length(value, MAX_EXTENDED_ATTRIBUTE_BYTES, MetadataError::ValueTooLarge)?
        }
        Operation::PassCheckpointCheck { user, summary, .. } => {
            let client_name = summary.slowest_writer.as_ref().map_or("", |writer| &writer.client_name);
            check_length(client_name.as_bytes(), MAX_LINK_TARGET_BYTES, MetadataError::NameTooLong)?
                + check_user_limits(user.as_ref())?
        }
        Operation::RemoveExtendedAttribute { name, .. } => check_name(name)?,
        Operation::Allocate(request) => check_ranges(&request.range, &request.stored_ranges)?,
        Operation::AcquireQuotaCredit(request) => check_ranges(&request.range, &[])?,
        Operation::PurgeFiles(batch) => {
            super::purge::check_batch_limits(batch)? + check_user_limits(batch.user.as_ref())?
        }
        Operation::ReturnRetentionLease(_, Some(opened_ids)) => super::file_uses::check_opened_ids(opened_ids)?,
        Operation::Deallocate { range, .. } => check_ranges(range, &[])?,
        Operation::SetAttributes { acl_change: Some(change), .. } => match &change.acl {
            Some(acl) => acl.check_entries().map(|()| acl.encode_xattr().len())?,
            None => 0,
        },
        Operation::AcquireRemovalLease(_) | Operation::CommitRemovals(_) | Operation::ReturnRemovalLease(_) => {
            return Err(MetadataError::Invalid("removal leases are not supported".to_owned()));
        }
        _ => 0,
    };
    Ok(FIXED_FIELD_BYTES + variable_bytes)
}

impl State {
    pub(super) fn apply_mutation(&mut self, request: Mutate, end_offset: Option<EndOffset>) -> StateResult<Applied> {
        let Mutate { session_id, slot, request_id, operation } = request;
        if let Some(handle) = operation.get_released_handle()
            && self.get_feature_version() >= FeatureVersion::V4
        {
            return self.release_handles(session_id, &[handle]).map(|()| Applied::Complete(Outcome::Done));
        }
        self.check_session(session_id)?;
        let slot_key = RowKind::Slot.get_key(session_id.0, slot.into());
        // The row starts with the request ID, so a new request does not decode the stored result.
        if self.rows.get::<RequestId>(slot_key)?.is_some_and(|last_request_id| last_request_id >= request_id) {
            epochfs_runtime::record_coverage("metadata_request_deduplicated");
            let slot = self.rows.get::<(RequestId, Result<Outcome, MetadataError>)>(slot_key)?;
            let (_, result) = slot.filter(|slot| slot.0 == request_id).ok_or(MetadataError::Duplicate)?;
            return Ok(Applied::Incomplete(result?));
        }
        let result = split_failure(self.apply_operation(Caller { session_id, request_id }, operation, end_offset))?;
        // `Pending` has no effect, so a retry executes the request again.
        if result != Err(MetadataError::Pending) {
            self.rows.put(slot_key, &(request_id, &result));
        }
        let outcome = result?;
        let is_complete = self.is_outcome_complete(session_id, &outcome);
        Ok(if is_complete { Applied::Complete(outcome) } else { Applied::Incomplete(outcome) })
    }

    fn is_outcome_complete(&self, session_id: SessionId, outcome: &Outcome) -> bool {
        match outcome {
            Outcome::Opened(opened) => self.is_handle_usable(opened.attributes.inode_id, session_id, opened.handle_id),
            Outcome::Attributes(attributes) => self.is_size_committed(attributes.inode_id, Some(session_id)),
            Outcome::Demanded(result) => {
                result.grant.is_some() && !self.get_status(result.attributes.inode_id).needs_repair()
            }
            Outcome::Done
            | Outcome::Lock(_)
            | Outcome::Lease(_)
            | Outcome::ReservedIds(_)
            | Outcome::Unlinked(_)
            | Outcome::Credit(_) => true,
        }
    }

    fn apply_operation(
        &mut self,
        caller: Caller,
        operation: Operation,
        end_offset: Option<EndOffset>,
    ) -> StateResult<Outcome> {
        let session_id = caller.session_id;
        let finish = |result: StateResult<()>| result.map(|()| Outcome::Done);
        match operation {
            Operation::Create { entry, node, permissions } => {
                self.create(&entry, node, permissions).map(Outcome::Attributes)
            }
            Operation::OpenEntry { entry, create, is_exclusive, access } => {
                self.open_entry(caller, &entry, create, is_exclusive, access).map(Outcome::Opened)
            }
            Operation::CreateReserved { entry, inode_id, permissions, access } => {
                self.create_reserved(caller, &entry, inode_id, permissions, access).map(Outcome::Opened)
            }
            Operation::ReserveInodeIds => Ok(Outcome::ReservedIds(self.reserve_inode_ids())),
            Operation::Open { inode_id, access } => self.open_inode(caller, inode_id, access).map(Outcome::Opened),
            Operation::Commit { inode_id, commit } => finish(self.commit_size(inode_id, session_id, Some(commit))),
            Operation::DiscardWrites { inode_id, commit } => {
                self.discard_writes(inode_id, session_id, commit).map(Outcome::Attributes)
            }
            Operation::Close { inode_id, handle_id, commit } => {
                finish(self.close_handle(inode_id, session_id, handle_id, commit))
            }
            Operation::ReturnLease { inode_id, handle_id, commit } => {
                self.return_lease(caller, inode_id, handle_id, commit).map(Outcome::Lease)
            }
            Operation::UpgradeLease { inode_id, handle_id } => {
                self.upgrade_lease(caller, inode_id, handle_id).map(Outcome::Opened)
            }
            Operation::ReleaseLease { inode_id, commit } => finish(self.release_lease(inode_id, session_id, commit)),
            Operation::DemandLease { inode_id, demand } => {
                self.demand_lease(caller, inode_id, demand).map(Outcome::Demanded)
            }
            Operation::Resize { inode_id, size, is_grow_only, commit } => {
                self.resize(inode_id, session_id, size, is_grow_only, commit, end_offset).map(Outcome::Attributes)
            }
            Operation::SetAttributes { inode_id, changes, last_timestamp, required_owner_id, acl_change } => {
                self.check_owner(inode_id, required_owner_id)?;
                self.set_attributes(inode_id, session_id, changes, last_timestamp, acl_change).map(Outcome::Attributes)
            }
            Operation::Allocate(request) => finish(self.allocate_range(session_id, &request)),
            Operation::Deallocate { inode_id, range } => finish(self.deallocate_range(session_id, inode_id, range)),
            Operation::Link { inode_id, entry } => self.link(inode_id, &entry).map(Outcome::Attributes),
            Operation::Unlink(entry, user) => {
                self.remove_entry(&entry, false, user.as_ref())?;
                let has_time = self.get_feature_version() >= FeatureVersion::V4;
                Ok(if has_time { Outcome::Unlinked(self.now) } else { Outcome::Done })
            }
            Operation::RemoveDirectory(entry, user, removed_id) => {
                self.check_unmoved(removed_id, &entry)?;
                finish(self.remove_entry(&entry, true, user.as_ref()))
            }
            Operation::RemoveTree { entry, directory_id, user } => finish(self.detach_tree(&entry, directory_id, user)),
            Operation::SetPolicy { directory_id, changes } => finish(self.set_policy(directory_id, changes)),
            Operation::SetImmutable { inode_id, is_immutable } => {
                self.set_immutable(inode_id, is_immutable).map(Outcome::Attributes)
            }
            Operation::SetQuota { directory_id, changes, has_space } => {
                finish(self.set_quota(directory_id, *changes, has_space))
            }
            Operation::AcquireQuotaCredit(request) => self.acquire_credit(session_id, &request).map(Outcome::Credit),
            Operation::ReleaseQuotaCredits => {
                self.release_credits(session_id);
                Ok(Outcome::Done)
            }
            Operation::SetPurgeRule { directory_id, owner_id, period } => {
                finish(self.set_purge_rule(directory_id, owner_id, period))
            }
            Operation::PurgeFiles(batch) => finish(self.purge_files(&batch)),
            Operation::BeginCheckpointCheck(directory_id) => finish(self.begin_checkpoint_check(directory_id)),
            Operation::PassCheckpointCheck { directory_id, check_id, user, summary } => {
                finish(self.pass_checkpoint_check(directory_id, check_id, user, *summary))
            }
            Operation::CommitCheckpoint { entry, directory_id, user, keep_count } => {
                finish(self.commit_checkpoint(&entry, directory_id, user, keep_count))
            }
            Operation::Rename { source, target, mode, user, replaced_id } => {
                self.check_unmoved(replaced_id, &target)?;
                finish(self.rename(&source, &target, mode, user.as_ref()))
            }
            Operation::SetExtendedAttribute { inode_id, name, value, must_exist } => {
                finish(self.set_extended_attribute(inode_id, name, value, must_exist))
            }
            Operation::RemoveExtendedAttribute { inode_id, name } => {
                finish(self.remove_extended_attribute(inode_id, &name))
            }
            Operation::SetLock { inode_id, lock, is_blocking } => {
                self.set_lock(caller, inode_id, lock, is_blocking).map(Outcome::Lock)
            }
            Operation::CopyLocks { inode_id, source_id } => finish(self.copy_locks(inode_id, session_id, source_id)),
            Operation::AcquireRemovalLease(inode_id) => finish(self.acquire_removal_lease(inode_id, session_id)),
            Operation::CommitRemovals(removals) => finish(self.commit_removals(&removals, session_id)),
            Operation::ReturnRemovalLease(inode_id) => {
                self.return_removal_lease(inode_id, session_id);
                Ok(Outcome::Done)
            }
            Operation::AcquireRetentionLease(inode_id) => finish(self.acquire_retention_lease(inode_id, session_id)),
            Operation::ReturnRetentionLease(inode_id, opened_ids) => {
                self.record_deferred_opens(inode_id, session_id, opened_ids)?;
                finish(self.return_retention_lease(inode_id, session_id))
            }
            Operation::CancelLock { inode_id, lock_request_id } => {
                self.cancel_lock(inode_id, session_id, lock_request_id).map(Outcome::Lock)
            }
        }
    }
}
