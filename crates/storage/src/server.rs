//! Connects the parts of a storage server, and routes each request to its part.
//!
//! A part owns its state, and refers only to parts that are created before it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use epochfs_protocol::Method;
use epochfs_protocol::allocation::{ListStoredRanges, WithholdSpace};
use epochfs_protocol::claims::{ListHighestClaims, OpenClaimTable, RequestClaim};
use epochfs_protocol::coding::{CheckFragments, PutFragment, ReadFragment};
use epochfs_protocol::storage::{
    FindNextExtent, FindStoredFiles, GetEndOffset, GetEndOffsets, LockRange, Read, Truncate, UnlockRange, Write,
};
use epochfs_runtime::get_read_executor;
use epochfs_transport::{Request, Responder, Router, ServiceClient};

use crate::Options;
use crate::claims::ClaimTables;
use crate::coded::conversion::Converter;
use crate::coded::inventory::InventorySender;
use crate::coded::listing::DescriptorLister;
use crate::coded::policies::PolicyFollower;
use crate::coded::release::handle_submit_inventory;
use crate::coded::tracker::Tracker;
use crate::coded::verification::FragmentVerifier;
use crate::heartbeat::HeartbeatSender;
use crate::holder::Holder;
use crate::maintenance::deletion::Deleter;
use crate::maintenance::repair::Repairer;
use crate::maintenance::scrub::Scrubber;
use crate::maintenance::unrepairable::UnrepairableReporter;
use crate::map::follower::MapUpdater;
use crate::migration::backfill::Backfill;
use crate::migration::coordinator::Coordinator;
use crate::migration::staging::Stager;
use crate::migration::transfer::Fetcher;
use crate::migration::transfer_source::TransferSource;
use crate::node::Node;
use crate::range_locks::RangeLocks;
use crate::read::budget::ReadBudget;
use crate::read::confirmation::Confirmer;
use crate::read::end_offset::EndOffsets;
use crate::read::extents::Reader;
use crate::relay::Relay;
use crate::space::admission::Space;
use crate::space::withheld::WithheldSpace;
use crate::write::append::Replicator;
use crate::write::primary::Writer;

/// The parts that answer requests or run a task.
pub struct Server {
    node: Arc<Node>,
    space: Arc<Space>,
    replicator: Arc<Replicator>,
    end_offsets: Arc<EndOffsets>,
    pub deleter: Arc<Deleter>,
    pub repairer: Arc<Repairer>,
    pub unrepairable_reporter: UnrepairableReporter,
    transfer_source: Arc<TransferSource>,
    range_locks: Arc<RangeLocks>,
    claim_tables: Arc<ClaimTables>,
    writer: Arc<Writer>,
    confirmer: Arc<Confirmer>,
    reader: Arc<Reader>,
    holder: Arc<Holder>,
    relay: Arc<Relay>,
    stager: Arc<Stager>,
    coordinator: Arc<Coordinator>,
    pub backfill: Arc<Backfill>,
    lister: Arc<DescriptorLister>,
    fragment_verifier: Arc<FragmentVerifier>,
    pub inventories: Arc<InventorySender>,
    pub tracker: Tracker,
    pub scrubber: Arc<Scrubber>,
    pub map_updater: Arc<MapUpdater>,
    pub heartbeats: Arc<HeartbeatSender>,
    pub read_budget: Arc<ReadBudget>,
}

