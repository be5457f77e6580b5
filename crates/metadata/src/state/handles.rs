//! Opening and closing files, and the only functions that modify an [`OpenFile`]'s handles and status.

use epochfs_protocol::metadata::{
    Access, Contents, EntryName, InodeId, Lease, MetadataError, NewNode, NewPermissions, Notification, Opened,
    SizeCommit, StableSize,
};
use epochfs_raft::StateError;
use epochfs_runtime::{Safeguard, is_safeguard_enabled, record_coverage};
use epochfs_types::{FeatureVersion, RequestId, SessionId};

use super::directory::Bucket;
use super::holder_index::Property;
use super::inode::Inode;
use super::keys::{RowKind, get_inode_key};
use super::mutation::Caller;
use super::open_file::{FileStatus, Handle, Holder, OpenFile, SessionLease, Summary};
use super::{Event, Failure, State, StateResult, Topic, require};

const MAX_OPEN_FILE_COUNT: usize = 1 << 20;
const MAX_FILE_HANDLE_COUNT: usize = 1 << 14;

impl State {
    pub(super) fn load_open_files(&mut self) -> Result<(), StateError> {
        for (key, holder) in self.rows.scan::<Holder>(RowKind::Holder.get_keys_from(0, 0), usize::MAX)? {
            let inode_id = InodeId(key.1);
            let session = self.sessions.get_mut(&holder.session_id).ok_or("a stored handle has no session")?;
            session.open_files.insert(inode_id);
            if !holder.queued_locks.is_empty() {
                self.files_with_queued_locks.insert(inode_id);
            }
            self.open_files.entry(inode_id).or_default().edit_holder(holder.session_id, |entry| *entry = holder);
        }
        for (key, status) in self.rows.scan::<FileStatus>(RowKind::FileStatus.get_keys_from(0, 0), usize::MAX)? {
            self.open_files.entry(InodeId(key.1)).or_default().status = status;
            if status.needs_repair() {
                self.files_to_repair.insert(InodeId(key.1), &status);
            }
        }
        let mut inode_ids = Vec::from_iter(self.open_files.keys().copied());
        inode_ids.sort_unstable();
        for inode_id in inode_ids {
            let inode = self.rows.get::<Inode>(get_inode_key(inode_id))?;
            let file = self.open_files.entry(inode_id).or_default();
            file.update_summary();
            file.may_lack_name = inode.is_none_or(|inode| inode.link_count == 0);
        }
        Ok(())
    }

    /// Returns the recalls that have not been answered.
    pub fn list_recalls(&self) -> Vec<(SessionId, Notification)> {
        let recalls =
            self.open_files.iter().flat_map(|(inode_id, file)| file.list_recalls(*inode_id, Summary::default()));
        recalls.chain(self.iter_credit_recalls()).collect()
    }

    /// Returns each file and session that has a `Range` handle.
    pub fn list_range_holders(&self) -> Vec<(InodeId, SessionId)> {
        let holders = self
            .open_files
            .iter()
            .flat_map(|(inode_id, file)| file.holders.values().map(move |holder| (inode_id, holder)));
        holders
            .filter(|(_, holder)| holder.has_range_lease())
            .map(|(inode_id, holder)| (*inode_id, holder.session_id))
            .collect()
    }

    /// Returns each session with its handles of the file, without the opens that wait for a recall.
    ///
    /// The replies to those will have later attributes, and the holder of the recalled lease must not wait for them.
    fn iter_returned_handles(
        &self,
        inode_id: InodeId,
    ) -> impl Iterator<Item = (SessionId, impl Iterator<Item = &Handle> + Clone)> {
        self.open_files.get(&inode_id).into_iter().flat_map(|file| {
            file.holders.iter().map(move |(&session_id, holder)| {
                (
                    session_id,
                    holder.handles.iter().filter(move |handle| !file.is_open_excluded(session_id, handle.is_writer)),
                )
            })
        })
    }

    /// Returns each session that has the file open for writing, with one such handle.
    pub fn list_writers(&self, inode_id: InodeId) -> Vec<(SessionId, RequestId)> {
        let holders = self.iter_returned_handles(inode_id);
        holders.filter_map(|(id, mut handles)| Some((id, handles.find(|handle| handle.is_writer)?.id))).collect()
    }

