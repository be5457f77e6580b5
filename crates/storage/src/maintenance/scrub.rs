//! Verifies this server's copies, in the background and on an operator's request.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use crc_fast::{CrcAlgorithm, Digest};
use epochfs_protocol::storage::{FileDigest, GroupDigest, GroupSummary, Refusal, VerifyGroups};
use epochfs_runtime::{get_random_u64, record_coverage, spawn_owned};
use epochfs_store::{FragmentError, PayloadLocation};
use epochfs_types::{DataId, Extent, GroupIndex, MAX_FILE_SIZE_BYTES, Version};
use futures::{StreamExt, stream};
use tokio::time::{sleep, timeout};

use crate::maintenance::deletion::Deleter;
use crate::maintenance::repair::Repairer;
use crate::node::{HOLD_TIMEOUT, Node};

/// Limit on the groups of one request that are verified at the same time.
const MAX_CONCURRENT_GROUPS: usize = 8;

/// A server holds fragments of almost all groups. They are scrubbed in this many steps.
const FRAGMENT_STEP_COUNT: u32 = 64;

/// How a group is verified.
#[derive(Clone, Copy, PartialEq, Eq)]
enum VerifyMode {
    Foreground {
        omits_files: bool,
    },
    /// Yields to client writes.
    Background,
}

/// Reads and verifies stored data.
pub struct Scrubber {
    node: Arc<Node>,
    deleter: Arc<Deleter>,
    repairer: Arc<Repairer>,
}

impl Scrubber {
    pub fn new(node: &Arc<Node>, deleter: &Arc<Deleter>, repairer: &Arc<Repairer>) -> Arc<Self> {
        Arc::new(Self { node: node.clone(), deleter: deleter.clone(), repairer: repairer.clone() })
    }

    /// Reads every group once per `scrub_interval`. It starts at a random group, so that restarts do not starve any.
    pub async fn run_scrub(self: Arc<Self>, scrub_interval: Duration) {
        let group_count = self.node.groups.get_group_count();
        let mut next_group = GroupIndex(get_random_u64() as u32 % group_count);
        loop {
            let groups = self.node.follower.list_groups(|sets| &sets.local);
            sleep(scrub_interval / (groups.len() as u32).max(16)).await;
            if let Some(group) = groups.iter().find(|group| **group >= next_group).or(groups.first()) {
                self.clone().verify_group(*group, VerifyMode::Background).await;
                next_group = GroupIndex(group.0 + 1);
            }
        }
    }

    /// Reads every fragment once per `scrub_interval`. The store marks a corrupt one, which starts an inventory.
    pub async fn run_fragment_scrub(self: Arc<Self>, scrub_interval: Duration) {
        let store = &self.node.groups.store;
        for step in (0..FRAGMENT_STEP_COUNT).cycle().skip(get_random_u64() as usize % FRAGMENT_STEP_COUNT as usize) {
            sleep(scrub_interval / FRAGMENT_STEP_COUNT).await;
            for group in store.list_groups().into_iter().filter(|group| group.0 % FRAGMENT_STEP_COUNT == step) {
                for fragment in store.list_fragments(group) {
                    let _ = timeout(HOLD_TIMEOUT, self.node.pacer.wait_until_idle()).await;
                    if store.verify_fragment(&fragment.key).await == Err(FragmentError::Corrupt) {
                        record_coverage("scrub: corrupt fragment found");
                    }
                }
            }
        }
    }

    pub async fn handle_verify_groups(self: Arc<Self>, request: VerifyGroups) -> Result<Vec<GroupDigest>, Refusal> {
        self.node.check_group_indexes(&request.groups)?;
        self.node
            .admit_request(&request.fence)
            .await
            .map_err(|refusal| self.node.attach_delta(&request.fence, refusal))?;
        // A copy can restore a deleted file on one member, which must not count as a difference. Without the metadata
        // service, the verification continues and may report one.
        let omits_files = request.omits_files;
        if !omits_files {
            let data_ids =
                request.groups.iter().flat_map(|group| self.node.groups.lock(*group).extents.list_data_ids());
            let _ = timeout(HOLD_TIMEOUT, self.deleter.reconcile_files(data_ids.collect())).await;
        }
        let tasks = stream::iter(request.groups)
            .map(|group| spawn_owned(self.clone().verify_group(group, VerifyMode::Foreground { omits_files })));
        let digests = tasks.buffered(MAX_CONCURRENT_GROUPS).collect().await;
        self.node.check_fence(&request.fence).map_err(|refusal| self.node.attach_delta(&request.fence, refusal))?;
        Ok(digests)
    }

