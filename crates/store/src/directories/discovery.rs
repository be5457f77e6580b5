//! Finds a store's directories by their labels, in any order, and decides which of them have failed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochfs_runtime::{Disk, UnavailableDisk, run_blocking};
use epochfs_types::FeatureVersion;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout_at};

use crate::directories::directory::{Directory, DirectoryState};
use crate::directories::failure::probe_disk;
use crate::error::{FilePath, list_files, sync_directory};
use crate::format::label::{Label, check_labels, read_label};
use crate::format::roster::{IndexLayout, Roster, RosterEntry, read_roster};
use crate::format::segment::SegmentId;
use crate::format::snapshot::SNAPSHOT_NAME;
use crate::{StoreError, StoreOptions, format::journal};

/// A directory that has failed before delays a start for at most the hang timeout divided by this.
const FAILED_TIMEOUT_DIVISOR: u32 = 5;

/// What a directory says about itself.
struct Contents {
    label: Option<Label>,
    roster: Option<Roster>,
    has_data: bool,
}

/// The directories of an existing store.
pub(crate) struct DiscoveredStore {
    pub store_id: u64,
    /// By index, with the failures that this start has found.
    pub directories: Vec<Directory>,
    /// The saved roster, or one with generation 0 that describes a store without any.
    pub roster: Roster,
    /// Whether the labels have format version 4.
    pub has_roster: bool,
    /// Whether each writable directory has `roster`.
    pub is_uniform: bool,
    /// The configured directories that are empty, and have never been a part of the store.
    pub new_disks: Vec<Arc<dyn Disk>>,
}

/// Returns `false` for an empty directory, and for what an interrupted formatting leaves.
pub(crate) fn has_data(disk: &dyn Disk) -> Result<bool, StoreError> {
    for name in list_files(disk)? {
        let get_length = || {
            FilePath(disk, &name).check_io("read", disk.open_existing_file(&name).and_then(|file| file.get_length()))
        };
        if name == SNAPSHOT_NAME
            || SegmentId::parse_file_name(0, &name).is_some()
            || (journal::parse_file_name(&name).is_some() && get_length()? > 0)
        {
            return Ok(true);
        }
    }
    Ok(false)
}

fn read_contents(disk: &Arc<dyn Disk>) -> Result<Contents, StoreError> {
    let has_data = has_data(&**disk)?;
    // An interrupted formatting can leave any label.
    let label = read_label(disk).or_else(|error| if has_data || error.is_io() { Err(error) } else { Ok(None) })?;
    let roster = label.as_ref().map(|label| read_roster(disk, label.store_id)).transpose()?.flatten();
    Ok(Contents { label, roster, has_data })
}

/// Runs `operation` on all `disks` at once. `get_timeout` can limit the wait for the rest, given the results so far.
pub(crate) async fn run_on_disks<T: Send + 'static>(
    disks: &[Arc<dyn Disk>],
    operation: impl Fn(&Arc<dyn Disk>) -> Result<T, StoreError> + Clone + Send + 'static,
    get_timeout: impl Fn(&[Option<Result<T, StoreError>>]) -> Option<Duration>,
) -> Vec<Result<T, StoreError>> {
    let mut calls = FuturesUnordered::from_iter(disks.iter().cloned().enumerate().map(|(index, disk)| {
        let operation = operation.clone();
        async move {
            if let Some(delay) = disk.get_simulated_delay() {
                sleep(delay).await;
            }
            (index, run_blocking(move || operation(&disk)).await)
        }
    }));
    let mut results = Vec::from_iter(disks.iter().map(|_| None));
    loop {
        let next_result = match get_timeout(&results) {
            Some(duration) => timeout_at(Instant::now() + duration, calls.next()).await.ok().flatten(),
            None => calls.next().await,
        };
        let Some((index, result)) = next_result else { break };
        results[index] = Some(result);
    }
    let report_timeout =
        |disk: &Arc<dyn Disk>| FilePath(&**disk, "").check_io("use", Err(std::io::ErrorKind::TimedOut.into()));
    results.into_iter().zip(disks).map(|(result, disk)| result.unwrap_or_else(|| report_timeout(disk))).collect()
}