    /// Returns each session that has the file open, also if its open waits.
    pub fn iter_holder_ids(&self, inode_id: InodeId) -> impl Iterator<Item = SessionId> {
        self.open_files.get(&inode_id).into_iter().flat_map(|file| file.holders.keys().copied())
    }

    /// Returns the oldest handle of `session_id` whose open does not wait, and whether any such handle is read-only.
    pub fn find_returned_handle(&self, inode_id: InodeId, session_id: SessionId) -> Option<(RequestId, bool)> {
        let file = self.open_files.get(&inode_id)?;
        let handles = file.find_holder(session_id)?.handles.iter();
        let mut handles = handles.filter(|handle| !file.is_open_excluded(session_id, handle.is_writer));
        Some((handles.clone().next()?.id, handles.any(|handle| !handle.is_writer)))
    }

    /// Returns whether any session has a `Range` handle of the file.
    pub fn has_range_lease(&self, inode_id: InodeId) -> bool {
        self.open_files.get(&inode_id).is_some_and(|file| file.summary.has_range_lease)
    }

    /// Returns the sessions that have the file open, or none unless several have it open for writing.
    pub fn list_sessions_beside_writers(&self, inode_id: InodeId) -> Vec<SessionId> {
        let file = self.open_files.get(&inode_id).filter(|file| file.index.count_holders(Property::HasWriter) > 1);
        file.into_iter().flat_map(|file| file.holders.keys().copied()).collect()
    }

    /// Returns the other sessions that have a lease on the file, if only `writer_id` has it open for writing.
    pub fn list_followers(&self, inode_id: InodeId, writer_id: SessionId) -> Option<Vec<SessionId>> {
        let file = self.open_files.get(&inode_id).filter(|file| file.index.count_holders(Property::HasWriter) == 1)?;
        let follower_ids = file.index.granted_ids.iter().copied().filter(|id| *id != writer_id);
        file.find_holder(writer_id)?.has_writer().then(|| follower_ids.collect())
    }

    /// Returns the number of sessions that have the file open.
    pub fn count_file_holders(&self, inode_id: InodeId) -> usize {
        self.open_files.get(&inode_id).map_or(0, |file| file.holders.len())
    }

    /// Returns whether `session_id` has a `Range` handle of the file.
    pub fn is_range_holder(&self, inode_id: InodeId, session_id: SessionId) -> bool {
        self.get_holder(inode_id, session_id).is_ok_and(Holder::has_range_lease)
    }

    /// Returns whether `session_id` has a `Range` lease, and no other session can access the file without a claim.
    pub fn may_claim_ranges(&self, session_id: SessionId, inode_id: InodeId, contents: Contents) -> StateResult<bool> {
        self.check_session(session_id)?;
        if !self.is_range_holder(inode_id, session_id) {
            return Ok(false);
        }
        let OpenFile { summary, status, .. } = &*self.open_files[&inode_id];
        let has_current_contents =
            status.truncation.is_none() && self.get_inode(inode_id)?.get_data()?.contents == contents;
        Ok(has_current_contents && !summary.has_unclaimed_access && !summary.is_exclusive_elsewhere(session_id))
    }

    /// Returns whether a session other than `session_id` can have uncommitted changes of the file's attributes.
    pub(super) fn may_defer_changes_elsewhere(&self, inode_id: InodeId, session_id: SessionId) -> bool {
        self.open_files.get(&inode_id).is_some_and(|file| {
            file.summary.is_exclusive_elsewhere(session_id) && file.index.has_holder(Property::ExcludesOpens)
        })
    }

    pub(super) fn get_holder(&self, inode_id: InodeId, session_id: SessionId) -> Result<&Holder, MetadataError> {
        self.open_files.get(&inode_id).and_then(|file| file.find_holder(session_id)).ok_or(MetadataError::BadHandle)
    }

    fn get_handle(
        &self,
        inode_id: InodeId,
        session_id: SessionId,
        handle_id: RequestId,
    ) -> Result<Handle, MetadataError> {
        self.get_holder(inode_id, session_id)?.find_handle(handle_id).copied().ok_or(MetadataError::BadHandle)
    }

