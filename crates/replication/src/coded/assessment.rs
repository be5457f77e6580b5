//! The health of one coded extent, and the reason for its conversion.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use epochfs_instrumentation::{Safeguard, is_safeguard_enabled};
use epochfs_map::{CodingSettings, Server, ServerState};
use epochfs_protocol::coding::{FragmentState, SpaceNeed};
use epochfs_types::{Descriptor, FeatureVersion, PARITY_COUNT, Receipt, ServerId, Version};

use super::Evidence;
use super::rebuild::plan_rebuild;
use crate::Replica;

/// Time for which a restarted holder's inventory is expected at any moment, so that its absence starts no conversion.
const INVENTORY_TIMEOUT: Duration = Duration::from_secs(1);

/// The map and the clocks at the time of a decision.
#[derive(Clone, Copy, Debug)]
pub struct Conditions<'a> {
    /// The server table.
    pub servers: &'a BTreeMap<ServerId, Server>,
    /// The operator's settings.
    pub coding: CodingSettings,
    /// Rebuilds start at version 4.
    pub feature_version: FeatureVersion,
    /// The metadata service's last known revision of the policies.
    pub policy_revision: u64,
    /// Time for which a single silent holder may return before its extents are converted.
    pub repair_delay: Duration,
    /// For comparisons with the times in the map and in descriptors.
    pub wall_time: SystemTime,
    /// Monotonic time since the start of this process.
    pub uptime: Duration,
}

/// What the primary knows about one fragment. A conversion reads the lowest values first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FragmentHealth {
    /// The holder's current incarnation has confirmed it.
    Usable,
    /// The holder has restarted, and has not listed it since.
    Unconfirmed,
    /// At least one of its blocks is unreadable.
    Corrupt,
    /// The holder is down or cut off.
    Unreachable,
    /// The holder does not have it.
    Missing,
    /// The holder's data is permanently gone.
    Lost,
}

/// Why an extent is converted or rebuilt. Lower values go first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ConversionReason {
    /// It tolerates no further loss.
    NoRedundancy,
    /// A write waits for the space of one of its fragments.
    BlockedWrite,
    /// It tolerates one further loss.
    Degraded,
    /// A holder is leaving or shares a failure domain with another, or the operator has requested the conversion.
    Migration,
    /// It has expired, or a holder lacks space.
    Idle,
}

/// The state of one live descriptor.
#[derive(Debug)]
pub struct Assessment {
    /// By fragment index.
    pub fragments: Vec<FragmentHealth>,
    /// Whether two holders are in one failure domain.
    pub has_shared_domain: bool,
    /// Whether a write waits for the space of a fragment, even if `reason` is a more urgent one.
    pub blocks_write: bool,
    /// Whether it lacks fragments, and that cannot be explained by a record in a gap or by the file's deletion.
    pub is_damaged: bool,
    /// Whether the operator has discarded it. Only its readable blocks are then converted.
    pub is_discarded: bool,
    /// Whether its file has the policy that keeps fragments for life.
    pub stays_coded: bool,
    /// `None` if it is not due for conversion.
    pub reason: Option<ConversionReason>,
    /// The fragments to rebuild once it is due. Without any, it is converted.
    pub rebuild_indexes: Vec<usize>,
    /// The time after which the passage of time alone may change `reason`.
    pub valid_duration: Duration,
}

impl Assessment {
    /// Returns the number of fragments whose health is `health` or worse.
    pub fn count_fragments_from(&self, health: FragmentHealth) -> usize {
        self.fragments.iter().filter(|other| **other >= health).count()
    }

    /// Returns whether fewer than k fragments can be intact and reachable.
    pub fn lacks_fragments(&self) -> bool {
        self.count_fragments_from(FragmentHealth::Corrupt) > PARITY_COUNT
    }

