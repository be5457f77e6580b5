//! The label, which binds a directory to a store and to its index among the store's directories.

use std::sync::Arc;

use epochfs_runtime::Disk;
use epochfs_types::FeatureVersion;
use serde::{Deserialize, Serialize};

use crate::StoreError;
use crate::directories::directory::DirectoryTable;
use crate::error::{FilePath, list_files, sync_directory};
use crate::format::frame::{FrameFile, FrameReader};
use crate::format::record::{decode_value, encode_value};

/// The format version of a new store. The version is the first value in the label, in every format.
pub(crate) const INITIAL_FORMAT_VERSION: u32 = 1;
/// The format version follows the cluster's feature version. An earlier release refuses the label, and would take the
/// later records, such as those of coded writes, for damage.
const LATEST_FORMAT_VERSION: u32 = FeatureVersion::LATEST as u32;
pub(crate) const LABEL_NAME: &str = "label";
const TEMPORARY_LABEL_NAME: &str = "label.new";
const LABEL_SALT: u64 = 0;

#[derive(Serialize, Deserialize)]
pub(crate) struct Label {
    pub format_version: u32,
    pub store_id: u64,
    pub directory_index: usize,
    /// The names that all directories had when this one was labeled.
    pub directory_names: Vec<String>,
}

pub(crate) fn write_labels(disks: &[Arc<dyn Disk>], store_id: u64, format_version: u32) -> Result<(), StoreError> {
    disks.iter().enumerate().try_for_each(|(directory_index, disk)| {
        let directory_names = disks.iter().map(|disk| disk.get_name()).collect();
        Label { format_version, store_id, directory_index, directory_names }.write_to(disk)
    })
}

fn read_required_label(disk: &Arc<dyn Disk>) -> Result<Label, StoreError> {
    read_label(disk)?.ok_or_else(|| FilePath(&**disk, LABEL_NAME).report_damage("the file is missing"))
}

/// Durably gives the label of one directory at least `format_version`. Calls must not overlap.
pub(crate) fn raise_format_version(disk: &Arc<dyn Disk>, format_version: u32) -> Result<(), StoreError> {
    let label = read_required_label(disk)?;
    if label.format_version >= format_version { Ok(()) } else { Label { format_version, ..label }.write_to(disk) }
}

/// Gives the labels that the journal has raised the format version of the first one. Calls must not overlap with
/// [`raise_format_version`].
pub(crate) fn lower_format_versions(directories: &DirectoryTable) -> Result<(), StoreError> {
    let format_version = read_required_label(&directories[0].get_disk())?.format_version;
    for disk in directories.iter().skip(1).map(|directory| directory.get_disk()) {
        let label = read_required_label(&disk)?;
        if label.format_version > format_version {
            // The removal of the journal files must be durable first.
            sync_directory(&*disk)?;
            Label { format_version, ..label }.write_to(&disk)?;
        }
    }
    Ok(())
}

/// Returns the store ID and the disks in the order of their indexes, if they are exactly one store's directories.
pub(crate) fn check_labels(
    mut disks: Vec<(Arc<dyn Disk>, Option<Label>)>,
) -> Result<(u64, Vec<Arc<dyn Disk>>), StoreError> {
    let Some(first_label) = disks.iter().find_map(|(_, label)| label.as_ref()) else {
        return Err(FilePath(&*disks[0].0, LABEL_NAME).report_damage("the file is missing"));
    };
    for (disk, label) in &disks {
        let problem = "has no label, but the other directories hold data (is its file system mounted?)";
        match label {
            None => return Err(first_label.report_wrong_directory(disk.get_name(), problem)),
            Some(label) if label.store_id != first_label.store_id => {
                return Err(label.report_foreign_directory(disk.get_name(), first_label.store_id));
            }
            Some(_) => {}
        }
    }
    let count_labels =
        |index| disks.iter().flat_map(|(_, label)| label).filter(|label| label.directory_index == index).count();
    if let Some((_, name)) = first_label.directory_names.iter().enumerate().find(|(index, _)| count_labels(*index) == 0)
    {
        return Err(first_label.report_wrong_directory(name.clone(), "is missing from the configuration"));
    }
    if let Some(index) = (0..disks.len()).find(|index| count_labels(*index) != 1) {
        return Err(first_label.report_wrong_directory(disks[index].0.get_name(), "or another one is a second copy"));
    }
    let store_id = first_label.store_id;
    disks.sort_by_key(|(_, label)| label.as_ref().map(|label| label.directory_index));
    Ok((store_id, disks.into_iter().map(|(disk, _)| disk).collect()))
}

impl Label {
    pub fn write_to(&self, disk: &Arc<dyn Disk>) -> Result<(), StoreError> {
        let mut file = FrameFile::create(disk, TEMPORARY_LABEL_NAME, LABEL_SALT)?;
        file.append_frame(&encode_value(self))?;
        file.sync_data()?;
        file.publish_as(LABEL_NAME)
    }

    /// Returns the error for the `directory` that has this label.
    pub fn report_foreign_directory(&self, directory: String, expected_store_id: u64) -> StoreError {
        let reason = format!(
            "belongs to store {:016x}, not to store {expected_store_id:016x}. Give each server its own directories",
            self.store_id
        );
        StoreError::WrongDirectory { directory, reason }
    }

    fn report_wrong_directory(&self, directory: String, problem: &str) -> StoreError {
        let reason = format!(
            "{problem}. The store was formatted with these directories: {}. Restore them, or empty all of them to \
             rejoin as a new server",
            self.directory_names.join(", ")
        );
        StoreError::WrongDirectory { directory, reason }
    }
}

pub(crate) fn read_label(disk: &Arc<dyn Disk>) -> Result<Option<Label>, StoreError> {
    if !list_files(&**disk)?.iter().any(|name| name == LABEL_NAME) {
        return Ok(None);
    }
    let path = FilePath(&**disk, LABEL_NAME);
    let body = FrameReader::read_first_frame(disk, LABEL_NAME, LABEL_SALT)?;
    let mut body = body.as_deref().ok_or_else(|| path.report_damage("it has no valid frame"))?;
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