    /// Returns whether the handle exists, and no conflicting lease or repair delays its open.
    pub(super) fn is_handle_usable(&self, inode_id: InodeId, session_id: SessionId, handle_id: RequestId) -> bool {
        let Ok(handle) = self.get_handle(inode_id, session_id, handle_id) else { return false };
        let file = &self.open_files[&inode_id];
        let has_conflict = match handle.lease {
            Lease::Suspended => {
                // The holder of a `Range` handle announces no unsaved growth.
                let has_range_handles = file.summary.are_handles_suspended && file.summary.has_range_lease;
                file.is_open_excluded(session_id, handle.is_writer) || (!handle.is_writer && has_range_handles)
            }
            lease => {
                file.summary.is_exclusive_elsewhere(session_id)
                    || (handle.is_uncached_writer() && file.summary.has_read_lease)
                    || (lease == Lease::Uncached && file.summary.has_range_lease)
            }
        };
        !has_conflict && !file.status.needs_repair()
    }

    /// Returns the final form of `opened`, or `None` while the open must wait.
    pub fn complete_open(&self, session_id: SessionId, opened: Opened) -> StateResult<Option<Opened>> {
        let inode_id = opened.attributes.inode_id;
        self.check_session(session_id)?;
        let handle = self.get_handle(inode_id, session_id, opened.handle_id)?;
        if !self.is_handle_usable(inode_id, session_id, opened.handle_id) {
            return Ok(None);
        }
        let current = self.build_opened(session_id, inode_id, &self.get_inode(inode_id)?, handle);
        Ok(Some(Opened { is_created: opened.is_created, needs_truncation: opened.needs_truncation, ..current }))
    }

    pub(super) fn open_entry(
        &mut self,
        caller: Caller,
        entry: &EntryName,
        create: Option<NewPermissions>,
        is_exclusive: bool,
        access: Access,
    ) -> StateResult<Opened> {
        let (parent, bucket) = self.locate_entry(entry)?;
        match (bucket.get_target(), create) {
            (Some(_), Some(_)) if is_exclusive => Err(MetadataError::AlreadyExists.into()),
            (Some(inode_id), _) => {
                if access != Access::Read {
                    self.check_no_other_name_leased(inode_id, caller.session_id)?;
                }
                self.open_inode(caller, inode_id, access)
            }
            (None, None) => Err(MetadataError::NotFound.into()),
            (None, Some(permissions)) => {
                self.create_and_open(caller, entry, (parent, bucket), None, permissions, access)
            }
        }
    }

    pub(super) fn create_reserved(
        &mut self,
        caller: Caller,
        entry: &EntryName,
        inode_id: InodeId,
        permissions: NewPermissions,
        access: Access,
    ) -> StateResult<Opened> {
        self.check_reserved_id(inode_id)?;
        self.create_and_open(caller, entry, self.locate_entry(entry)?, Some(inode_id), permissions, access)
    }

    fn create_and_open(
        &mut self,
        caller: Caller,
        entry: &EntryName,
        location: (Inode, Bucket),
        reserved_id: Option<InodeId>,
        permissions: NewPermissions,
        access: Access,
    ) -> StateResult<Opened> {
        self.check_open_file_limit(caller.session_id)?;
        let (inode_id, inode) = self.create_inode(entry, location, reserved_id, NewNode::Regular, permissions)?;
        Ok(Opened { is_created: true, ..self.add_handle(caller, inode_id, &inode, access)? })
    }

    pub(super) fn open_inode(&mut self, caller: Caller, inode_id: InodeId, access: Access) -> StateResult<Opened> {
        let mut inode = self.get_inode(inode_id)?;
        let data = inode.get_data()?;
        if access != Access::Read {
            self.begin_inode_change(inode_id, &inode)?;
        }
        match self.get_holder(inode_id, caller.session_id) {
            Ok(holder) => require(holder.handles.len() < MAX_FILE_HANDLE_COUNT, MetadataError::TooManyHandles)?,
            Err(_) => self.check_open_file_limit(caller.session_id)?,
        }
        let needs_truncation = access == Access::Truncate && self.open_files.contains_key(&inode_id);
        if access == Access::Truncate && !needs_truncation {
            if inode.size > 0 || data.is_written || data.piece_count > 0 {
                self.replace_data(inode_id, &mut inode)?;
            }
            inode.set_lost_write(false);
            inode.mark_modified(self.now);
            self.put_inode(inode_id, &inode);
        }
        let opened = self.add_handle(caller, inode_id, &inode, access)?;
        inode.is_uncharged = false;
        if access != Access::Read {
            self.trim_excess_bytes(inode_id, &mut inode)?;
        }
        Ok(Opened { needs_truncation, ..opened })
    }

