//! The interface through which a client invalidates a cache outside the library.

use epochfs_protocol::metadata::InodeId;
use futures::future::BoxFuture;

/// A cache of open files' data and sizes that is used without a lease, such as a kernel's.
pub trait ExternalCache: Send + Sync {
    /// Drops the file's data, including that of running reads, and makes its size at least `size`.
    ///
    /// The file may also have shrunk. Another client's save waits for the result, so the call must not wait for a save
    /// of this client. It can precede the return of the file's open.
    fn invalidate_file(&self, inode_id: InodeId, size: u64) -> BoxFuture<'_, ()>;

    /// Passes the writes for which it keeps a [`crate::LeaseHold`] to the client, because another client waits for the lease.
    ///
    /// If it returns true, the lease is returned only after all holds have been dropped.
    fn release_lease_holds(&self, _: InodeId) -> BoxFuture<'_, bool> {
        Box::pin(async { false })
    }

    /// Passes the file's unwritten changes to the client, before that returns its exclusive lease. The default does nothing.
    fn write_dirty_data(&self, _: InodeId) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }

    /// Stops all use of the file's data and size, because its session has ended and no invalidation will follow.
    ///
    /// The default does nothing, which suits a cache that checks [`crate::File::is_active`] at each use.
    fn discard_file(&self, _: InodeId) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }
}