/// Returns whether at least half of `results` have arrived.
pub(crate) fn has_half<T>(results: &[Option<T>]) -> bool {
    2 * results.iter().flatten().count() >= results.len()
}

fn find_newest_roster<'a>(contents: impl Iterator<Item = &'a Contents>) -> Option<(u64, &'a Roster)> {
    let rosters = contents.filter_map(|item| Some((item.label.as_ref()?.store_id, item.roster.as_ref()?)));
    rosters.max_by_key(|(_, roster)| roster.generation)
}

/// Returns `None` if all `disks` are empty.
pub(crate) async fn discover_store(
    disks: &[Arc<dyn Disk>],
    options: &StoreOptions,
) -> Result<Option<DiscoveredStore>, StoreError> {
    let get_timeout = |results: &[Option<Result<Contents, _>>]| {
        let (_, roster) = find_newest_roster(results.iter().flatten().flatten()).filter(|_| has_half(results))?;
        let has_failed = |disk: &Arc<dyn Disk>| {
            roster
                .entries
                .iter()
                .rfind(|entry| entry.name == disk.get_name())
                .is_some_and(|entry| !entry.state.is_writable())
        };
        let have_all_failed = disks.iter().zip(results).all(|(disk, result)| result.is_some() || has_failed(disk));
        Some(options.hang_timeout / if have_all_failed { FAILED_TIMEOUT_DIVISOR } else { 1 })
    };
    let mut found = Vec::from_iter(disks.iter().cloned().zip(run_on_disks(disks, read_contents, get_timeout).await));
    if find_newest_roster(found.iter().flat_map(|(_, result)| result)).is_none() {
        return discover_without_roster(found).await;
    }
    open_unlisted_directories(&mut found, options).await;
    let store = assign_directories(found)?;
    let directories = Vec::from_iter(store.directories.iter().filter(|directory| directory.is_writable()));
    let writable_disks = Vec::from_iter(directories.iter().map(|directory| directory.get_disk()));
    // The previous process may have ended between a change of a directory and its sync.
    let probe = |disk: &Arc<dyn Disk>| probe_disk(&**disk).and_then(|()| sync_directory(&**disk));
    let results =
        run_on_disks(&writable_disks, probe, |results| has_half(results).then_some(options.hang_timeout)).await;
    for (directory, error) in
        directories.into_iter().zip(results).filter_map(|(item, result)| Some((item, result.err()?)))
    {
        directory.record_failure_at_start(&error);
    }
    store.check_failures().map(|()| Some(store))
}

type FoundDisk = (Arc<dyn Disk>, Result<Contents, StoreError>);

/// Every directory must be present, as earlier releases require.
async fn discover_without_roster(found: Vec<FoundDisk>) -> Result<Option<DiscoveredStore>, StoreError> {
    let found = found.into_iter().map(|(disk, result)| Ok((disk, result?)));
    let mut found = found.collect::<Result<Vec<_>, StoreError>>()?;
    if !found.iter().any(|(_, contents)| contents.has_data) {
        return Ok(None);
    }
    let labels = Vec::from_iter(found.iter().filter_map(|(_, contents)| contents.label.as_ref()));
    let has_roster = labels.iter().all(|label| label.format_version >= FeatureVersion::V4 as u32);
    let is_complete =
        labels.iter().map(|label| label.directory_names.len()).min().is_some_and(|count| count <= labels.len());
    // An interrupted addition leaves a label with one more name.
    let directory_count = labels.iter().map(|label| label.directory_names.len()).min().unwrap_or(0);
    let is_new = |(_, contents): &mut (_, Contents)| {
        let is_unlisted = contents.label.as_ref().is_none_or(|label| label.directory_index >= directory_count);
        has_roster && is_complete && is_unlisted && !contents.has_data
    };
    let new_disks = found.extract_if(.., is_new).map(|(disk, _)| disk).collect();
    let (store_id, disks) = check_labels(found.into_iter().map(|(disk, contents)| (disk, contents.label)).collect())?;
    // The previous process may have ended between a change of a directory and its sync.
    run_on_disks(&disks, |disk| sync_directory(&**disk), |_| None).await.into_iter().collect::<Result<(), _>>()?;
    let layout = IndexLayout { mirror_indexes: vec![0], overflow_indexes: (1..disks.len()).collect() };
    let directories =
        disks.into_iter().enumerate().map(|(index, disk)| Directory::new(index, disk, DirectoryState::Active, None));
    let (directories, roster) = (directories.collect(), Roster { layout, ..Roster::default() });
    Ok(Some(DiscoveredStore { store_id, directories, roster, has_roster, is_uniform: false, new_disks }))
}