    fn check_open_file_limit(&self, session_id: SessionId) -> StateResult<()> {
        require(self.sessions[&session_id].open_files.len() < MAX_OPEN_FILE_COUNT, MetadataError::TooManyHandles)
    }

    fn add_handle(&mut self, caller: Caller, inode_id: InodeId, inode: &Inode, access: Access) -> StateResult<Opened> {
        let is_writer = access != Access::Read;
        let has_demands = self.get_feature_version() >= FeatureVersion::V4;
        let file = self.open_files.entry(inode_id).or_default();
        let uses_session_leases = file.index.has_holder(Property::UsesSessionLease)
            || (has_demands && file.would_end_caching(caller.session_id, is_writer));
        file.may_lack_name |= inode.link_count == 0;
        let is_joining = !file.holders.is_empty()
            && (is_writer || file.summary.has_writer)
            && file.find_holder(caller.session_id).is_none();
        let (lease, session_lease) = match file.find_holder(caller.session_id) {
            _ if !uses_session_leases => (file.select_lease(caller.session_id, is_writer), None),
            Some(holder) => (Lease::Suspended, holder.session_lease.or(Some(SessionLease::Suspended))),
            None => (Lease::Suspended, Some(file.select_initial_lease(caller.request_id, is_writer))),
        };
        let handle = Handle { id: caller.request_id, is_writer, lease, granted_by: caller.request_id };
        self.update_holder(inode_id, caller.session_id, |holder| {
            holder.handles.push(handle);
            holder.session_lease = session_lease;
        })?;
        if is_joining && self.get_feature_version() >= FeatureVersion::V5 {
            let size = StableSize { contents: inode.get_data()?.contents, size: inode.size };
            self.events.push(Event::SizeKnown(inode_id, caller.session_id, handle.id, size));
        }
        if inode.is_uncharged {
            self.update_inode_charge(inode_id, inode);
        }
        if is_writer {
            self.supersede_stored_timestamps(inode_id, inode);
        }
        Ok(self.build_opened(caller.session_id, inode_id, inode, handle))
    }

    fn build_opened(&self, session_id: SessionId, inode_id: InodeId, inode: &Inode, handle: Handle) -> Opened {
        let grant = self.get_holder(inode_id, session_id).ok().and_then(Holder::get_grant);
        Opened {
            grant: grant.filter(|grant| grant.granted_by == handle.id),
            handle_id: handle.id,
            lease: handle.lease,
            attributes: self.build_attributes(inode_id, inode),
            is_created: false,
            needs_truncation: false,
            is_size_watched: self.is_size_watched(inode_id, session_id),
            minimum_epoch: self.header.minimum_epoch,
        }
    }

    pub(super) fn close_handle(
        &mut self,
        inode_id: InodeId,
        session_id: SessionId,
        handle_id: RequestId,
        commit: Option<SizeCommit>,
    ) -> StateResult<()> {
        self.get_handle(inode_id, session_id, handle_id)?;
        self.commit_size(inode_id, session_id, commit)?;
        self.update_holder(inode_id, session_id, |holder| holder.handles.retain(|handle| handle.id != handle_id))
    }

    /// Closes those of `handles` that exist. No handle ID is used twice, so a repetition has no effect.
    pub(super) fn release_handles(
        &mut self,
        session_id: SessionId,
        handles: &[(InodeId, RequestId)],
    ) -> StateResult<()> {
        self.check_session(session_id)?;
        for &(inode_id, handle_id) in handles {
            match self.close_handle(inode_id, session_id, handle_id, None) {
                Err(Failure::Refused(MetadataError::BadHandle)) => record_coverage("handle: release repeated"),
                result => result?,
            }
        }
        Ok(())
    }

    pub(super) fn return_lease(
        &mut self,
        caller: Caller,
        inode_id: InodeId,
        handle_id: RequestId,
        commit: Option<SizeCommit>,
    ) -> StateResult<Lease> {
        let handle = self.get_handle(inode_id, caller.session_id, handle_id)?;
        self.commit_size(inode_id, caller.session_id, commit)?;
        if !handle.has_lease() {
            return Ok(Lease::Suspended);
        }
        let keeps_ranges = handle.lease == Lease::Exclusive && !self.open_files[&inode_id].summary.has_unclaimed_access;
        let lease = if keeps_ranges { Lease::Range } else { Lease::Uncached };
        self.replace_handle(inode_id, caller.session_id, Handle { lease, granted_by: caller.request_id, ..handle })?;
        if handle.lease == Lease::Exclusive && !keeps_ranges && is_safeguard_enabled(Safeguard::RangeRevocation) {
            self.revoke_unused_range_leases(inode_id, caller.session_id)?;
        }
        Ok(lease)
    }

