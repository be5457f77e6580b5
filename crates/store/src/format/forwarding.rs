//! The file that a drain leaves in a directory. It names the store's other directories, which may not be configured.

use std::sync::Arc;

use epochfs_runtime::Disk;
use serde::{Deserialize, Serialize};

use crate::StoreError;
use crate::error::{list_files, remove_file, sync_directory};
use crate::format::frame::{FrameFile, FrameReader};
use crate::format::record::{decode_value, encode_value};

const FORWARDING_NAME: &str = "forwarding";
const FORWARDING_SALT: u64 = 0;

/// The directories that a store had at some time. Their labels and rosters decide whether they still belong to it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreLocation {
    /// See [`crate::Store::get_store_id`].
    pub store_id: u64,
    /// Their paths.
    pub directory_names: Vec<String>,
}

pub(crate) fn write_forwarding(disk: &Arc<dyn Disk>, location: &StoreLocation) -> Result<(), StoreError> {
    let mut file = FrameFile::create(disk, FORWARDING_NAME, FORWARDING_SALT)?;
    file.append_frame(&encode_value(location))?;
    file.sync_data()?;
    sync_directory(&**disk)
}

/// Returns `None` if the file is missing or incomplete.
pub(crate) fn read_forwarding(disk: &Arc<dyn Disk>) -> Result<Option<StoreLocation>, StoreError> {
    if !list_files(&**disk)?.iter().any(|name| name == FORWARDING_NAME) {
        return Ok(None);
    }
    let body = FrameReader::read_first_frame(disk, FORWARDING_NAME, FORWARDING_SALT)?;
    Ok(body.and_then(|body| decode_value(&mut &body[..]).ok()))
}

/// Removes the file from a directory that goes into service.
pub(crate) fn remove_forwarding(disk: &dyn Disk) -> Result<(), StoreError> {
    remove_file(disk, FORWARDING_NAME)
}
