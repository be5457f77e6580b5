//! Decides whether the data that is read under a lease stays cached beyond it. See `journal/design/cached-versions.md`.

use epochfs_protocol::metadata::{Attributes, Lease};
use epochfs_types::{FeatureVersion, RequestId};

use super::size::ChangeCursor;
use super::{Inode, State};
use crate::read_cache::{CacheTag, FileVersion, WHOLE_FILE};

#[derive(Default)]
pub(super) struct CacheScope {
    /// The request and the file's version in the last reply that has granted a `Read` or `Exclusive` lease.
    granted_version: Option<(RequestId, FileVersion)>,
    /// The tag of the current lease's version, with this client's changes at the grant.
    version_tag: Option<(CacheTag, ChangeCursor)>,
    /// The tag after this client's first change. It exists from the first `Read` or `Exclusive` lease on.
    lease_tag: Option<CacheTag>,
}

impl State {
    fn find_version_tag(&self) -> Option<CacheTag> {
        self.cache_scope.version_tag.filter(|(_, cursor)| *cursor == self.size.get_cursor()).map(|(tag, _)| tag)
    }
}

impl Inode {
    pub fn count_handles(&self) -> usize {
        self.state.lock().handles.len()
    }

    /// Call it before `lease` is adopted. `attributes` are those of the reply to `granted_by`, without own changes.
    pub(super) fn record_granted_version(&self, lease: Lease, granted_by: RequestId, attributes: Attributes) {
        // An earlier service can keep the change time when it evicts a writer.
        if lease >= Lease::Read && *self.session.feature_version.lock() >= FeatureVersion::V4 {
            self.state.lock().cache_scope.granted_version = Some((granted_by, attributes.into()));
        }
    }

    /// Call it when reads start to use a `Read` or `Exclusive` lease.
    pub(super) fn begin_caching(&self, state: &mut State) {
        // The reply can precede unbuffered writes of this client.
        let granted_version = state.cache_scope.granted_version.take().filter(|(id, FileVersion(.., change_time))| {
            state.has_caching_grant(*id) && *change_time >= state.size.get_last_change_time()
        });
        let build_tag = |(_, version)| (CacheTag::Version(self.session.id, version), state.size.get_cursor());
        state.cache_scope.version_tag = granted_version.map(build_tag);
        state.cache_scope.lease_tag = Some(self.session.resources.read_cache.allocate_lease_tag());
    }

    /// Call it when they stop. It frees the entries that no later lease can use.
    pub(super) fn end_caching(&self, state: &State) {
        let cache = &self.session.resources.read_cache;
        match state.find_version_tag() {
            // A conversion can have released the fragments by then.
            Some(_) => cache.lock_locations().invalidate_range(self.id, WHOLE_FILE),
            None => cache.invalidate_range(self.id, WHOLE_FILE),
        }
    }

    /// Returns the tag for a read under a `Read` or `Exclusive` lease.
    pub(super) fn get_cache_tag(&self) -> CacheTag {
        let state = self.state.lock();
        state.find_version_tag().or(state.cache_scope.lease_tag).expect("a cached read has a lease")
    }
}
