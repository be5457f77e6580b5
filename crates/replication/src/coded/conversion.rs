//! The ordering of the replicated records that replace a coded extent.

use std::ops::Range;
use std::time::Duration;

use epochfs_instrumentation::{Safeguard, is_safeguard_enabled, record_coverage};
use epochfs_protocol::peer::{Record, RecordOrigin};
use epochfs_types::{Descriptor, Extent, ExtentKind, MAX_RANGE_COUNT, ServerId, Version};
use rangemap::RangeSet;

use super::{Assessment, CodedIndex, LiveDescriptors};
use crate::Replica;

/// The delay after an extent's first failed conversion. It doubles with each failure.
const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(250);
/// Time for which conversions must lack space before no write waits for them. Other conversions can free it meanwhile.
const MIN_BLOCKED_DURATION: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
/// The limit while a write waits for the conversion, or the health for the confirmation of damage.
const MAX_AWAITED_RETRY_DELAY: Duration = Duration::from_secs(1);

impl Replica {
    /// Orders a copy of those parts of `fetched_ranges` at which the live extent with `version` is still the newest.
    ///
    /// Returns the record and its first [`MAX_RANGE_COUNT`] ranges, or `None` if nothing is left. The caller has pulled
    /// the extent's range from the gaps of this configuration.
    pub fn assign_conversion(
        &self,
        index: &impl CodedIndex,
        version: Version,
        fetched_ranges: &[Range<u64>],
    ) -> Option<(Record, Vec<Range<u64>>)> {
        let descriptor = self.find_live_descriptor(index, version)?;
        let newest_ranges = RangeSet::from_iter(index.list_newest_ranges(version, &descriptor));
        let intersections = fetched_ranges.iter().flat_map(|fetched| {
            newest_ranges
                .overlapping(fetched)
                .map(|newest| newest.start.max(fetched.start)..newest.end.min(fetched.end))
        });
        let mut ranges = Vec::from_iter(intersections);
        if !is_safeguard_enabled(Safeguard::ConversionSelection) {
            ranges = fetched_ranges.to_vec();
        } else if ranges != fetched_ranges {
            record_coverage("conversion: superseded bytes skipped");
        }
        ranges.truncate(MAX_RANGE_COUNT);
        let (offset, end) = (ranges.first()?.start, ranges.last()?.end);
        let (version, data_id) = (self.history.log_end.get_successor(), descriptor.data_id);
        let extent = Extent { version, data_id, offset, length: end - offset, kind: ExtentKind::Data };
        Some((Record { extent, origin: RecordOrigin::Conversion }, ranges))
    }

    /// Delays the next attempt to convert the extent with `version`, so that it cannot starve the others.
    pub fn record_failed_conversion(&mut self, version: Version, uptime: Duration, lacks_spare: bool) {
        let state = self.coded.extents.entry(version).or_default();
        (state.last_failure_time, state.lacks_spare) = (uptime, lacks_spare);
        state.failed_conversion_count += 1;
    }

    /// Records that a conversion has lacked space on a member at `uptime`.
    pub fn record_space_failure(&mut self, uptime: Duration) {
        let first_time = self.get_space_failure_times(uptime).map_or(uptime, |(first_time, _)| first_time);
        self.coded.space_failure_times = Some((first_time, uptime));
    }

    /// Records that a conversion has succeeded.
    pub fn clear_space_failures(&mut self) {
        self.coded.space_failure_times = None;
    }

    /// Returns `None` if the last failure is so old that no conversion has been retried since.
    fn get_space_failure_times(&self, uptime: Duration) -> Option<(Duration, Duration)> {
        self.coded.space_failure_times.filter(|(_, last_time)| uptime < *last_time + 3 * MAX_AWAITED_RETRY_DELAY)
    }

    /// Returns whether `holder_id` has fragments of `descriptors`, and the conversions of all of them lack space.
    ///
    /// Every member has reserved the space of an extent above the base version.
    pub fn are_conversions_blocked(
        &self,
        descriptors: &LiveDescriptors,
        holder_id: ServerId,
        uptime: Duration,
    ) -> bool {
        let is_held =
            |descriptor: &Descriptor| descriptor.receipts.iter().any(|receipt| receipt.server_id == holder_id);
        let last_version =
            descriptors.iter().filter(|(_, descriptor)| is_held(descriptor)).map(|(version, _)| *version).max();
        let base_version = self.get_primary_configuration().map(|active| active.base_version);
        self.get_space_failure_times(uptime).is_some_and(|(first, last)| last - first >= MIN_BLOCKED_DURATION)
            && last_version.is_some_and(|version| Some(version) <= base_version)
            && is_safeguard_enabled(Safeguard::BlockedConversionReport)
    }

    /// Returns the uptime from which the conversion of `version` may start.
    pub(super) fn get_retry_time(&self, version: Version, assessment: &Assessment) -> Duration {
        let Some(state) = self.coded.extents.get(&version).filter(|state| state.failed_conversion_count > 0) else {
            return Duration::ZERO;
        };
        let is_awaited = (assessment.blocks_write || assessment.lacks_fragments()) && !assessment.is_damaged;
        let delay = INITIAL_RETRY_DELAY * 2u32.saturating_pow(state.failed_conversion_count - 1);
        state.last_failure_time + delay.min(if is_awaited { MAX_AWAITED_RETRY_DELAY } else { MAX_RETRY_DELAY })
    }
}
