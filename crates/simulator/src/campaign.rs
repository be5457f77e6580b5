//! Runs many seeds on several threads, and adds up their outcomes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use epochfs_runtime::Safeguard;
use parking_lot::Mutex;

use crate::{Scenario, run_scenario};

/// Every safeguard that a simulation can disable.
pub const SAFEGUARDS: &[Safeguard] = &[
    Safeguard::EpochCheck,
    Safeguard::SessionFence,
    Safeguard::Seal,
    Safeguard::ReadConfirmation,
    Safeguard::LeaseEpoch,
    Safeguard::ThirdSync,
    Safeguard::ThirdLog,
    Safeguard::CopyEvidence,
    Safeguard::CopyDetection,
    Safeguard::SuspectedCopyRetention,
    Safeguard::LogSkipConsent,
    Safeguard::DivergedCopyRetention,
    Safeguard::RestoreFenceQuorum,
    Safeguard::ExposureUpdate,
    Safeguard::LogRetention,
    Safeguard::DirectoryWatermark,
    Safeguard::SectorPadding,
    Safeguard::QueueReport,
    Safeguard::LinkScheduling,
    Safeguard::PipelinedHeartbeats,
    Safeguard::ActivationBackoff,
    Safeguard::LoadReport,
    Safeguard::FurtherPings,
    Safeguard::SlowHolderRelief,
    Safeguard::YieldLimit,
    Safeguard::PriorityGate,
    Safeguard::HeaderCopy,
    Safeguard::Deduplication,
    Safeguard::ReleaseRule,
    Safeguard::IdleGroupCopies,
    Safeguard::SharedDomainReport,
    Safeguard::DamagedGroupList,
    Safeguard::StopAvailability,
    Safeguard::StopAfterRecovery,
    Safeguard::MaintenanceAbort,
    Safeguard::IndexMirror,
    Safeguard::PayloadRelocation,
    Safeguard::LastCopyCheck,
    Safeguard::UnrepairableReport,
    Safeguard::ExistingCopyForecast,
    Safeguard::TruncateGeneration,
    Safeguard::WriteFence,
    Safeguard::HeldReadExclusion,
    Safeguard::TruncationDuringRecall,
    Safeguard::DropBeforeChange,
    Safeguard::UnchangedKernelSize,
    Safeguard::ReplyStamp,
    Safeguard::RaiseBeforeGrowth,
    Safeguard::SizeFence,
    Safeguard::NullRead,
    Safeguard::WatchRecall,
    Safeguard::PageComparison,
    Safeguard::RangeRevocation,
    Safeguard::ClaimRecall,
    Safeguard::ClaimTicket,
    Safeguard::ClaimTableIdentity,
    Safeguard::GrantorReplacement,
    Safeguard::LeaseRecall,
    Safeguard::LeaseGuardWait,
    Safeguard::SaveAnnouncement,
    Safeguard::AnnouncedSizeCheck,
    Safeguard::FormerClaimQuery,
    Safeguard::LowerClaimQuery,
    Safeguard::GrantorProbe,
    Safeguard::DirectoryRecall,
    Safeguard::DetachedTreeRecall,
    Safeguard::DetachedTreeCheck,
    Safeguard::SweepPermissionCheck,
    Safeguard::CheckCancellation,
    Safeguard::LostWriteRecord,
    Safeguard::CheckpointSeal,
    Safeguard::DeferredOpenUse,
    Safeguard::ElapsedTimeAge,
    Safeguard::HeldQuotaCredit,
    Safeguard::TreeReservation,
    Safeguard::DirectoryLeaseExpiry,
    Safeguard::LeaderGracePeriod,
    Safeguard::MutationPin,
    Safeguard::CacheSuspension,
    Safeguard::OutdatedGrantCheck,
    Safeguard::SharedQueryStart,
    Safeguard::FileRetention,
    Safeguard::DeferredOpenRecall,
    Safeguard::UnreadDirectoryWait,
    Safeguard::PredecessorCheck,
    Safeguard::StripeEndSave,
    Safeguard::AppendToken,
    Safeguard::ResizeLock,
    Safeguard::WriteDeadline,
    Safeguard::DroppedTruncationLease,
    Safeguard::MemberWait,
    Safeguard::MemberIncarnation,
    Safeguard::HolderCheck,
    Safeguard::ReceiptEpoch,
    Safeguard::CommitFence,
    Safeguard::PrimaryReadiness,
    Safeguard::DurableLiveness,
    Safeguard::LostDescriptor,
    Safeguard::InventoryEpoch,
    Safeguard::InventoryMark,
    Safeguard::CorruptFragmentListing,
    Safeguard::ConversionPull,
    Safeguard::ConversionSelection,
    Safeguard::RebuildPin,
    Safeguard::SpareCheck,
    Safeguard::DrainConversion,
    Safeguard::CodedPolicy,
    Safeguard::PolicyConfirmation,
    Safeguard::RestartedHolder,
    Safeguard::ConfirmedHolder,
    Safeguard::ReportEpoch,
    Safeguard::ConversionBeforeNoSpace,
    Safeguard::FallbackRequestId,
    Safeguard::SingleEncoding,
    Safeguard::HolderRefusalFallback,
    Safeguard::WholeReadRetry,
    Safeguard::ConfirmedReadRetry,
    Safeguard::DescriptorCacheScope,
    Safeguard::CachedVersion,
    Safeguard::CompleteHoleSearch,
    Safeguard::HolderRetirement,
    Safeguard::DrainReportEpoch,
    Safeguard::DegradedExtentReport,
    Safeguard::HealthReportEpoch,
    Safeguard::CorruptFragmentReport,
    Safeguard::StopDomainLimit,
    Safeguard::DamagedExtentReport,
    Safeguard::LastFragmentCheck,
    Safeguard::RestoreReportEpoch,
    Safeguard::RestoreFragmentCheck,
    Safeguard::FragmentVerification,
    Safeguard::FragmentSpace,
    Safeguard::BlockedConversionReport,
    Safeguard::SharedSpaceDeadline,
    Safeguard::BackfillReservation,
    Safeguard::UnlistedGroupEstimate,
    Safeguard::AllocationCheck,
    Safeguard::WithheldSpace,
    Safeguard::ReservationRelease,
    Safeguard::ExactReservationRelease,
    Safeguard::HolderReplacement,
    Safeguard::UnreachableHolderMove,
    Safeguard::BackfillBeforeConversion,
    Safeguard::RepairReserve,
    Safeguard::ReserveLoan,
    Safeguard::GarbageBeforeNoSpace,
    Safeguard::ConversionRoom,
    Safeguard::DrainReservation,
    Safeguard::RebuildWithoutCopies,
    Safeguard::CopyReservationCheck,
    Safeguard::MoveWaitsForSpare,
    Safeguard::RebuildBeforeConversion,
    Safeguard::RefusedGroupReturn,
];