impl Server {
    /// `sync_latency` is the time of a sync without a queue.
    pub fn new(node: Arc<Node>, options: &Options, sync_latency: Duration, withheld_bytes: Option<u64>) -> Self {
        let budget_bytes = options.get_budget_bytes();
        let read_budget = ReadBudget::new(budget_bytes);
        let metadata_service = ServiceClient::new(node.endpoint.clone(), options.metadata_addresses.clone());
        let space = Space::new(&node, WithheldSpace::new(withheld_bytes, metadata_service.clone()));
        let replicator = Replicator::new(&node, &space, sync_latency);
        let end_offsets = EndOffsets::new(&node, &replicator);
        let policies = PolicyFollower::new(&node, metadata_service.clone());
        let deleter = Deleter::new(&node, &end_offsets, metadata_service);
        let fetcher = Fetcher::new(&node, &deleter, budget_bytes);
        let repairer = Repairer::new(&node, &deleter, &fetcher);
        let unrepairable_reporter = UnrepairableReporter::new(&node, &fetcher, &repairer);
        let transfer_source = TransferSource::new(&node, &repairer, budget_bytes / 2);
        let confirmer = Confirmer::new(&node);
        let range_locks = RangeLocks::new(&node);
        let claim_tables = ClaimTables::new(&node, budget_bytes);
        let reader = Reader::new(&node, &fetcher, &repairer, &confirmer, &range_locks, read_budget.clone());
        let inventories = InventorySender::new(&node, &space, &deleter, options.coding_intervals);
        let holder = Holder::new(&node, &space, &inventories, read_budget.clone(), sync_latency);
        let writer = Writer::new(
            &node,
            &space,
            &replicator,
            &end_offsets,
            (&fetcher, &range_locks),
            &holder.put_window,
            budget_bytes,
        );
        let relay = Relay::new(&node, budget_bytes / 2);
        let stager = Stager::new(&node, &deleter, &fetcher, &repairer);
        let coordinator = Coordinator::new(&node, &repairer, &stager);
        let backfill = Backfill::new(&node, &space, &fetcher, &repairer);
        let lister = DescriptorLister::new(&node, &fetcher);
        let fragment_verifier = FragmentVerifier::new(&node, &lister, &transfer_source);
        let converter = Converter::new(
            &space,
            &replicator,
            &deleter,
            &fetcher,
            &transfer_source,
            (&holder, &policies),
            budget_bytes / 2,
        );
        let tracker = Tracker::new(&node, &deleter, &fetcher, &converter, &inventories);
        let scrubber = Scrubber::new(&node, &deleter, &repairer);
        let map_updater = MapUpdater::new(&node, &replicator, &end_offsets, &coordinator, &backfill, &space);
        let heartbeats = HeartbeatSender::new(&node, &space);
        Self {
            node,
            space,
            replicator,
            end_offsets,
            deleter,
            repairer,
            unrepairable_reporter,
            transfer_source,
            range_locks,
            claim_tables,
            writer,
            confirmer,
            reader,
            holder,
            relay,
            stager,
            coordinator,
            backfill,
            lister,
            fragment_verifier,
            inventories,
            tracker,
            scrubber,
            map_updater,
            heartbeats,
            read_budget,
        }
    }

