//! The methods of the previous release keep their IDs, roles and encodings.

use epochfs_protocol::Method;
use epochfs_schema::{Schema, add_methods};
use epochfs_types::FeatureVersion;

#[test]
fn methods_of_version_4_are_unchanged() {
    let mut schema = Schema::new(FeatureVersion::V4);
    {
        use epochfs_protocol::admin::*;
        add_methods! {
            schema:
            GetStatus, GetHistory, GetMap, ChangeServers, CheckStop, SetMaintenance, SetMigration,
            ListDamagedGroups, ReadMapBackup, RestoreMap, DiscardLostData, ListCorruptData, RaiseMapVersion,
            CreateCluster, ContinueWithoutServers,
        }
    }
    {
        use epochfs_protocol::allocation::*;
        add_methods! {
            schema:
            WithholdSpace, ListStoredRanges, FindAllocations,
        }
    }
    {
        use epochfs_protocol::claims::*;
        add_methods! {
            schema:
            OpenClaimTable, RequestClaim, GetGrantors, RecallClaims, CheckOnlyWriters,
        }
    }
    {
        use epochfs_protocol::coding::*;
        add_methods! {
            schema:
            PutFragment, ReadFragment, ListDescriptors, CheckFragments, VerifyFragments, SubmitInventory,
            RequestInventory, FetchFragment, HasDescriptor, AdmitConversion, AdmitFragment, StoreFragment,
            ReportCodedGroups, SetCoding, ListDamagedCodedGroups,
        }
    }
    {
        use epochfs_protocol::credentials::*;
        add_methods! {
            schema:
            WatchCredentials, RecordCredential, RevokeCredential,
        }
    }
    {
        use epochfs_protocol::disks::*;
        add_methods! {
            schema:
            ListDisks, ChangeDisk,
        }
    }
    {
        use epochfs_protocol::extent_survey::*;
        add_methods! {
            schema:
            SurveyExtents,
        }
    }
    {
        use epochfs_protocol::map::*;
        add_methods! {
            schema:
            RegisterServer, WatchMap, Heartbeat, ActivateProposals, ReportComplete, GetRevision, EndSessions,
            GetCapacity, ReportCorruptTail, ReportUnrepairableData, GetUnrepairableData, ReportRefusedGroups,
        }
    }
    {
        use epochfs_protocol::map_offer::*;
        add_methods! {
            schema:
            OfferMap,
        }
    }
    {
        use epochfs_protocol::metadata::*;
        add_methods! {
            schema:
            OpenSession, PollSession, CloseSession, ReportSize, ClaimRanges, CheckFollowers, Mutate, MutateBefore,
            MutateBatch, WithLeases<LookupBatch>, RecordAccesses, Lookup, ResolvePath, GetAttributes, ReadDirectory,
            ReadLink, GetExtendedAttribute, ListExtendedAttributes, GetStatistics, LookupPath, GetAcls,
            FindConflictingLock, WaitForLock, GetAppendStatus, WaitForUnlocks, ReportLinks, GetConnectivity,
            LookupPromptly, CheckLinks, ListClients, EvictClient, ListFiles, ReadBackup, RestoreBackup,
            ReleaseUnreferencedData, AdjustRestoredFiles, PrepareDataLoss, WriteRestoreReport, ReadRestoreReport,
            RestoreEmptyNamespace, CheckNamespace, RaiseMetadataVersion, AnnounceChanges, WatchFile,
            ConfirmInvalidation, AnnounceLateGrowth, WithLeases<Lookup>, WithLeases<LookupPromptly>,
            WithLeases<LookupPath>, WithLeases<GetAttributes>, WithLeases<ReadDirectory>, ConfirmRecalls,
            CheckTreeRemoval, RecallDetachedTrees, GetRemovalBacklog, GetPolicy, IsImmutable, GetRedundancies,
            GetCheckpoint, ScanCheckpoint, DescribeWriter, ReportWaits, ListCheckpoints, GetRoutingSources,
            GetPurgePolicy, CollectAccesses, ListUnusedFiles, ReadPurgeLog, GetQuota, ListQuotas,
        }
    }
    {
        use epochfs_protocol::namespace::*;
        add_methods! {
            schema:
            GetNamespaceRecord, RegisterNamespace, FenceNamespace, RecordNamespacePosition, AbandonNamespace,
            GetServerNamespaceRecord, RecordNamespaceQuorums, GetNamespaceQuorums,
        }
    }
    {
        use epochfs_protocol::peer::*;
        add_methods! {
            schema:
            Append, AdvanceDurable, ConfirmConfigurations, GetLogEnds, StageTails, ListExtents, FetchExtents, Ping,
            GetMapDelta, HoldSpace, ReleaseSpace,
        }
    }
    {
        use epochfs_protocol::raft::*;
        add_methods! {
            schema:
            ListMembers, ChangeMembers, GetMemberState, ContinueWithoutMembers, CreateService,
        }
    }
    {
        use epochfs_protocol::reclamation::*;
        add_methods! {
            schema:
            GetDeletions, FindDeletedData, AnnounceServer,
        }
    }
    {
        use epochfs_protocol::relay::*;
        add_methods! {
            schema:
            ProbeServer, Relayed<epochfs_protocol::storage::Read>,
        }
    }
    {
        use epochfs_protocol::service::*;
        add_methods! {
            schema:
            GetMemberAddresses, DispatchForwarded, ListForwardedCallers, OpenTunnel, ReadTunnel, WriteTunnel,
        }
    }
    {
        use epochfs_protocol::skipped_members::*;
        add_methods! {
            schema:
            ListAbandonedFiles, ReportSkippedCopies,
        }
    }
    {
        use epochfs_protocol::storage::*;
        add_methods! {
            schema:
            Write, Read, GetRouting, Truncate, GetEndOffset, VerifyGroups, LockRange, UnlockRange, FindStoredFiles,
            GetEndOffsets, SurveyGroups, FindNextExtent,
        }
    }
    add_methods! { schema: epochfs_protocol::peer_relay::PeerRelayed<epochfs_protocol::peer::Ping>, }
    schema.assert_compatible("fixtures/methods-4.schema");
}

#[test]
fn removal_of_an_awaited_server_is_decodable_in_version_3() {
    use epochfs_protocol::admin::{ChangeServers, ServerChange};
    let request =
        ChangeServers { changes: vec![("storage-0".to_owned(), ServerChange::RemoveAwaited)], is_dry_run: false };
    for (version, expected) in
        [(FeatureVersion::V3, ServerChange::RemoveLost), (FeatureVersion::V4, ServerChange::RemoveAwaited)]
    {
        let decoded: ChangeServers = epochfs_types::decode_stored(&version.encode_stored(&request)).unwrap();
        assert_eq!(decoded.changes[0].1, expected);
    }
}