    /// Ends the `Range` leases of the opens that have waited for the `Exclusive` lease of `writer_id`.
    ///
    /// That session now writes without a lease, and a trim after another one's eviction would remove those writes.
    fn revoke_unused_range_leases(&mut self, inode_id: InodeId, writer_id: SessionId) -> StateResult<()> {
        let handles = self.open_files[&inode_id].iter_handles().map(|(session_id, handle)| (session_id, *handle));
        let is_unused =
            |(session_id, handle): &(SessionId, Handle)| *session_id != writer_id && handle.lease == Lease::Range;
        for (session_id, handle) in Vec::from_iter(handles.filter(is_unused)) {
            record_coverage("lease: unused range lease revoked");
            self.replace_handle(inode_id, session_id, Handle { lease: Lease::Uncached, ..handle })?;
        }
        Ok(())
    }

    pub(super) fn upgrade_lease(
        &mut self,
        caller: Caller,
        inode_id: InodeId,
        handle_id: RequestId,
    ) -> StateResult<Opened> {
        let mut handle = self.get_handle(inode_id, caller.session_id, handle_id)?;
        let lease = self.open_files[&inode_id].select_lease(caller.session_id, handle.is_writer);
        if handle.has_lease() && lease > handle.lease {
            (handle.lease, handle.granted_by) = (lease, caller.request_id);
            self.replace_handle(inode_id, caller.session_id, handle)?;
        }
        Ok(self.build_opened(caller.session_id, inode_id, &self.get_inode(inode_id)?, handle))
    }

    fn replace_handle(&mut self, inode_id: InodeId, session_id: SessionId, new_handle: Handle) -> StateResult<()> {
        self.update_holder(inode_id, session_id, |holder| {
            holder
                .handles
                .iter_mut()
                .filter(|handle| handle.id == new_handle.id)
                .for_each(|handle| *handle = new_handle);
        })
    }

    /// Changes the handles of `session_id` on an open file, and does everything that follows from the change.
    pub(super) fn update_holder(
        &mut self,
        inode_id: InodeId,
        session_id: SessionId,
        update: impl FnOnce(&mut Holder),
    ) -> StateResult<()> {
        let file = self.open_files.get_mut(&inode_id).expect("the caller has checked that the file is open");
        let session_files = &mut self.sessions.get_mut(&session_id).expect("a holder has a session").open_files;
        let old_holder = file.find_holder(session_id);
        let (is_new, had_range_lease) = (old_holder.is_none(), old_holder.is_some_and(Holder::has_range_lease));
        let had_demand =
            old_holder.is_some_and(|holder| matches!(holder.session_lease, Some(SessionLease::Demanded { .. })));
        let were_opens_excluded = file.index.has_holder(Property::ExcludesOpens);
        let (holder, key) = (file.edit_holder(session_id, update), RowKind::Holder.get_key(inode_id.0, session_id.0));
        let is_closed = holder.handles.is_empty();
        let has_lost_range_lease = had_range_lease && (is_closed || !holder.has_range_lease());
        let has_released_locks = is_closed && (!holder.locks.is_empty() || !holder.queued_locks.is_empty());
        if is_closed {
            file.remove_holder(session_id);
            session_files.remove(&inode_id);
            self.events.push(Event::FileClosed(inode_id, session_id));
            self.rows.remove(key);
        } else if is_new {
            session_files.insert(inode_id);
            self.rows.put_new(key, holder);
            self.events.extend((file.holders.len() > 1).then_some(Event::SharedFileOpened(inode_id, session_id)));
        } else {
            self.rows.put(key, holder);
        }
        let is_trim_due = file.status.has_deferred_trim && !file.index.has_holder(Property::HasRangeLease);
        if were_opens_excluded
            && !file.index.has_holder(Property::ExcludesOpens)
            && file.index.has_holder(Property::HasWriter)
        {
            self.emit_sizes_of_waiting_opens(inode_id, session_id)?;
        }
        self.update_leases(inode_id);
        if is_trim_due {
            self.start_trim(inode_id)?;
        }
        if has_released_locks || has_lost_range_lease || had_demand {
            self.emit_change(Topic::Session(session_id));
        }
        if has_released_locks {
            self.grant_queued_locks(inode_id);
        }
        self.release_unused_file(inode_id)
    }

