//! One test's directory on a cluster that concurrent tests share.

use std::fs::{File, OpenOptions, Permissions};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Barrier, Weak};

use parking_lot::Mutex;

use crate::support::TestCluster;

pub const MOUNT_COUNT: usize = 4;
pub const NOBODY_ID: u32 = 65_534;

pub struct SharedDirectory {
    cluster: Arc<TestCluster>,
    name: String,
}

impl SharedDirectory {
    /// Creates a directory on the shared cluster, which runs for as long as any test uses it.
    pub fn create() -> Self {
        static SHARED_CLUSTER: Mutex<Weak<TestCluster>> = Mutex::new(Weak::new());
        let mut shared_cluster = SHARED_CLUSTER.lock();
        let cluster = shared_cluster.upgrade().unwrap_or_else(|| Arc::new(TestCluster::start(4, MOUNT_COUNT)));
        *shared_cluster = Arc::downgrade(&cluster);
        drop(shared_cluster);
        Self::create_on(cluster)
    }

    pub fn create_on(cluster: Arc<TestCluster>) -> Self {
        static DIRECTORY_COUNT: AtomicUsize = AtomicUsize::new(0);
        let name = DIRECTORY_COUNT.fetch_add(1, Ordering::Relaxed).to_string();
        // Some tests run programs as another user.
        std::fs::set_permissions(cluster.get_directory(), Permissions::from_mode(0o711)).unwrap();
        std::fs::create_dir(cluster.get_mount_point(0).join(&name)).unwrap();
        Self { cluster, name }
    }

    pub fn get_path(&self, mount_index: usize, name: &str) -> PathBuf {
        self.cluster.get_mount_point(mount_index).join(&self.name).join(name)
    }

    /// Opens `name` for reading and writing, and creates it if it is missing.
    pub fn open_file(&self, mount_index: usize, name: &str) -> File {
        let path = self.get_path(mount_index, name);
        OpenOptions::new().read(true).write(true).create(true).truncate(false).open(path).unwrap()
    }

    /// Calls `function` with each mount's index, all at the same time.
    pub fn run_on_all_mounts<T: Send>(&self, function: impl Fn(usize) -> T + Sync) -> Vec<T> {
        let (barrier, function) = (&Barrier::new(MOUNT_COUNT), &function);
        std::thread::scope(|scope| {
            let threads: [_; MOUNT_COUNT] = std::array::from_fn(|mount_index| {
                scope.spawn(move || {
                    barrier.wait();
                    function(mount_index)
                })
            });
            threads.map(|thread| thread.join().unwrap()).into()
        })
    }
}

/// Returns the result of one `pread`.
pub fn read_range(file: &File, offset: u64, length: usize) -> Vec<u8> {
    let mut data = vec![0; length];
    let read_length = file.read_at(&mut data, offset).unwrap();
    data.truncate(read_length);
    data
}