    /// Like [`Self::lacks_fragments`], but without the missing ones, which a deletion of the file can explain.
    pub fn has_too_many_failures(&self) -> bool {
        let has_failed =
            |health: &&FragmentHealth| **health >= FragmentHealth::Corrupt && **health != FragmentHealth::Missing;
        self.fragments.iter().filter(has_failed).count() > PARITY_COUNT
    }

    /// Returns whether decoding can succeed. Corrupt fragments count, because their other blocks are readable.
    pub fn may_decode(&self) -> bool {
        self.count_fragments_from(FragmentHealth::Unreachable) <= PARITY_COUNT
    }
}

impl Replica {
    /// Assesses the live `descriptor` with `version`, and starts the wait for the inventories of restarted holders.
    pub fn assess_extent(&mut self, version: Version, descriptor: &Descriptor, conditions: &Conditions) -> Assessment {
        let Conditions { servers, coding, repair_delay, wall_time, uptime, .. } = *conditions;
        let receipts = &descriptor.receipts;
        let results = receipts.iter().enumerate();
        let results =
            Vec::from_iter(results.map(|(index, receipt)| self.assess_fragment(version, index, receipt, conditions)));
        let unusable = Vec::from_iter(results.iter().filter(|(health, _)| *health != FragmentHealth::Usable));
        let get_remaining_delay = |&&(health, silence): &&(FragmentHealth, Duration)| match health {
            _ if unusable.len() == 1 => repair_delay.saturating_sub(silence),
            FragmentHealth::Unconfirmed => repair_delay.min(INVENTORY_TIMEOUT).saturating_sub(silence),
            _ => Duration::ZERO,
        };
        let is_planned = results.iter().zip(receipts).all(|(&(health, silence), receipt)| {
            let is_maintained = || servers.get(&receipt.server_id).is_some_and(|holder| holder.maintenance.is_some());
            health == FragmentHealth::Usable || (silence < Duration::MAX && is_maintained())
        });
        let remaining_delay = unusable.iter().map(get_remaining_delay).min().filter(|_| !is_planned);
        let remaining_delay = remaining_delay.unwrap_or(Duration::MAX);

        let holders = Vec::from_iter(receipts.iter().filter_map(|receipt| servers.get(&receipt.server_id)));
        let has_shared_domain = (0..holders.len())
            .any(|index| holders[..index].iter().any(|other| other.failure_domain == holders[index].failure_domain));
        let space_needs = receipts.iter().filter_map(|receipt| self.coded.space_needs.get(&receipt.server_id));
        let space_need = space_needs.filter(|(_, expiry)| *expiry > uptime).max();
        let blocks_write = space_need.is_some_and(|(need, _)| *need == SpaceNeed::BlockedWrite);

        let is_discarded = self.row.discarded_versions.contains(&version)
            || coding.is_discarded(descriptor, |server_id| servers.contains_key(server_id));

        let stays_coded = self.stays_coded(descriptor.data_id);
        let reason = if is_discarded && !blocks_write {
            Some(ConversionReason::Degraded)
        } else if remaining_delay.is_zero() && unusable.len() >= PARITY_COUNT {
            Some(ConversionReason::NoRedundancy)
        } else if blocks_write {
            Some(ConversionReason::BlockedWrite)
        } else if remaining_delay.is_zero() {
            Some(ConversionReason::Degraded)
        } else if has_shared_domain
            || holders.iter().any(|holder| holder.state != ServerState::Active)
            || (coding.is_conversion_requested(descriptor) && !stays_coded)
        {
            Some(ConversionReason::Migration)
        } else if stays_coded {
            None
        } else {
            (space_need.is_some() || coding.has_expired(descriptor, wall_time)).then_some(ConversionReason::Idle)
        };
        let age = wall_time.duration_since(descriptor.commit_time).unwrap_or_default();
        let need_duration = space_need.map_or(Duration::MAX, |(_, expiry)| *expiry - uptime);
        let durations = [remaining_delay, coding.replicate_after.saturating_sub(age), need_duration];
        let valid_duration =
            durations.into_iter().filter(|duration| !duration.is_zero()).min().unwrap_or(Duration::MAX);

        let fragments = results.into_iter().map(|(health, _)| health).collect();
        let mut assessment = Assessment {
            fragments,
            has_shared_domain,
            blocks_write,
            is_damaged: false,
            is_discarded,
            stays_coded,
            reason,
            rebuild_indexes: Vec::new(),
            valid_duration,
        };
        assessment.is_damaged = self.check_damage(version, &assessment);
        assessment.rebuild_indexes = plan_rebuild(descriptor, &assessment, conditions);
        assessment
    }