/// A range of seeds of one scenario.
pub struct Campaign {
    /// The scenario.
    pub scenario: &'static Scenario,
    /// The seeds.
    pub seeds: Range<u64>,
    /// The rule that the simulations run without.
    pub disabled_safeguard: Option<Safeguard>,
    /// The number of failures after which no further seed starts.
    pub max_failure_count: usize,
    /// The number of simulations that run concurrently.
    pub thread_count: usize,
}

/// How often a rare path was reached.
#[derive(Clone, Copy, Debug, Default)]
pub struct PathCounts {
    /// The number of seeds that reached it.
    pub seed_count: u64,
    /// The sum over all seeds.
    pub total_count: u64,
}

/// The sum of the outcomes of a [`Campaign`].
#[derive(Debug, Default)]
pub struct Summary {
    /// The number of seeds that ran.
    pub seed_count: u64,
    /// Their virtual time.
    pub duration: Duration,
    /// For each seed that failed, the failure and the command that reproduces it.
    pub failures: BTreeMap<u64, String>,
    /// The rare paths that were reached.
    pub coverage: BTreeMap<&'static str, PathCounts>,
}

impl Campaign {
    /// Runs the seeds, and calls `report_failure` with each failure when it occurs.
    pub fn run(&self, report_failure: impl Fn(&str) + Sync) -> Summary {
        let (seeds, summary) = (Mutex::new(self.seeds.clone()), Mutex::new(Summary::default()));
        let take_seed = || seeds.lock().next().filter(|_| summary.lock().failures.len() < self.max_failure_count);
        std::thread::scope(|scope| {
            for _ in 0..self.thread_count {
                scope.spawn(|| {
                    while let Some(seed) = take_seed() {
                        self.run_seed(seed, &summary, &report_failure);
                    }
                });
            }
        });
        summary.into_inner()
    }

    fn run_seed(&self, seed: u64, summary: &Mutex<Summary>, report_failure: impl Fn(&str)) {
        let outcome = run_scenario(self.scenario, seed, self.disabled_safeguard);
        let mut summary = summary.lock();
        summary.seed_count += 1;
        summary.duration += outcome.duration;
        for (name, count) in outcome.coverage {
            let counts = summary.coverage.entry(name).or_default();
            *counts = PathCounts { seed_count: counts.seed_count + 1, total_count: counts.total_count + count };
        }
        if let Some(failure) = outcome.failure {
            let option =
                self.disabled_safeguard.map(|safeguard| format!(" --disable {safeguard:?}")).unwrap_or_default();
            let command =
                format!("scripts/simulate --scenario {} --first-seed {seed} --count 1{option}", self.scenario.name);
            let message = format!("seed {seed} failed: {failure}\n  reproduce: {command} --log info");
            report_failure(&message);
            summary.failures.insert(seed, message);
        }
    }
}
