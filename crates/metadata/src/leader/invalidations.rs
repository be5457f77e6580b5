//! Tells the sessions that have a file open of another session's save. See `journal/design/save-invalidation.md`.
//!
//! A session has at most one unconfirmed notification for each file. The saves during it share the next one. A save
//! examines only the sessions that it can concern.

use std::collections::BTreeSet;

use epochfs_protocol::metadata::{
    AnnounceChanges, AnnounceLateGrowth, ConfirmInvalidation, Growth, INVALIDATION_TIMEOUT, InodeId, MetadataError,
    Notification, StableSize, WatchFile,
};
use epochfs_runtime::{Safeguard, get_random_u64, is_safeguard_enabled, record_coverage};
use epochfs_types::{DataId, Generation, RequestId, SessionId};
use futures::future::try_join_all;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use super::{Leader, RequestResult};
use crate::state::{Event, SavedSize, State, split_failure};

/// Has an entry for each open file that a session has opened beside a writer, or whose save has concerned another one. Its lock follows that of the state.
#[derive(Default)]
pub struct Invalidations(Mutex<FxHashMap<InodeId, FileCaches>>);

/// The [`StableSize::get_order_key`] that a save must exceed to concern a session. Every save exceeds `None`.
type Threshold = Option<((DataId, Generation), u64)>;

/// The save index of an unfinished notification and its session, or `None` if several sessions have that index.
type AwaitedNotification = (u64, Option<SessionId>);

#[derive(Default)]
struct FileCaches {
    sessions: FxHashMap<SessionId, SessionCache>,
    /// Those of `sessions` that a save can concern.
    thresholds: BTreeSet<(Threshold, SessionId)>,
    /// The other sessions that have the file open. It is complete from the first announcement on.
    new_session_ids: BTreeSet<SessionId>,
    /// The highest `written_size` of any confirmation.
    written_size: Option<StableSize>,
    growth: Option<Growth>,
    /// As of the last announcement.
    size_watchers: BTreeSet<SessionId>,
    save_count: u64,
    /// The index of each waiting save, by its `save_id`, with the size that it announces. With a new index, each attempt
    /// could wait for new notifications.
    save_indexes: FxHashMap<u64, (u64, Option<StableSize>)>,
    /// The notifications that are due or unconfirmed, each with the index of the first save that needs it.
    unfinished: BTreeSet<(u64, SessionId)>,
    /// The first entry of `unfinished`, and the first one of another session.
    oldest_notifications: watch::Sender<[Option<AwaitedNotification>; 2]>,
}

struct SessionCache {
    /// One of the session's opens of the file.
    handle_id: RequestId,
    has_external_cache: bool,
    is_watching: bool,
    notified_size: Option<StableSize>,
    /// Whether the session has a read-only handle or watches the size, and has not been told the latest growth.
    lacks_growth: bool,
    /// The `needs_size_query` of the next notification.
    needs_size_query: bool,
    /// The `is_size_watched` of the last notification.
    is_size_watched: bool,
    /// The query ID and the save index of the notification that was sent.
    unconfirmed: Option<(u64, u64)>,
    /// The save index of the notification that follows it.
    due_save_index: Option<u64>,
    /// Its key in [`FileCaches::thresholds`].
    threshold: Option<Threshold>,
}

impl SessionCache {
    fn new(handle_id: RequestId) -> Self {
        let (notified_size, lacks_growth, unconfirmed, due_save_index) = Default::default();
        Self {
            handle_id,
            has_external_cache: true,
            is_watching: true,
            notified_size,
            lacks_growth,
            needs_size_query: false,
            is_size_watched: false,
            unconfirmed,
            due_save_index,
            threshold: None,
        }
    }

    /// Returns `None` if no save needs a further notification.
    fn compute_threshold(&self, is_size_watched: bool) -> Option<Threshold> {
        match self.notified_size {
            _ if self.due_save_index.is_some() => None,
            _ if self.is_size_watched != is_size_watched => Some(None),
            _ if !self.has_external_cache => None,
            _ if self.is_watching || self.lacks_growth || self.needs_size_query => Some(None),
            size => Some(size.as_ref().map(StableSize::get_order_key)),
        }
    }
}

/// Returns whether a cache with `threshold` can be outdated even after the notifications that were sent.
fn is_exceeded(threshold: Threshold, saved: SavedSize) -> bool {
    saved.may_shrink || threshold < Some(saved.committed.get_order_key())
}