/// Adds the directories of the roster that are not configured, such as those of `epochfs disk add`.
async fn open_unlisted_directories(found: &mut Vec<FoundDisk>, options: &StoreOptions) {
    let contents = found.iter().flat_map(|(_, result)| result);
    let Some(((store_id, roster), opener)) = find_newest_roster(contents.clone()).zip(options.disk_opener.clone())
    else {
        return;
    };
    let is_unlisted = |(index, entry): &(usize, &RosterEntry)| {
        !matches!(entry.state, DirectoryState::Drained | DirectoryState::Retired)
            && found.iter().all(|(disk, _)| disk.get_name() != entry.name)
            && contents.clone().flat_map(|item| &item.label).all(|label| label.directory_index != *index)
    };
    let create_placeholder = |(_, entry): (usize, &RosterEntry)| {
        Arc::new(UnavailableDisk { name: entry.name.clone(), reason: String::new() }) as Arc<dyn Disk>
    };
    let placeholders = Vec::from_iter(roster.entries.iter().enumerate().filter(is_unlisted).map(create_placeholder));
    let open = move |placeholder: &Arc<dyn Disk>| {
        let disk = FilePath(&**placeholder, "").check_io("open", opener.open_disk(&placeholder.get_name(), false))?;
        Ok((disk.clone(), read_contents(&disk)))
    };
    let results = run_on_disks(&placeholders, open, |_| Some(options.hang_timeout)).await;
    let (generation, old_count) = (roster.generation, found.len());
    let is_foreign = |(_, result): &FoundDisk| {
        result.as_ref().is_ok_and(|item| item.label.as_ref().is_some_and(|label| label.store_id != store_id))
    };
    found.extend(results.into_iter().flatten().filter(|disk| !is_foreign(disk)));
    // One of them can have a newer roster, with further directories.
    if find_newest_roster(found[old_count..].iter().flat_map(|(_, result)| result))
        .is_some_and(|(_, new)| new.generation > generation)
    {
        Box::pin(open_unlisted_directories(found, options)).await;
    }
}