    /// Call it when the lease of `holder_id`, for which the opens of all other sessions have waited, has just ended.
    fn emit_sizes_of_waiting_opens(&mut self, inode_id: InodeId, holder_id: SessionId) -> StateResult<()> {
        if self.get_feature_version() >= FeatureVersion::V5 && self.open_files[&inode_id].has_other_session(holder_id) {
            let size = self.get_saved_size(inode_id)?.committed;
            let holders = self.open_files[&inode_id].holders.values().filter(|holder| holder.session_id != holder_id);
            self.events.extend(
                holders.map(|holder| Event::SizeKnown(inode_id, holder.session_id, holder.handles[0].id, size)),
            );
        }
        Ok(())
    }

    /// Makes the grants, recalls and hints that follow from a change of the file's holders or status.
    fn update_leases(&mut self, inode_id: InodeId) {
        let has_new_grants = self.grant_demands(inode_id);
        let file = self.open_files.get_mut(&inode_id).expect("the caller has checked that the file is open");
        let old_summary = file.summary;
        file.update_summary();
        let build_event = |(session_id, notification)| Event::Notify(session_id, notification);
        let are_grants_recalled = old_summary.are_grants_recalled && !has_new_grants;
        let recalls = file.list_recalls(inode_id, Summary { are_grants_recalled, ..old_summary });
        self.events.extend(recalls.into_iter().map(build_event));
        let has_sharing_ended = (old_summary.has_several_sessions && !file.summary.has_several_sessions)
            || (old_summary.has_writer && !file.summary.has_writer);
        if has_sharing_ended {
            self.events.extend(file.build_lease_hints(inode_id).map(build_event));
        }
        if file.summary != old_summary && old_summary != Summary::default() {
            self.emit_change(Topic::File(inode_id));
        }
    }

    /// Changes the status of a file, if it is open.
    pub(super) fn update_status(&mut self, inode_id: InodeId, update: impl FnOnce(&mut FileStatus)) {
        let Some(file) = self.open_files.get_mut(&inode_id) else { return };
        let old_status = file.status;
        let had_row = old_status != FileStatus::default();
        update(&mut file.status);
        if file.status.has_deferred_trim != old_status.has_deferred_trim
            || (old_status.needs_repair() && !file.status.needs_repair())
        {
            self.update_leases(inode_id);
        }
        let file = &self.open_files[&inode_id];
        let key = RowKind::FileStatus.get_key(inode_id.0, 0);
        match file.status == FileStatus::default() {
            true => self.rows.remove(key),
            false if had_row => self.rows.put(key, &file.status),
            false => self.rows.put_new(key, &file.status),
        }
        if file.status.needs_repair() {
            self.files_to_repair.insert(inode_id, &file.status);
            self.emit_change(Topic::Repairs);
        } else if self.files_to_repair.remove(&inode_id) {
            self.emit_change(Topic::File(inode_id));
        }
    }

    /// Forgets a file that has no handle and needs no repair, and deletes it if it has no name.
    pub(super) fn release_unused_file(&mut self, inode_id: InodeId) -> StateResult<()> {
        let file = &self.open_files[&inode_id];
        if !file.holders.is_empty() {
            return Ok(());
        }
        self.record_use(inode_id)?;
        let file = &self.open_files[&inode_id];
        let (inode, status) = (file.may_lack_name.then(|| self.get_inode(inode_id)).transpose()?, file.status);
        let unlinked_inode = inode.filter(|inode| inode.link_count == 0);
        let is_deleted = unlinked_inode.is_some() && !self.is_retained(inode_id);
        if !is_deleted && status.needs_repair() {
            return Ok(());
        }
        self.open_files.remove(&inode_id);
        if self.files_to_repair.remove(&inode_id) {
            self.emit_change(Topic::File(inode_id));
        }
        if status != FileStatus::default() {
            self.rows.remove(RowKind::FileStatus.get_key(inode_id.0, 0));
        }
        match unlinked_inode {
            Some(inode) if is_deleted => self.delete_inode(inode_id, &inode)?,
            Some(inode) => self.update_inode_charge(inode_id, &inode),
            None => {}
        }
        Ok(())
    }
}