/// Returns the committed size, unless the file is being cut.
fn find_lasting_size(saved: SavedSize) -> Option<StableSize> {
    (!saved.may_shrink).then_some(saved.committed)
}

impl FileCaches {
    /// Returns whether a session other than `session_id` watches the size.
    fn is_size_watched(&self, session_id: SessionId) -> bool {
        self.size_watchers.iter().any(|watcher_id| *watcher_id != session_id)
    }

    /// Call it after each change of the cache of `session_id`.
    fn update_threshold(&mut self, session_id: SessionId) {
        let is_size_watched = self.is_size_watched(session_id);
        let Some(cache) = self.sessions.get_mut(&session_id) else { return };
        cache.threshold.inspect(|threshold| _ = self.thresholds.remove(&(*threshold, session_id)));
        cache.threshold = cache.compute_threshold(is_size_watched);
        self.thresholds.extend(cache.threshold.map(|threshold| (threshold, session_id)));
    }

    fn change_size_watchers(&mut self, change: impl FnOnce(&mut BTreeSet<SessionId>)) {
        let classify = |ids: &BTreeSet<SessionId>| if ids.len() > 1 { None } else { Some(ids.first().copied()) };
        let old_class = classify(&self.size_watchers);
        change(&mut self.size_watchers);
        if classify(&self.size_watchers) != old_class {
            Vec::from_iter(self.sessions.keys().copied()).into_iter().for_each(|id| self.update_threshold(id));
        }
    }

    /// Returns the notifications of a save that `request` announces. Without `is_save`, only new sessions get one.
    fn notify_sessions(
        &mut self,
        state: &State,
        request: &AnnounceChanges,
        saved: SavedSize,
        is_save: bool,
    ) -> Vec<Event> {
        let AnnounceChanges { session_id, inode_id, growth, .. } = *request;
        let save_index = self.save_count;
        self.save_count += 1;
        if save_index == 0 {
            self.new_session_ids.extend(state.iter_holder_ids(inode_id).filter(|id| !self.sessions.contains_key(id)));
        }
        if !self.size_watchers.iter().copied().eq(state.iter_size_watchers(inode_id)) {
            self.change_size_watchers(|watcher_ids| *watcher_ids = state.iter_size_watchers(inode_id).collect());
        }
        let has_conflict = growth.zip(self.growth).is_some_and(|(new, old)| new.conflicts_with(old));
        let has_grown = growth.is_some_and(|growth| self.record_growth(growth));
        let holder_ids = if has_grown || has_conflict {
            Vec::from_iter(state.iter_holder_ids(inode_id))
        } else {
            let concerned =
                self.thresholds.iter().take_while(|(threshold, _)| is_save && is_exceeded(*threshold, saved));
            concerned.map(|(_, holder_id)| *holder_id).chain(self.new_session_ids.iter().copied()).collect()
        };
        let notify_holder = |holder_id| {
            // The reply to a waiting open will have later attributes.
            let (handle_id, is_reader) = state.find_returned_handle(inode_id, holder_id)?;
            self.new_session_ids.remove(&holder_id);
            let cache = self.sessions.entry(holder_id).or_insert_with(|| SessionCache::new(handle_id));
            let is_watcher = self.size_watchers.contains(&holder_id);
            cache.lacks_growth |= has_grown && (is_reader || is_watcher);
            cache.needs_size_query |= has_conflict && is_watcher;
            let event = self.notify_session(holder_id, save_index, saved);
            self.update_threshold(holder_id);
            event
        };
        holder_ids.into_iter().filter(|holder_id| *holder_id != session_id).filter_map(notify_holder).collect()
    }

    /// Returns the notification that the save `save_index` needs, if `session_id` can get it now.
    fn notify_session(&mut self, session_id: SessionId, save_index: u64, saved: SavedSize) -> Option<Event> {
        let is_size_watched = self.is_size_watched(session_id);
        let cache = self.sessions.get_mut(&session_id)?;
        cache.compute_threshold(is_size_watched).filter(|threshold| is_exceeded(*threshold, saved))?;
        self.unfinished.insert((save_index, session_id));
        if cache.unconfirmed.is_some() {
            cache.due_save_index = Some(save_index);
            return None;
        }
        let (query_id, size) = (get_random_u64(), saved.committed.merge(self.written_size));
        (cache.is_watching, cache.lacks_growth, cache.is_size_watched) = (false, false, is_size_watched);
        cache.notified_size = Some(size);
        cache.unconfirmed = Some((query_id, save_index));
        let (inode_id, handle_id, growth) = (saved.inode_id, cache.handle_id, self.growth);
        let needs_size_query = std::mem::take(&mut cache.needs_size_query);
        Some(Event::Notify(
            session_id,
            Notification::Invalidate { inode_id, handle_id, size, growth, query_id, is_size_watched, needs_size_query },
        ))
    }

