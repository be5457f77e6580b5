//! Grants directory leases, and makes requests wait for their recall. [`LeaseTable`] has the rules.

use std::time::Duration;

use epochfs_protocol::metadata::{
    Attributes, ConfirmRecalls, EntryName, FileType, InodeId, LeaseGrant, LeasedDirectory, LeasedEntry, MetadataError,
    Mutate, Name, Operation, ReadDirectory, RecallCursor,
};
use epochfs_types::SessionId;
use tokio::time::{timeout, timeout_at};

use super::lease_table::{Conflict, Ticket};
use super::{Leader, RequestResult};
use crate::state::{State, StateResult, Topic, split_failure};

/// A session that fills a directory gets up to this many entries with its lease, so that it knows the missing names.
const INITIAL_ENTRY_COUNT: u32 = 16;
/// Interval at which a waiting open checks whether a retention lease has ended.
const RETENTION_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// What a query has read.
pub enum LeaseScope {
    /// An inode, and the names that were looked up from it.
    Path(InodeId, Vec<Name>),
    /// A directory and a name in it, of a path whose next name has a scope of its own.
    Ancestor(InodeId, Name),
    Page(ReadDirectory),
}

/// Finishes the ticket of a mutation that is not proposed.
pub(super) struct TicketGuard<'a>(&'a Leader, Option<Ticket>);

impl TicketGuard<'_> {
    /// Returns the function to call once the mutation is applied. If the leadership ends first, the mutation can still
    /// commit, so dropping the function leaves the ticket unfinished.
    pub fn into_completion(mut self) -> impl FnOnce() + Send + use<> {
        let completion = self.1.take().map(|ticket| (self.0.notifier.clone(), ticket));
        move || {
            if let Some((notifier, ticket)) = completion {
                notifier.update_leases(|table, _| table.finish_change(ticket));
            }
        }
    }
}

impl Drop for TicketGuard<'_> {
    fn drop(&mut self) {
        if let Some(ticket) = self.1.take() {
            self.0.notifier.update_leases(|table, _| table.finish_change(ticket));
        }
    }
}

fn find_subdirectory(state: &State, entry: &EntryName) -> StateResult<(InodeId, Option<InodeId>)> {
    let target = split_failure(state.lookup(entry.parent_id, &entry.name))?.ok();
    let subdirectory = target.filter(|target| target.file_type == FileType::Directory);
    Ok((entry.parent_id, subdirectory.map(|attributes| attributes.inode_id)))
}