    /// Also returns the time for which the holder has been silent, or [`Duration::MAX`] if waiting is pointless.
    fn assess_fragment(
        &mut self,
        version: Version,
        index: usize,
        receipt: &Receipt,
        conditions: &Conditions,
    ) -> (FragmentHealth, Duration) {
        let Some(holder) = conditions.servers.get(&receipt.server_id).filter(|row| row.state != ServerState::Lost)
        else {
            return (FragmentHealth::Lost, Duration::MAX);
        };
        let evidence = self.coded.extents.get(&version).and_then(|state| state.evidence.get(&index));
        let evidence = evidence.filter(|(incarnation, _)| *incarnation == holder.incarnation).map(|entry| entry.1);
        let partition_time =
            holder.exclusion.filter(|exclusion| !exclusion.is_reachable).map(|exclusion| exclusion.start_time);
        match (evidence, partition_time.or(holder.down_since)) {
            (Some(Evidence::Reported(FragmentState::Missing)), _) => (FragmentHealth::Missing, Duration::MAX),
            (Some(Evidence::Reported(FragmentState::Corrupt)), None) => (FragmentHealth::Corrupt, Duration::MAX),
            (Some(Evidence::Reported(FragmentState::Corrupt)), _) => (FragmentHealth::Unreachable, Duration::MAX),
            (_, Some(start_time)) => {
                // A clock that is behind the map service's cannot tell the duration, and must not postpone the repair.
                let silence = conditions.wall_time.duration_since(start_time).ok();
                let silence = silence.or(holder.maintenance.map(|_| Duration::ZERO));
                (
                    FragmentHealth::Unreachable,
                    silence.filter(|_| holder.state == ServerState::Active).unwrap_or(Duration::MAX),
                )
            }
            (Some(Evidence::AwaitedSince(time)), None) => {
                (FragmentHealth::Unconfirmed, conditions.uptime.saturating_sub(time))
            }
            (None, None)
                if holder.incarnation != receipt.incarnation
                    && holder.incarnation != holder.confirmed_incarnation
                    && is_safeguard_enabled(Safeguard::RestartedHolder) =>
            {
                let evidence = (holder.incarnation, Evidence::AwaitedSince(conditions.uptime));
                self.coded.extents.entry(version).or_default().evidence.insert(index, evidence);
                (FragmentHealth::Unconfirmed, Duration::ZERO)
            }
            (Some(Evidence::Reported(FragmentState::Valid)) | None, None) => (FragmentHealth::Usable, Duration::ZERO),
        }
    }

    /// Holders may learn of a deletion first, and have released the fragments of an extent that a gap supersedes.
    fn check_damage(&mut self, version: Version, assessment: &Assessment) -> bool {
        let is_confirmed = self.coded.extents.get_mut(&version).is_some_and(|state| {
            state.is_damage_confirmed &= assessment.lacks_fragments();
            state.is_damage_confirmed
        });
        is_confirmed || (assessment.has_too_many_failures() && self.list_gaps_above(version).is_empty())
    }

    /// Records that the extent with `version` lacked fragments before its range was pulled and its file was looked up.
    pub fn confirm_damage(&mut self, version: Version) {
        self.coded.extents.entry(version).or_default().is_damage_confirmed = true;
    }
}
