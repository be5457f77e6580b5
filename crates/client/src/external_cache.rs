//! The interface through which a client invalidates a cache outside the library.

use epochfs_protocol::metadata::InodeId;
use futures::future::BoxFuture;

/// A cache whose sizes of open files are used without a lease, such as a kernel's. Its data needs a [`crate::LeaseGuard`].
///
/// It must take each file's first size from the open, because a save within that size need not be announced to it.
pub trait ExternalCache: Send + Sync {
    /// Makes the file's size at least `size`.
    ///
    /// The file may also have shrunk. Another client's save waits for the result, so the call must not wait for a save
    /// or a lease of this client. It can precede the return of the file's open.
    fn invalidate_file(&self, inode_id: InodeId, size: u64) -> BoxFuture<'_, ()>;

    /// Stops all use of the file's data and size, because its session has ended and no invalidation will follow.
    ///
    /// The default does nothing, which suits a cache that checks [`crate::File::is_active`] at each use.
    fn discard_file(&self, _: InodeId) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }
}
