//! Stores the missing or misplaced fragments of a coded extent on spares, and appends a descriptor that names them.

use std::collections::BTreeMap;

use epochfs_codec::{EncodedFragment, Geometry, encode_payload};
use epochfs_data_client::{FragmentSource, concatenate_chunks};
use epochfs_map::rank_spares;
use epochfs_protocol::coding::{AdmitFragment, StoreFragment};
use epochfs_protocol::peer::{FetchPurpose, PeerRefusal};
use epochfs_replication::{Assessment, Assignment, FragmentHealth, RebuildRecord, list_retained_holders};
use epochfs_runtime::record_coverage;
use epochfs_types::{Receipt, ServerId, compute_checksums};
use futures::future::{join_all, try_join_all};

use super::conversion::{Converter, Job};
use super::get_conditions;
use super::reconstruction::{HolderSource, Interruption};
use crate::migration::pacer::Activity;
use crate::node::{CALL_TIMEOUT, DISK_CALL_TIMEOUT};
use crate::space::admission::Reservation;
use crate::write::append::Replication;
use crate::write::record_content::RecordContent;

/// A server for each fragment to rebuild, by index.
type Spares = BTreeMap<usize, ServerId>;

fn get_fragment_bytes(job: &Job) -> u64 {
    Geometry::from_descriptor(&job.descriptor).expect("a stored descriptor is well formed").get_fragment_bytes() as u64
}

/// Returns the fragments with `indexes`, which have `length`. Only those that cannot be copied are decoded.
async fn fetch_fragments(
    source: &HolderSource<'_>,
    indexes: Vec<usize>,
    length: u64,
) -> Result<BTreeMap<usize, EncodedFragment>, Interruption> {
    let copy_fragment = async |index: usize| {
        let is_usable = source.health[index] == FragmentHealth::Usable;
        let (data, checksums) = is_usable.then(|| source.read_part(index, 0..length as usize))?.await.ok()?;
        let is_valid = data.len() as u64 == length && compute_checksums(0, &data) == checksums;
        is_valid.then(|| (index, EncodedFragment { chunks: vec![data], checksums }))
    };
    if let Some(fragments) = join_all(indexes.into_iter().map(copy_fragment)).await.into_iter().collect() {
        record_coverage("rebuild: fragment copied");
        return Ok(fragments);
    }
    // The descriptor has checksums only of the payload, so even a parity fragment is computed from that.
    let descriptor = source.descriptor;
    let chunks = source.fetch_chunks(&descriptor.list_ranges()).await?.concat();
    Ok(encode_payload(&descriptor.ranges, &chunks, descriptor.receipts.len()).into_iter().enumerate().collect())
}

impl Converter {
    /// Returns spares with space for the fragments with `indexes`, or `None` if the extent must be converted.
    pub(super) async fn select_spares(&self, job: &Job, indexes: &[usize]) -> Option<Spares> {
        let servers = self.node.follower.get_view().servers.clone();
        let attempt_index = self.node.groups.lock(job.group).get_failure_count(job.version);
        let (mut holder_ids, mut spares) = (list_retained_holders(&job.descriptor, indexes), Spares::new());
        for &index in indexes {
            let fragment = (job.descriptor.get_fragment_key(index), job.descriptor.receipts[index].server_id);
            for spare_id in rank_spares(&servers, &holder_ids, fragment, attempt_index) {
                if self.request_admission(job, spare_id, FetchPurpose::Foreground).await.is_ok() {
                    holder_ids[index] = Some(spare_id);
                    break;
                }
                record_coverage("rebuild: spare refused");
            }
            spares.insert(index, holder_ids[index]?);
        }
        (!spares.is_empty()).then_some(spares)
    }

    pub(super) async fn rebuild_fragments(
        &self,
        job: &Job,
        planned: &Assessment,
        spares: Spares,
    ) -> Result<(), Interruption> {
        let written_bytes = spares.len() as u64 * get_fragment_bytes(job);
        let (purpose, _) = self.wait_for_start(job, written_bytes).await?;
        self.confirm_plan(job, planned).await?;
        self.pull_newer_extents(job).await?;
        let receipts = tokio::select! {
            biased;
            result = self.copy_to_spares(job, spares, purpose) => result?,
            () = self.wait_for_outdated_fetch(job, purpose) => return Err(Interruption::Cancelled),
        };
        let reservations = match self.space.get_coded_space().has_unreserved_members() {
            true => [None, None],
            false => self.reserve_member_space(job, job.descriptor.ranges.get_payload_bytes() as u64).await?,
        };
        let replication = self.order_descriptor(job, &receipts, reservations)?;
        self.replicator.finish_replication(replication, || ()).await.map_err(|_| Interruption::Cancelled)?;
        self.node.pacer.record_fetched_bytes(Activity::Conversion, written_bytes);
        self.node.metrics.rebuilt_bytes.inc_by(written_bytes);
        record_coverage("rebuild: finished");
        Ok(())
    }