fn assign_directories(found: Vec<FoundDisk>) -> Result<DiscoveredStore, StoreError> {
    let (store_id, roster) =
        find_newest_roster(found.iter().flat_map(|(_, result)| result)).expect("the caller has one");
    let (roster, mut labeled_disks, mut other_disks) = (roster.clone(), BTreeMap::new(), Vec::new());
    for (disk, result) in found {
        match result {
            Err(error @ StoreError::WrongDirectory { .. }) => return Err(error),
            Ok(Contents { label: Some(label), .. }) if label.store_id != store_id => {
                return Err(label.report_foreign_directory(disk.get_name(), store_id));
            }
            Ok(Contents { label: Some(label), roster: own_roster, .. })
                if label.directory_index < roster.entries.len() =>
            {
                // An interrupted addition can leave a second label with this index, but no roster.
                let generation = own_roster.map(|roster| roster.generation);
                let candidates: &mut Vec<_> = labeled_disks.entry(label.directory_index).or_default();
                candidates.push((generation, disk));
            }
            result => other_disks.push((disk, result.map(|contents| contents.has_data))),
        }
    }
    let labeled_names = Vec::from_iter(labeled_disks.values().flatten().map(|(_, disk)| disk.get_name()));
    let (mut directories, mut is_uniform) = (Vec::new(), true);
    for (index, RosterEntry { name, state, error }) in roster.entries.iter().cloned().enumerate() {
        if let Some((generation, disk)) = labeled_disks.remove(&index).into_iter().flatten().max_by_key(|item| item.0) {
            is_uniform &= !state.is_writable() || generation == Some(roster.generation);
            directories.push(Directory::new(index, disk, state, error));
            continue;
        }
        // If mount points were swapped, its name is that of a directory without a label.
        let is_taken = labeled_names.contains(&name) && state != DirectoryState::Retired;
        let is_unknown = |disk: &Arc<dyn Disk>| roster.entries.iter().all(|entry| entry.name != disk.get_name());
        let is_match = |(disk, _): &(Arc<dyn Disk>, _)| {
            disk.get_name() == name || (is_taken && (is_unknown(disk) || !labeled_names.contains(&disk.get_name())))
        };
        let is_superseded = roster.entries[index + 1..].iter().any(|entry| entry.name == name);
        let unlabeled = other_disks
            .iter()
            .position(is_match)
            .filter(|_| !is_superseded)
            .map(|position| other_disks.remove(position));
        let name = unlabeled.as_ref().map_or(name, |(disk, _)| disk.get_name());
        let create_placeholder = |reason: &str| {
            let disk: Arc<dyn Disk> = Arc::new(UnavailableDisk { name: name.clone(), reason: reason.to_owned() });
            (disk, StoreError::WrongDirectory { directory: name.clone(), reason: reason.to_owned() })
        };
        let (disk, new_error) = match unlabeled {
            // Its payloads have checksums, so they can be read without the label.
            Some((disk, Err(error))) => (disk, error),
            Some(_) => create_placeholder("has no label. Is its file system mounted?"),
            None => create_placeholder("is missing"),
        };
        let directory = Directory::new(index, disk, state, error);
        directory.record_failure_at_start(&new_error);
        directories.push(directory);
    }
    // Beside a missing directory, an empty one can be the mount point of its disk.
    let has_new_failure = directories.iter().zip(&roster.entries).any(|(item, entry)| item.get_state() != entry.state);
    other_disks.retain(|(_, result)| *result == Ok(false) && !has_new_failure);
    let new_disks = other_disks.into_iter().map(|(disk, _)| disk).collect();
    Ok(DiscoveredStore { store_id, directories, roster, has_roster: true, is_uniform, new_disks })
}

impl Directory {
    /// Makes it failed if it is writable, and hung after a timeout.
    pub fn record_failure_at_start(&self, error: &StoreError) {
        if matches!(error, StoreError::Io { kind: std::io::ErrorKind::TimedOut, .. }) {
            drop(self.take_disk());
        }
        if self.is_writable() {
            epochfs_runtime::record_coverage("store_directory_failed_at_start");
            tracing::error!(directory = self.name, %error, "a disk has failed");
            let error = Some(error.describe_cause());
            self.condition
                .send_modify(|condition| (condition.state, condition.error) = (DirectoryState::Failed, error));
        }
    }
}

impl DiscoveredStore {
    /// Refuses a start at which most directories have newly failed, as when their file systems are not mounted yet.
    fn check_failures(&self) -> Result<(), StoreError> {
        let pairs = self.directories.iter().zip(&self.roster.entries).filter(|(_, entry)| entry.state.is_writable());
        let (working, failed): (Vec<_>, Vec<_>) = pairs.map(|(item, _)| item).partition(|item| item.is_writable());
        let IndexLayout { mirror_indexes, overflow_indexes } = &self.roster.layout;
        let is_writable = |index: &usize| self.directories[*index].is_writable();
        let problem = if !mirror_indexes.iter().any(is_writable) || !overflow_indexes.iter().all(is_writable) {
            "the store's index is in no other directory".to_owned()
        } else if failed.len() > working.len() || !working.iter().any(|directory| directory.is_active()) {
            format!("{} of {} directories cannot be used", failed.len(), failed.len() + working.len())
        } else {
            return Ok(());
        };
        let errors = Vec::from_iter(failed.iter().flat_map(|directory| directory.condition.borrow().error.clone()));
        Err(StoreError::Refused(format!(
            "{}, and {problem}. Mount these disks, or empty all directories to rejoin as a new server",
            errors.join("; ")
        )))
    }
}
