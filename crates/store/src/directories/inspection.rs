//! Reads which store a directory belongs to, without opening that store.

use std::sync::Arc;

use epochfs_runtime::{Disk, UnavailableDisk};

use crate::directories::discovery::run_on_disks;
use crate::error::FilePath;
use crate::format::forwarding::{StoreLocation, read_forwarding};
use crate::format::label::read_label;
use crate::{StoreError, StoreOptions};

/// An open directory, and what it says about itself.
#[derive(Debug)]
pub struct InspectedDirectory {
    /// The directory. It is locked until this is dropped.
    pub disk: Arc<dyn Disk>,
    /// The store ID and the directory index of its label.
    pub label: Option<(u64, usize)>,
    /// The store's other directories, if a drain has emptied this one.
    pub forwarding: Option<StoreLocation>,
}

fn inspect_disk(disk: &Arc<dyn Disk>) -> Result<InspectedDirectory, StoreError> {
    let label = read_label(disk)?.map(|label| (label.store_id, label.directory_index));
    Ok(InspectedDirectory { disk: disk.clone(), label, forwarding: read_forwarding(disk)? })
}

/// Returns a result for each of `disks`, within the hang timeout of the last answer.
pub async fn inspect_disks(
    disks: &[Arc<dyn Disk>],
    options: &StoreOptions,
) -> Vec<Result<InspectedDirectory, StoreError>> {
    run_on_disks(disks, inspect_disk, |_| Some(options.hang_timeout)).await
}

/// Like [`inspect_disks`], but first opens the existing directories `names` with [`StoreOptions::disk_opener`].
pub async fn inspect_directories(
    names: &[String],
    options: &StoreOptions,
) -> Vec<Result<InspectedDirectory, StoreError>> {
    let create_placeholder =
        |name: &String| Arc::new(UnavailableDisk { name: name.clone(), reason: String::new() }) as Arc<dyn Disk>;
    let opener = options.disk_opener.clone();
    let open = move |placeholder: &Arc<dyn Disk>| {
        let result = opener.as_ref().map(|opener| opener.open_disk(&placeholder.get_name(), false));
        let result = result.unwrap_or_else(|| Err(std::io::ErrorKind::Unsupported.into()));
        inspect_disk(&FilePath(&**placeholder, "").check_io("open", result)?)
    };
    run_on_disks(&Vec::from_iter(names.iter().map(create_placeholder)), open, |_| Some(options.hang_timeout)).await
}
