//! The label, which binds a directory to a store and to its index among the store's directories.

use std::sync::Arc;

use epochfs_runtime::Disk;
use epochfs_types::FeatureVersion;
use serde::{Deserialize, Serialize};

use crate::StoreError;
use crate::error::{FilePath, list_files, sync_directory};
use crate::frame::{FrameFile, FrameReader};
use crate::record::{decode_value, encode_value};

/// The format version of a new store. The version is the first value in the label, in every format.
pub(crate) const INITIAL_FORMAT_VERSION: u32 = 1;
/// The format version follows the cluster's feature version. An earlier release refuses the label, and would take the
/// later records, such as those of coded writes, for damage.
const LATEST_FORMAT_VERSION: u32 = FeatureVersion::LATEST as u32;
const LABEL_NAME: &str = "label";
const TEMPORARY_LABEL_NAME: &str = "label.new";
const LABEL_SALT: u64 = 0;

#[derive(Serialize, Deserialize)]
struct Label {
    format_version: u32,
    store_id: u64,
    directory_index: usize,
    /// The names that all directories had at format time. They only serve error messages.
    directory_names: Vec<String>,
}

pub(crate) fn write_labels(disks: &[Arc<dyn Disk>], store_id: u64, format_version: u32) -> Result<(), StoreError> {
    (0..disks.len()).try_for_each(|directory_index| write_label(disks, directory_index, store_id, format_version))
}

fn write_label(
    disks: &[Arc<dyn Disk>],
    directory_index: usize,
    store_id: u64,
    format_version: u32,
) -> Result<(), StoreError> {
    let directory_names = disks.iter().map(|disk| disk.get_name()).collect();
    let mut file = FrameFile::create(&disks[directory_index], TEMPORARY_LABEL_NAME, LABEL_SALT)?;
    file.append_frame(&encode_value(&Label { format_version, store_id, directory_index, directory_names }))?;
    file.sync_data()?;
    file.publish_as(LABEL_NAME)
}

/// Durably gives the label of one directory at least `format_version`. Calls must not overlap.
pub(crate) fn raise_format_version(
    disks: &[Arc<dyn Disk>],
    directory_index: usize,
    store_id: u64,
    format_version: u32,
) -> Result<(), StoreError> {
    if read_label(&disks[directory_index])?.is_some_and(|label| label.format_version >= format_version) {
        return Ok(());
    }
    write_label(disks, directory_index, store_id, format_version)
}

/// Gives the labels that the journal has raised the format version of the first one. Calls must not overlap with
/// [`raise_format_version`].
pub(crate) fn lower_format_versions(disks: &[Arc<dyn Disk>]) -> Result<(), StoreError> {
    let Some(Label { format_version, store_id, .. }) = read_label(&disks[0])? else { return Ok(()) };
    for (directory_index, disk) in disks.iter().enumerate().skip(1) {
        if read_label(disk)?.is_some_and(|label| label.format_version > format_version) {
            // The removal of the journal files must be durable first.
            sync_directory(&**disk)?;
            write_label(disks, directory_index, store_id, format_version)?;
        }
    }
    Ok(())
}

/// Returns the store ID if `disks` are exactly one store's directories, in the original order.
pub(crate) fn check_labels(disks: &[Arc<dyn Disk>]) -> Result<u64, StoreError> {
    let labels = disks.iter().map(read_label).collect::<Result<Vec<_>, _>>()?;
    let Some(first_label) = labels.iter().flatten().next() else {
        return Err(FilePath(&*disks[0], LABEL_NAME).report_damage("the file is missing"));
    };
    for (index, (disk, label)) in disks.iter().zip(&labels).enumerate() {
        let problem = match label {
            None => "has no label, but the other directories hold data (is its file system mounted?)".to_owned(),
            Some(label) if label.store_id != first_label.store_id => {
                format!("belongs to store {:016x}, not to store {:016x}", label.store_id, first_label.store_id)
            }
            Some(label) if label.directory_index != index => {
                format!(
                    "was formatted at index {} of the list, but is configured at index {index}",
                    label.directory_index
                )
            }
            Some(_) => continue,
        };
        return Err(first_label.report_wrong_directory(disk.get_name(), &problem));
    }
    match first_label.directory_names.get(disks.len()) {
        Some(name) => Err(first_label.report_wrong_directory(name.clone(), "is missing from the configuration")),
        None => Ok(first_label.store_id),
    }
}

impl Label {
    fn report_wrong_directory(&self, directory: String, problem: &str) -> StoreError {
        let reason = format!(
            "{problem}. The store was formatted with these directories, in this order: {}. Restore them, or empty all \
             of them to rejoin as a new server",
            self.directory_names.join(", ")
        );
        StoreError::WrongDirectory { directory, reason }
    }
}

fn read_label(disk: &Arc<dyn Disk>) -> Result<Option<Label>, StoreError> {
    if !list_files(&**disk)?.iter().any(|name| name == LABEL_NAME) {
        return Ok(None);
    }
    let path = FilePath(&**disk, LABEL_NAME);
    let mut reader = FrameReader::open(disk, LABEL_NAME, LABEL_SALT)?;
    let mut body = reader.read_frame()?.ok_or_else(|| path.report_damage("it has no valid frame"))?;
    let format_version: u32 = decode_value(&mut &*body).map_err(|reason| path.report_damage(reason))?;
    if !(INITIAL_FORMAT_VERSION..=LATEST_FORMAT_VERSION).contains(&format_version) {
        let reason = format!(
            "has format version {format_version}, but this release reads up to version {LATEST_FORMAT_VERSION}. Run \
             the release that wrote it, or a later one"
        );
        return Err(StoreError::WrongDirectory { directory: disk.get_name(), reason });
    }
    decode_value(&mut body).map(Some).map_err(|reason| path.report_damage(reason))
}