    /// Returns the receipts of `spares` by index.
    async fn copy_to_spares(
        &self,
        job: &Job,
        spares: Spares,
        purpose: FetchPurpose,
    ) -> Result<BTreeMap<usize, Receipt>, Interruption> {
        let (version, descriptor, health) = (job.version, &*job.descriptor, &self.assess_job(job)?.fragments);
        let (node, transfer_source) = (&*self.node, &*self.transfer_source);
        let source = HolderSource { node, transfer_source, version, descriptor, health, purpose };
        let fragments =
            &fetch_fragments(&source, Vec::from_iter(spares.keys().copied()), get_fragment_bytes(job)).await?;
        let locked = node.groups.lock_in_phase(job.group, job.phase).ok_or(Interruption::Cancelled);
        locked?.pin_fragments(version, spares.clone());
        let stores = spares.into_iter().map(|(index, spare_id)| async move {
            let receipt = self.store_fragment(job, (index, &fragments[&index]), spare_id, purpose).await;
            receipt.map(|receipt| (index, receipt)).map_err(|_| Interruption::Failed)
        });
        Ok(BTreeMap::from_iter(try_join_all(stores).await?))
    }

    /// The error is `None` if the spare does not reply.
    async fn request_admission(
        &self,
        job: &Job,
        server_id: ServerId,
        purpose: FetchPurpose,
    ) -> Result<(), Option<PeerRefusal>> {
        let request = AdmitFragment { server_id, bytes: get_fragment_bytes(job), purpose };
        let result = match self.node.peers.get_peer(server_id) {
            Some(peer) => peer.call_watched(&request, CALL_TIMEOUT).await.ok_or(None)?,
            None => self.holder.clone().handle_admit_fragment(request).await,
        };
        result.map_err(Some)
    }

    async fn store_fragment(
        &self,
        job: &Job,
        (index, fragment): (usize, &EncodedFragment),
        server_id: ServerId,
        purpose: FetchPurpose,
    ) -> Result<Receipt, Option<PeerRefusal>> {
        loop {
            match self.request_admission(job, server_id, purpose).await {
                Err(Some(PeerRefusal::Busy)) => {}
                result => break result?,
            }
        }
        let (epoch, key) = (self.node.follower.get_view().epoch, job.descriptor.get_fragment_key(index));
        let request = StoreFragment { server_id, epoch, key, checksums: fragment.checksums.clone() };
        let Some(peer) = self.node.peers.get_peer(server_id) else {
            return Ok(self.holder.store_rebuilt_fragment(request, concatenate_chunks(&fragment.chunks)).await?);
        };
        let call = peer.transfer.start_call(&request, fragment.chunks.iter().cloned().collect());
        let reply = peer.receive_watched(call, DISK_CALL_TIMEOUT).await.ok_or(None);
        let result = reply.and_then(|reply| Ok(reply.response?));
        result.inspect_err(|refusal| peer.log_refusal("store a rebuilt fragment", job.group, *refusal))
    }

    /// Checks the spares, selects the ranges and appends their record under one lock.
    fn order_descriptor(
        &self,
        job: &Job,
        receipts: &BTreeMap<usize, Receipt>,
        reservations: [Option<Reservation>; 2],
    ) -> Result<Replication, Interruption> {
        let mut locked = self.node.groups.lock_in_phase(job.group, job.phase).ok_or(Interruption::Cancelled)?;
        let view = self.node.follower.get_view().clone();
        let assignment = locked.assign_rebuild(&locked, job.version, receipts, &get_conditions(&self.node, &view));
        // The delay after a failure lets this server's map reach a spare's new incarnation.
        let RebuildRecord { record, descriptor, ranges } = assignment.ok_or(Interruption::Failed)?;
        let (new_version, content) = (record.extent.version, RecordContent::Rebuilt(descriptor, ranges));
        let result =
            self.replicator.start_replication(job.group, &mut locked, Assignment::New(record), content, reservations);
        let replication = result.ok().flatten().ok_or(Interruption::Failed)?;
        locked.copy_evidence(job.version, new_version);
        Ok(replication)
    }
}