impl Leader {
    /// Starts the recalls that `request` needs.
    pub(super) fn begin_change(&self, request: &Mutate) -> RequestResult<TicketGuard<'_>> {
        let changed_ids = request.operation.list_changed_inodes();
        let create_ticket = |entries: &[_]| {
            self.notifier.update_leases(|table, now| table.begin_change(request.session_id, &changed_ids, entries, now))
        };
        let ticket = match &request.operation {
            _ if changed_ids.is_empty() => return Ok(TicketGuard(self, None)),
            Operation::RemoveDirectory(entry, ..) => {
                self.read_state(|state| Ok(create_ticket(&[find_subdirectory(state, entry)?])))?
            }
            Operation::Rename { source, target, .. } => self.read_state(|state| {
                Ok(create_ticket(&[find_subdirectory(state, source)?, find_subdirectory(state, target)?]))
            })?,
            _ => create_ticket(&[]),
        };
        Ok(TicketGuard(self, Some(ticket)))
    }

    /// Ends all leases on `directory_ids`, for a change of the leader's own. None is granted until the ticket is finished.
    pub(super) async fn recall_directories(&self, directory_ids: &[InodeId]) -> TicketGuard<'_> {
        let ticket =
            self.notifier.update_leases(|table, now| table.begin_change(SessionId(0), directory_ids, &[], now));
        let guard = TicketGuard(self, Some(ticket));
        let find_conflict = || self.notifier.update_leases(|table, now| table.find_conflict(guard.1.as_ref()?, now));
        self.resolve_conflicts(|| find_conflict().map_or(Ok(()), Err)).await;
        guard
    }

    /// Returns what keeps `request` from being proposed.
    pub(super) fn find_conflict(&self, request: &Mutate, guard: &TicketGuard) -> Option<Conflict> {
        let find_readers = |ticket| self.notifier.update_leases(|table, now| table.find_conflict(ticket, now));
        guard.1.as_ref().and_then(find_readers).or_else(|| self.find_deferred_opens(request))
    }

    /// Repeats `attempt` whenever its conflict may have ended, until it has none.
    pub(super) async fn resolve_conflicts<T>(&self, attempt: impl Fn() -> Result<T, Conflict>) -> T {
        let mut result = attempt();
        loop {
            let conflict = match result {
                Ok(value) => return value,
                Err(conflict) => conflict,
            };
            let (Conflict::Readers(inode_id, _) | Conflict::DeferredOpens(inode_id)) = conflict;
            let topics = [Topic::Directory(inode_id)];
            let find_progress = || Some(attempt()).filter(|result| result.as_ref().err() != Some(&conflict));
            let progress = self.notifier.topics.wait_until(&topics, find_progress);
            result = match conflict {
                Conflict::Readers(_, deadline) => timeout_at(deadline, progress).await.unwrap_or_else(|_| attempt()),
                Conflict::DeferredOpens(_) => {
                    timeout(RETENTION_CHECK_INTERVAL, progress).await.unwrap_or_else(|_| attempt())
                }
            };
        }
    }

    pub fn confirm_recalls(&self, ConfirmRecalls { session_id, cursor }: ConfirmRecalls) -> RequestResult<()> {
        self.notifier.update_leases(|table, _| table.confirm_recalls(session_id, cursor));
        Ok(())
    }

    /// Renews a session's leases and adds those of `scopes`. The leadership must have been confirmed for its request.
    pub fn grant_leases(
        &self,
        session_id: SessionId,
        cursor: RecallCursor,
        scopes: &[LeaseScope],
    ) -> RequestResult<LeaseGrant> {
        self.read_state(|state| {
            if state.check_session(session_id).is_err() {
                return Ok(LeaseGrant::default());
            }
            // The rows are read first, so that mutations do not wait for the table meanwhile.
            let mut candidates = Vec::new();
            for scope in scopes {
                candidates.extend(split_failure(self.read_candidates(state, session_id, scope))?.unwrap_or_default());
            }
            Ok(self.notifier.update_leases(|table, now| {
                table.confirm_recalls(session_id, cursor);
                let mut grant =
                    LeaseGrant { minimum_epoch: state.get_minimum_epoch(), ..table.renew_leases(session_id, now) };
                for (parent_id, mut directory) in candidates {
                    let directory_id = directory.attributes.inode_id;
                    if !table.grant_directory(session_id, directory_id, parent_id, now) {
                        continue;
                    }
                    for (_, entry) in &mut directory.entries {
                        if let LeasedEntry::File(Attributes { inode_id, .. }) = *entry
                            && !table.cover_file(directory_id, inode_id)
                        {
                            *entry = LeasedEntry::Inode(inode_id);
                        }
                    }
                    grant.directories.push(directory);
                }
                grant
            }))
        })
    }

    /// Returns the directories of `scope` that are worth a lease, each with the ID of its parent.
    fn read_candidates(
        &self,
        state: &State,
        session_id: SessionId,
        scope: &LeaseScope,
    ) -> StateResult<Vec<(InodeId, LeasedDirectory)>> {
        let is_contended = |id| self.notifier.update_leases(|table, now| table.is_contended(session_id, id, now));
        let (start_id, names) = match scope {
            LeaseScope::Page(request) if is_contended(request.inode_id) => return Ok(Vec::new()),
            LeaseScope::Page(request) => return Ok(vec![read_page(state, request)?]),
            LeaseScope::Path(start_id, names) => (*start_id, &names[..]),
            LeaseScope::Ancestor(parent_id, name) => (*parent_id, std::slice::from_ref(name)),
        };
        let (mut candidates, mut names, mut next_id) =
            (Vec::new(), names.iter().filter(|name| *name != b"."), Some(start_id));
        while let Some(inode_id) = next_id.take() {
            let name = names.next().filter(|name| *name != b"..");
            if names.clone().next().is_none() && is_contended(inode_id) {
                break;
            }
            let mut entries = Vec::new();
            if let Some(name) = name {
                match split_failure(state.lookup(inode_id, name))? {
                    Ok(target) => {
                        entries.push((name.clone(), state.build_leased_entry(target)));
                        let has_next = target.file_type == FileType::Directory && matches!(scope, LeaseScope::Path(..));
                        next_id = has_next.then_some(target.inode_id);
                    }
                    Err(MetadataError::NotFound) => {
                        let (is_reader, has_made_last_change) = self.notifier.update_leases(|table, _| {
                            (table.is_reader(session_id, inode_id), table.has_made_last_change(session_id, inode_id))
                        });
                        // A create probably follows. If many sessions start with one, it would recall all their leases.
                        if !is_reader {
                            let page =
                                ReadDirectory { inode_id, after_cookie: 0, max_entry_count: INITIAL_ENTRY_COUNT };
                            candidates.extend(has_made_last_change.then(|| read_page(state, &page)).transpose()?);
                            break;
                        }
                        entries.push((name.clone(), LeasedEntry::Missing));
                    }
                    Err(_) => break,
                }
            }
            let directory = LeasedDirectory { attributes: state.get_committed_attributes(inode_id)?, entries };
            candidates.push((state.get_parent_and_name(inode_id)?.0, directory));
        }
        Ok(candidates)
    }
}

fn read_page(state: &State, request: &ReadDirectory) -> StateResult<(InodeId, LeasedDirectory)> {
    let (page, attributes) = (state.read_directory(request)?, state.get_committed_attributes(request.inode_id)?);
    let entries = page.entries.into_iter().map(|entry| (entry.name, state.build_leased_entry(entry.attributes)));
    Ok((page.parent_id, LeasedDirectory { attributes, entries: entries.collect() }))
}
