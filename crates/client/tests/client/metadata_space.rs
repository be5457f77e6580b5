//! A namespace that fills the disk of the metadata service.

use std::io::{self, IoSlice};
use std::sync::Arc;

use epochfs_client::{Client, Error, OpenOptions};
use epochfs_runtime::{Disk, DiskFile, DiskSpace};

use crate::cluster::{run_with_metadata_disk, wait_until};

const TOTAL_BYTES: u64 = 64 << 20;

/// Reports a file system of `TOTAL_BYTES`, and panics if the files exceed that.
#[derive(Debug)]
struct SmallDisk(Arc<dyn Disk>);

impl Disk for SmallDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(UnsyncedFile(self.0.open_file(name)?)))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.0.list_files()
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.0.rename_file(old_name, new_name)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.0.remove_file(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.0.sync_directory()
    }

    fn get_space(&self) -> io::Result<DiskSpace> {
        let sizes = self.list_files()?.into_iter().map(|name| self.open_file(&name)?.get_allocated_bytes());
        let available_bytes = TOTAL_BYTES.checked_sub(sizes.sum::<io::Result<_>>()?);
        Ok(DiskSpace {
            total_bytes: TOTAL_BYTES,
            available_bytes: available_bytes.expect("the files exceed TOTAL_BYTES"),
        })
    }
}

/// Skips `sync_data`. The test makes thousands of commits in sequence, and crashes nothing.
#[derive(Debug)]
struct UnsyncedFile(Arc<dyn DiskFile>);

impl DiskFile for UnsyncedFile {
    fn get_identity(&self) -> io::Result<u128> {
        self.0.get_identity()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, buffers: &mut [IoSlice<'_>]) -> io::Result<()> {
        self.0.write_at(offset, buffers)
    }

    fn get_length(&self) -> io::Result<u64> {
        self.0.get_length()
    }

    fn get_allocated_bytes(&self) -> io::Result<u64> {
        self.0.get_allocated_bytes()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.0.set_length(length)
    }

    fn sync_data(&self) -> io::Result<()> {
        Ok(())
    }

    fn reload_from_disk(&self) -> io::Result<()> {
        self.0.reload_from_disk()
    }
}

/// Creates a file with a large extended attribute, and returns `false` for `ENOSPC`.
async fn create_file(client: &Client, index: usize) -> bool {
    let create = async {
        let inode_id = client.open_path(&format!("/{index}"), OpenOptions::CREATE).await?.get_inode();
        client.set_xattr(inode_id, b"user.note", vec![1; 8000], None).await
    };
    let check_error = |error: &Error| assert_eq!(error.get_errno(), libc::ENOSPC, "{error}");
    create.await.inspect_err(check_error).is_ok()
}

#[test]
fn full_namespace_refuses_files_and_reuses_the_space_of_deleted_ones() {
    run_with_metadata_disk(
        |disk| Arc::new(SmallDisk(disk)),
        async |cluster| {
            let client = cluster.connect_client().await;
            let mut file_count = 0;
            while create_file(&client, file_count).await {
                file_count += 1;
            }
            assert!(file_count > 500, "file_count is {file_count}");
            for index in 0..file_count {
                client.remove_path(&format!("/{index}")).await.unwrap();
            }
            for index in 0..file_count * 3 / 4 {
                wait_until(async || create_file(&client, index).await).await;
            }
        },
    );
}