    /// Returns the session's next notification, if one is due.
    fn record_confirmation(&mut self, request: &ConfirmInvalidation, saved: SavedSize) -> Option<Event> {
        let session_id = request.session_id;
        let cache = self.sessions.get_mut(&session_id)?;
        let (_, save_index) = cache.unconfirmed.take_if(|(query_id, _)| *query_id == request.query_id)?;
        cache.has_external_cache = request.has_external_cache;
        self.written_size = Some(saved.committed.merge(self.written_size).merge(request.written_size));
        self.unfinished.remove(&(save_index, session_id));
        let due_save_index = cache.due_save_index.take()?;
        self.unfinished.remove(&(due_save_index, session_id));
        self.notify_session(session_id, due_save_index, saved)
    }

    /// Returns whether `growth` supersedes the earlier ones.
    fn record_growth(&mut self, growth: Growth) -> bool {
        let latest_growth = growth.merge(self.growth);
        self.growth.replace(latest_growth) != Some(latest_growth)
    }

    fn publish_progress(&self) {
        let first = self.unfinished.first().copied();
        let other = first.and_then(|(_, first_id)| self.unfinished.iter().find(|(_, id)| *id != first_id).copied());
        let oldest = match first.zip(other) {
            // Otherwise each confirmation of one save would wake all waiting saves.
            Some(((index, _), (other_index, _))) if index == other_index => [Some((index, None)), None],
            _ => [first, other].map(|entry| entry.map(|(index, session_id)| (index, Some(session_id)))),
        };
        self.oldest_notifications.send_if_modified(|old| std::mem::replace(old, oldest) != oldest);
    }
}

impl Invalidations {
    /// Records a session's first handle of the file.
    pub fn add_session(&self, inode_id: InodeId, session_id: SessionId) {
        if let Some(file) = self.0.lock().get_mut(&inode_id) {
            file.new_session_ids.insert(session_id);
        }
    }

    /// Records that the session's cache gets at least `size` from its first open of the file.
    pub fn record_opened_size(&self, inode_id: InodeId, session_id: SessionId, handle_id: RequestId, size: StableSize) {
        if is_safeguard_enabled(Safeguard::OpenedSize) {
            let mut files = self.0.lock();
            let file = files.entry(inode_id).or_default();
            file.new_session_ids.remove(&session_id);
            let cache = file.sessions.entry(session_id).or_insert_with(|| SessionCache::new(handle_id));
            (cache.is_watching, cache.notified_size) = (false, Some(size));
            file.update_threshold(session_id);
        }
    }

    /// Returns the session of each notification that a save waits for.
    pub fn list_unconfirmed_sessions(&self) -> Vec<SessionId> {
        self.0.lock().values().flat_map(|file| file.unfinished.iter().map(|(_, session_id)| *session_id)).collect()
    }

    /// Forgets a session that has closed its last handle of the file.
    pub fn remove_session(&self, inode_id: InodeId, session_id: SessionId) {
        let mut files = self.0.lock();
        let Some(file) = files.get_mut(&inode_id) else { return };
        file.new_session_ids.remove(&session_id);
        let Some(cache) = file.sessions.remove(&session_id) else { return };
        cache.threshold.inspect(|threshold| _ = file.thresholds.remove(&(*threshold, session_id)));
        file.change_size_watchers(|watcher_ids| _ = watcher_ids.remove(&session_id));
        for save_index in cache.unconfirmed.map(|(_, index)| index).into_iter().chain(cache.due_save_index) {
            file.unfinished.remove(&(save_index, session_id));
        }
        file.publish_progress();
        if file.sessions.is_empty() {
            files.remove(&inode_id);
        }
    }
}