    pub fn create_router(&self) -> Router {
        let mut routes = Routes::default();
        routes.add_handler(&self.writer, Writer::handle_write);
        routes.add_handler(&self.reader, Reader::handle_read);
        routes.add_handler(&self.holder, Holder::handle_put_fragment);
        routes.add_handler(&self.holder, Holder::handle_read_fragment);
        routes.add_handler(&self.replicator, Replicator::handle_append);
        routes.add_handler(&self.transfer_source, TransferSource::handle_fetch_extents);
        routes.add_handler(&self.relay, Relay::handle_relayed::<Write>);
        routes.add_handler(&self.relay, Relay::handle_relayed::<Read>);
        routes.add_handler(&self.relay, Relay::handle_relayed::<Truncate>);
        routes.add_handler(&self.relay, Relay::handle_relayed::<WithholdSpace>);
        routes.add_handler(&self.relay, Relay::handle_relayed::<ListStoredRanges>);
        routes.add_handler(&self.relay, Relay::handle_relayed::<GetEndOffset>);
        routes.add_handler(&self.relay, Relay::handle_relayed::<GetEndOffsets>);
        routes.add_handler(&self.relay, Relay::handle_relayed::<FindStoredFiles>);
        routes.add_handler(&self.relay, Relay::handle_relayed::<FindNextExtent>);
        routes.add_handler(&self.relay, Relay::handle_relayed::<PutFragment>);
        routes.add_handler(&self.relay, Relay::handle_relayed::<ReadFragment>);
        routes.add_handler(&self.relay, Relay::handle_relayed::<CheckFragments>);
        routes.add_handler(&self.relay, Relay::handle_relayed::<LockRange>);
        routes.add_handler(&self.relay, Relay::handle_relayed::<UnlockRange>);
        routes.add_handler(&self.relay, Relay::handle_relayed::<OpenClaimTable>);
        routes.add_handler(&self.relay, Relay::handle_relayed::<RequestClaim>);
        routes.add_handler(&self.relay, Relay::handle_relayed::<ListHighestClaims>);
        routes.add_method(&self.claim_tables, ClaimTables::handle_list_highest_claims);
        routes.add_method(&self.claim_tables, ClaimTables::handle_open_table);
        routes.add_method(&self.claim_tables, ClaimTables::handle_request_claim);
        routes.add_method(&self.range_locks, RangeLocks::handle_lock_range);
        routes.add_method(&self.range_locks, RangeLocks::handle_unlock_range);
        routes.add_handler(&self.holder, Holder::handle_store_fragment);
        routes.add_method(&self.holder, Holder::handle_admit_fragment);
        routes.add_method(&self.holder, Holder::handle_check_fragments);
        routes.add_handler(&self.transfer_source, TransferSource::handle_fetch_fragment);
        routes.add_method(&self.lister, DescriptorLister::handle_list_descriptors);
        routes.add_method(&self.fragment_verifier, FragmentVerifier::handle_verify_fragments);
        routes.add_method(&self.inventories, InventorySender::handle_request_inventory);
        routes.add_method(&self.node, handle_submit_inventory);
        routes.add_method(&self.relay, Relay::handle_probe_server);
        routes.add_method(&self.node, Node::handle_get_routing);
        routes.add_method(&self.writer, Writer::handle_truncate);
        routes.add_method(&self.end_offsets, EndOffsets::handle_get_end_offset);
        routes.add_method(&self.end_offsets, EndOffsets::handle_get_end_offsets);
        routes.add_method(&self.node, Node::handle_find_stored_files);
        routes.add_method(&self.node, Node::handle_find_next_extent);
        routes.add_method(&self.node, Node::handle_list_stored_ranges);
        routes.add_method(&self.scrubber, Scrubber::handle_verify_groups);
        routes.add_method(&self.node, Node::handle_survey_groups);
        routes.add_method(&self.node, Node::handle_survey_extents);
        routes.add_method(&self.node, Node::handle_list_abandoned_files);
        routes.add_method(&self.replicator, Replicator::handle_advance_durable);
        routes.add_method(&self.confirmer, Confirmer::handle_confirm_configurations);
        routes.add_method(&self.coordinator, Coordinator::handle_get_log_ends);
        routes.add_method(&self.stager, Stager::handle_stage_tails);
        routes.add_method(&self.transfer_source, TransferSource::handle_list_extents);
        routes.add_method(&self.space, Space::handle_hold_space);
        routes.add_method(&self.space, Space::handle_withhold_space);
        routes.add_method(&self.space, Space::handle_release_space);
        routes.add_method(&self.space, Space::handle_has_descriptor);
        routes.add_method(&self.node, Node::handle_admit_conversion);
        routes.add_method(&self.node, Node::handle_ping);
        routes.add_method(&self.node, Node::handle_list_disks);
        routes.add_method(&self.node, Node::handle_change_disk);
        routes.add_method(&self.map_updater, MapUpdater::handle_get_map_delta);
        routes.add_method(&self.map_updater, MapUpdater::handle_get_namespace_record);
        self.relay.add_peer_handlers(&mut routes.router);
        routes.router.enable_queue_reports::<Write>();
        routes.router.enable_queue_reports::<PutFragment>();
        routes.router.enable_queue_reports::<Read>();
        routes.router.enable_queue_reports::<ReadFragment>();
        routes.router.enable_cancellation::<Read>();
        routes.router.enable_cancellation::<ReadFragment>();
        routes.use_read_threads::<Read>();
        routes.use_read_threads::<RequestClaim>();
        routes.use_read_threads::<ReadFragment>();
        routes.router
    }
}

/// Binds the methods of parts to a router.
#[derive(Default)]
struct Routes {
    router: Router,
}

impl Routes {
    /// Moves the connections that call `M` to the read threads, in turn.
    fn use_read_threads<M: Method>(&mut self) {
        let connection_count = AtomicUsize::new(0);
        self.router
            .set_executor::<M>(move |_| Some(get_read_executor(connection_count.fetch_add(1, Ordering::Relaxed))));
    }

    fn add_handler<P: Send + Sync + 'static, M: Method, F>(
        &mut self,
        part: &Arc<P>,
        handler: fn(Arc<P>, Request<M>, Responder<M>) -> F,
    ) where
        F: Future<Output = ()> + Send + 'static,
    {
        let part = part.clone();
        self.router.add_handler(move |request, responder| handler(part.clone(), request, responder));
    }

    fn add_method<P: Send + Sync + 'static, M: Method, F>(&mut self, part: &Arc<P>, handler: fn(Arc<P>, M) -> F)
    where
        F: Future<Output = M::Response> + Send + 'static,
    {
        let part = part.clone();
        self.router.add_method(move |request| handler(part.clone(), request));
    }
}