    async fn verify_group(self: Arc<Self>, group: GroupIndex, mode: VerifyMode) -> GroupDigest {
        let (is_complete, mut data_ids) = {
            let locked = self.node.groups.lock(group);
            (
                locked.get_installed_configuration().is_some() && locked.get_gaps().is_empty(),
                locked.extents.list_data_ids(),
            )
        };
        data_ids.sort_unstable();
        let mut digest = GroupDigest {
            group,
            is_complete,
            files: Vec::new(),
            repaired_extent_count: 0,
            corrupt_extent_count: 0,
            summary: None,
        };
        let (lists_files, mut summary) =
            (mode == VerifyMode::Foreground { omits_files: false }, GroupSummary::default());
        for data_id in data_ids {
            let Some(file) = self.verify_file(data_id, mode, &mut digest).await else { continue };
            summary = summary.add_file(&file);
            if lists_files && digest.files.len() < GroupDigest::MAX_FILE_COUNT {
                digest.files.push(file);
            }
        }
        GroupDigest { summary: Some(summary), ..digest }
    }

    /// Returns whether the payloads that the store now has for `range` of a file are valid.
    async fn is_readable(&self, group: GroupIndex, data_id: DataId, range: Range<u64>) -> bool {
        let pieces = self.node.groups.lock(group).extents.resolve_range(data_id, range);
        for (range, stored) in pieces {
            if matches!(stored.get_payload_location(), PayloadLocation::Local)
                && self.node.groups.store.read_extent_once(&stored, range).await.is_err()
            {
                return false;
            }
        }
        true
    }

    /// Counts corrupt extents in `group_digest`. The result does not depend on how the store has split the extents.
    async fn verify_file(
        &self,
        data_id: DataId,
        mode: VerifyMode,
        group_digest: &mut GroupDigest,
    ) -> Option<FileDigest> {
        let group = group_digest.group;
        let pieces = {
            let locked = self.node.groups.lock(group);
            let mut pieces = locked.extents.resolve_range(data_id, 0..MAX_FILE_SIZE_BYTES);
            // Each member can have another part of the discarded data, and none serves it.
            pieces.retain(|(_, stored)| !locked.get_row().may_have_lost(data_id, stored.get_extent().version));
            pieces
        };
        let mut hasher = Digest::new(CrcAlgorithm::Crc64Nvme);
        let mut file = FileDigest { data_id, last_version: Version::ZERO, data_bytes: 0, digest: 0 };
        let mut previous_piece = (Version::ZERO, 0);
        // A descriptor has up to 1,024 pieces.
        let mut encoded_descriptors = BTreeMap::new();
        for (range, stored) in pieces {
            tokio::task::coop::consume_budget().await;
            let Extent { version, kind, .. } = stored.get_extent();
            if previous_piece != (version, range.start) {
                let fields = [previous_piece.1, range.start, version.epoch.0, version.sequence];
                hasher.update(fields.map(u64::to_le_bytes).as_flattened());
            }
            (previous_piece, file.last_version) = ((version, range.end), file.last_version.max(version));
            file.data_bytes += if kind.has_data() { range.end - range.start } else { 0 };
            match stored.get_payload_location() {
                PayloadLocation::Zeros => continue,
                PayloadLocation::Local => {}
                PayloadLocation::Coded(descriptor) => {
                    let encode_descriptor = || postcard::to_vec(descriptor).expect("a descriptor has an encoding");
                    hasher.update(encoded_descriptors.entry(version).or_insert_with(encode_descriptor));
                    continue;
                }
            }
            if mode == VerifyMode::Background {
                // Scrub yields to client writes, but still advances slowly if they never pause.
                let _ = timeout(HOLD_TIMEOUT, self.node.pacer.wait_until_idle()).await;
            }
            match self.node.groups.store.read_extent_once(&stored, range.clone()).await {
                Ok(data) => hasher.update(&data),
                Err(error) => match self.repairer.repair_and_read(group, &stored, range.clone(), &error).await {
                    Ok(data) => {
                        hasher.update(&data);
                        // It returns the other servers' bytes also if the store has had no space for them.
                        match self.is_readable(group, data_id, range).await {
                            true => group_digest.repaired_extent_count += 1,
                            false => group_digest.corrupt_extent_count += 1,
                        }
                    }
                    Err(_) => group_digest.corrupt_extent_count += 1,
                },
            }
        }
        hasher.update(&previous_piece.1.to_le_bytes());
        (file.last_version > Version::ZERO).then(|| FileDigest { digest: hasher.finalize(), ..file })
    }
}