impl Leader {
    /// Returns the result of an [`epochfs_protocol::metadata::AnnounceSave`].
    pub async fn announce_changes(&self, request: AnnounceChanges) -> RequestResult<Option<StableSize>> {
        let AnnounceChanges { session_id, inode_id, save_id, .. } = request;
        let deadline = Instant::now() + INVALIDATION_TIMEOUT;
        let announcement = self.query_state(|state| {
            let is_other_holder = |id| id != session_id && state.find_returned_handle(inode_id, id).is_some();
            if !state.iter_holder_ids(inode_id).any(is_other_holder) {
                // The file may have been deleted.
                return Ok(Err(split_failure(state.get_saved_size(inode_id))?.ok().and_then(find_lasting_size)));
            }
            let (saved, mut files) = (state.get_saved_size(inode_id)?, self.notifier.invalidations.0.lock());
            let file = files.entry(inode_id).or_default();
            if let Some(save) = save_id.and_then(|save_id| file.save_indexes.get(&save_id)) {
                return Ok(Ok((Vec::new(), *save, file.oldest_notifications.subscribe())));
            }
            let save = (file.save_count, find_lasting_size(saved));
            file.save_indexes.extend(save_id.map(|save_id| (save_id, save)));
            let events = file.notify_sessions(state, &request, saved, true);
            file.publish_progress();
            Ok(Ok((events, save, file.oldest_notifications.subscribe())))
        });
        let (events, (save_index, size), mut oldest_notifications) = match announcement.await? {
            Ok(announcement) => announcement,
            Err(unshared_size) => return Ok(unshared_size),
        };
        self.send_invalidations(events);
        let _wait = self.notifier.topics.mark_awaited(inode_id);
        // The session's own notification can wait for the call that this announcement belongs to.
        let is_awaited =
            |(index, holder_id): &AwaitedNotification| *index <= save_index && *holder_id != Some(session_id);
        let completion = oldest_notifications.wait_for(|oldest| !oldest.iter().flatten().any(is_awaited));
        if timeout_at(deadline, completion).await.is_err() {
            record_coverage("metadata_invalidation_timed_out");
            self.service.metrics.invalidation_timeouts.inc();
            return if save_id.is_some() { Err(MetadataError::Pending.into()) } else { Ok(None) };
        }
        if let (Some(save_id), Some(file)) = (save_id, self.notifier.invalidations.0.lock().get_mut(&inode_id)) {
            file.save_indexes.remove(&save_id);
        }
        Ok(size)
    }

    /// Tells the size to the sessions that had the file open before it was shared, so that no save within it waits for them.
    pub(super) fn announce_sharing(&self, inode_id: InodeId, session_id: SessionId) -> RequestResult<()> {
        let events = self.read_state(|state| {
            let mut files = self.notifier.invalidations.0.lock();
            let Some(file) = files.get_mut(&inode_id).filter(|file| file.save_count == 0) else {
                return Ok(Vec::new());
            };
            let request = AnnounceChanges { session_id, inode_id, growth: None, save_id: None };
            let events = file.notify_sessions(state, &request, state.get_saved_size(inode_id)?, false);
            file.publish_progress();
            Ok(events)
        })?;
        self.send_invalidations(events);
        Ok(())
    }

    pub async fn announce_late_growth(&self, request: AnnounceLateGrowth) -> RequestResult<()> {
        let AnnounceLateGrowth { session_id, inode_id, growth } = request;
        let watcher_ids = self.query_state(|state| Ok(Vec::from_iter(state.iter_size_watchers(inode_id)))).await?;
        let build_notification = |query_id| Notification::LateGrowth { inode_id, growth, query_id };
        let notify_watcher = |id| self.request_report(id, build_notification, self.wait_for_release(inode_id, id));
        try_join_all(watcher_ids.into_iter().filter(|id| *id != session_id).map(notify_watcher)).await.map(drop)
    }

    pub fn confirm_invalidation(&self, request: ConfirmInvalidation) -> RequestResult<()> {
        let event = self.read_state(|state| {
            let mut files = self.notifier.invalidations.0.lock();
            let Some(file) = files.get_mut(&request.inode_id) else { return Ok(None) };
            let event = file.record_confirmation(&request, state.get_saved_size(request.inode_id)?);
            file.update_threshold(request.session_id);
            file.publish_progress();
            Ok(event)
        })?;
        self.send_invalidations(Vec::from_iter(event));
        Ok(())
    }

    pub async fn watch_file(&self, request: WatchFile) -> RequestResult<StableSize> {
        let WatchFile { session_id, inode_id } = request;
        self.query_state(|state| {
            let mut files = self.notifier.invalidations.0.lock();
            if let Some(file) = files.get_mut(&inode_id) {
                file.sessions.entry(session_id).and_modify(|cache| cache.is_watching = true);
                file.update_threshold(session_id);
            }
            Ok(state.get_saved_size(inode_id)?.committed)
        })
        .await
    }

    fn send_invalidations(&self, events: Vec<Event>) {
        self.service.metrics.invalidations.inc_by(events.len() as u64);
        self.notifier.handle_events(events);
    }
}
