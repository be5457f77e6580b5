//! A primary's decisions about the coded extents of its group. `docs/developers/coded-writes.md` has the safety
//! argument.
//!
//! This file decides which descriptors are *live*, and when a primary is *ready*, which means that it has all of them.

mod assessment;
mod conversion;
mod policies;
mod rebuild;
mod release;
mod scan;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

pub use assessment::{Assessment, Conditions, ConversionReason, FragmentHealth};
use epochfs_instrumentation::{Safeguard, is_safeguard_enabled, record_coverage};
use epochfs_protocol::coding::{FragmentState, SpaceNeed};
use epochfs_types::{DataId, Descriptor, Epoch, Incarnation, ServerId, Version, VersionRange};
pub use policies::FilePolicy;
pub use rebuild::{RebuildRecord, is_conversion_promised, list_retained_holders};
pub use release::InventoryAnswer;
pub use scan::{DueConversion, Scan};

use crate::{Replica, VersionSet};

/// The queries that these decisions make of the group's extent index, under the replica's lock.
pub trait CodedIndex {
    /// Returns the descriptors within `versions` that durable extents do not wholly supersede, lowest version first.
    fn list_descriptors(&self, versions: VersionRange) -> Vec<(Version, Arc<Descriptor>)>;

    /// Returns the version of the newest extent, counting the tail, for each part of `range` that has one, in order.
    fn resolve_versions(&self, data_id: DataId, range: Range<u64>) -> Vec<(Range<u64>, Version)>;

    /// Returns the file offsets at which the extent of `descriptor`, which has `version`, is the newest.
    fn list_newest_ranges(&self, version: Version, descriptor: &Descriptor) -> Vec<Range<u64>> {
        let pieces = self.resolve_versions(descriptor.data_id, descriptor.ranges.get_span().unwrap_or_default());
        pieces.into_iter().filter(|(_, newest)| *newest == version).map(|(range, _)| range).collect()
    }
}

/// What a primary has learned about its coded extents. It is not stored: the next primary asks the holders again.
///
/// Its times are values of [`Conditions::uptime`].
#[derive(Debug, Default)]
pub(crate) struct CodedState {
    /// The configuration whose gaps' descriptors are copied.
    copied_epoch: Option<Epoch>,
    extents: BTreeMap<Version, ExtentState>,
    policies: BTreeMap<DataId, FilePolicy>,
    /// The uptimes of the first and the last conversion that lacked space on a member, since one last succeeded.
    space_failure_times: Option<(Duration, Duration)>,
    /// The holders that lack space, each with the time at which that statement expires.
    space_needs: BTreeMap<ServerId, (SpaceNeed, Duration)>,
}

/// Exists only for an extent about which more is known than its receipts say.
#[derive(Debug, Default)]
struct ExtentState {
    /// By fragment index, with the holder's incarnation to which it applies.
    evidence: BTreeMap<usize, (Incarnation, Evidence)>,
    /// Whether the extent was still live after a check of the gaps and of the file's existence.
    is_damage_confirmed: bool,
    /// Whether the extent is discarded, and its fragments yield none of the blocks for which it is the newest.
    is_wholly_unreadable: bool,
    /// The servers on which a running rebuild stores fragments, by index.
    spare_ids: BTreeMap<usize, ServerId>,
    failed_conversion_count: u32,
    last_failure_time: Duration,
    /// Whether the last attempt has found no spare with space.
    lacks_spare: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Evidence {
    /// The primary has waited for the holder's inventory since this time.
    AwaitedSince(Duration),
    Reported(FragmentState),
}

impl Replica {
    /// Returns whether this process is the primary, and has every live descriptor.
    pub fn is_ready(&self) -> bool {
        self.get_primary_configuration().is_some_and(|active| {
            self.history.gaps.is_empty()
                || self.coded.copied_epoch == Some(active.epoch)
                || !is_safeguard_enabled(Safeguard::PrimaryReadiness)
        })
    }

    /// Records that the descriptors in the gaps of the configuration of `epoch` are copied.
    pub fn record_copied_descriptors(&mut self, epoch: Epoch) {
        self.coded.copied_epoch = self.coded.copied_epoch.max(Some(epoch));
    }

    /// Returns the live descriptors within `versions`, lowest version first, or `None` unless this primary is ready.
    pub fn list_live_descriptors(&self, index: &impl CodedIndex, versions: VersionRange) -> Option<LiveDescriptors> {
        let mut descriptors = self.is_ready().then(|| index.list_descriptors(versions))?;
        descriptors.retain(|(version, descriptor)| {
            if self.row.may_have_lost(descriptor.data_id, *version) && is_safeguard_enabled(Safeguard::LostDescriptor) {
                record_coverage("descriptor: discarded with lost data");
                return false;
            }
            is_safeguard_enabled(Safeguard::DurableLiveness)
                || !index.list_newest_ranges(*version, descriptor).is_empty()
        });
        Some(LiveDescriptors { versions, descriptors })
    }

    /// Returns the descriptor with `version`, if it is live and this primary is ready.
    pub fn find_live_descriptor(&self, index: &impl CodedIndex, version: Version) -> Option<Arc<Descriptor>> {
        let after = Version { sequence: version.sequence.checked_sub(1)?, ..version };
        Some(self.list_live_descriptors(index, VersionRange { after, until: version })?.descriptors.pop()?.1)
    }

    /// Returns the missing versions that could supersede an extent with `version`.
    pub fn list_gaps_above(&self, version: Version) -> VersionSet {
        self.history.gaps.iter().map(|gap| VersionRange { after: gap.after.max(version), ..gap }).collect()
    }
}

/// All live descriptors within a range of versions. A decision must use them under the same lock.
#[derive(Debug)]
pub struct LiveDescriptors {
    versions: VersionRange,
    descriptors: Vec<(Version, Arc<Descriptor>)>,
}

impl std::ops::Deref for LiveDescriptors {
    type Target = [(Version, Arc<Descriptor>)];

    fn deref(&self) -> &Self::Target {
        &self.descriptors
    }
}
