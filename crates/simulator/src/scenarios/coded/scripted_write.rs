//! A coded write whose requests a scenario sends one by one, as a client would that can pause between any two.

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use bytes::Bytes;
use epochfs_codec::{EncodedFragment, encode_payload};
use epochfs_protocol::coding::{PutFragment, RequestInventory};
use epochfs_protocol::storage::{Fence, Refusal, Write, WriteContent, WriteStage};
use epochfs_protocol::{Method, Role};
use epochfs_transport::Payload;
use epochfs_types::{
    Descriptor, Epoch, Generation, GroupIndex, MIN_WIDTH, PayloadRanges, Receipt, RequestId, ServerId, SessionId,
};
use tokio::time::sleep;

use super::{POLL_INTERVAL, STRIPE_BYTES, check_range, generate_data, list_members, save_range, wait_until};
use crate::cluster::{ATTEMPT_TIMEOUT, Cluster, create_endpoint};
use crate::faults::Injector;
use crate::node::{Node, NodeKind};
use crate::stored_data::ByteAddress;
use crate::workloads::markers::{MARKER_PATH, Marker};

/// No client has this session.
const SESSION_ID: SessionId = SessionId(1 << 61);
/// The length of the extents of [`ScriptedWrite::create`]. They lie in one block, which is read atomically.
pub const DEFAULT_LENGTH: usize = 40_000;

/// A write to a stripe of the markers' file that no other write uses.
pub struct ScriptedWrite {
    cluster: Arc<Cluster>,
    /// The start of `data`.
    marker: Marker,
    fragments: Vec<EncodedFragment>,
    /// Until a fragment is put, its receipt is the one that the holder would return now.
    pub descriptor: Descriptor,
    /// By fragment index. They include members only if there are too few other servers.
    pub holders: Vec<Arc<Node>>,
    /// What a read must return.
    pub data: Vec<u8>,
}

/// Sends `request` to `node` as another server would.
pub async fn call_server<M: Method>(node: &Node, request: &M) -> M::Response {
    let channel = create_endpoint(Role::Server).get_channel(&node.machine.get_address(), 0);
    channel.call(request, 2 * ATTEMPT_TIMEOUT).await.expect("the server is running")
}

impl ScriptedWrite {
    /// Encodes [`DEFAULT_LENGTH`] bytes at the lowest width.
    pub async fn create(cluster: &Arc<Cluster>) -> Self {
        Self::create_with_geometry(cluster, 0, DEFAULT_LENGTH, MIN_WIDTH).await
    }

    /// Encodes `length` bytes for `stripe_offset` within a new stripe.
    pub async fn create_with_geometry(cluster: &Arc<Cluster>, stripe_offset: u64, length: usize, width: usize) -> Self {
        let id = cluster.take_tick();
        let offset = id * STRIPE_BYTES + stripe_offset;
        // Only a client can commit the file's size.
        let layout = save_range(cluster, MARKER_PATH, (id + 1) * STRIPE_BYTES - 1, &[1]).await;
        let (marker, mut data) = (Marker { id, layout, offset, is_long: true }, generate_data(cluster, length));
        data.iter_mut().zip(marker.to_bytes()).for_each(|(byte, marker_byte)| *byte = marker_byte);
        let (map, ranges) = (cluster.fetch_map().await, PayloadRanges::from_contiguous(offset, &data));
        let mut server_ids = Vec::from_iter(map.servers.keys().copied());
        let is_member = |server_id| map.groups[0].iter_holders().any(|(member_id, _)| member_id == server_id);
        server_ids.sort_by_cached_key(|server_id| (is_member(*server_id), cluster.world.draw_value(0..u64::MAX)));
        server_ids.truncate(width);
        let holders = server_ids.iter().map(|id| cluster.find_server(&map, *id).expect("no server was erased"));
        let create_receipt =
            |&server_id| Receipt { server_id, incarnation: map.servers[&server_id].incarnation, epoch: map.epoch };
        Self {
            cluster: cluster.clone(),
            marker,
            fragments: encode_payload(&ranges, &[Bytes::from(data.clone())], width),
            descriptor: Descriptor {
                group: GroupIndex(0),
                data_id: layout.data_id,
                session_id: SESSION_ID,
                request_id: RequestId(id),
                ranges,
                receipts: server_ids.iter().map(create_receipt).collect(),
                commit_time: UNIX_EPOCH,
            },
            holders: holders.collect(),
            data,
        }
    }

    /// Saves a new write. The checks of all reports then cover it.
    pub async fn create_saved(cluster: &Arc<Cluster>) -> Self {
        let mut write = Self::create(cluster).await;
        write.put_fragments().await;
        write.commit_descriptor().await.expect("no fault is active");
        cluster.markers.lock().push(write.marker);
        write
    }

    pub fn get_address(&self) -> ByteAddress {
        ByteAddress { group: self.descriptor.group, data_id: self.descriptor.data_id, offset: self.marker.offset }
    }

    pub async fn put_fragments(&mut self) {
        for index in 0..self.holders.len() {
            self.put_fragment(index).await;
        }
    }

    pub async fn put_fragment(&mut self, index: usize) {
        self.send_put(index, true).await.expect("the holder has space");
    }

    /// Renews the receipt of the fragment with `index`.
    pub async fn renew_receipt(&mut self, index: usize) -> Result<(), Refusal> {
        self.send_put(index, false).await
    }

    async fn create_fence(&self, server_id: ServerId) -> Fence {
        Fence { epoch: self.cluster.fetch_map().await.epoch, server_id, session_id: Some(SESSION_ID) }
    }

    async fn send_put(&mut self, index: usize, has_payload: bool) -> Result<(), Refusal> {
        loop {
            let epoch = self.cluster.fetch_map().await.epoch;
            match self.call_holder(index, has_payload, epoch).await {
                Err(Refusal::StaleEpoch { .. }) => {}
                result => return result.map(|receipt| self.descriptor.receipts[index] = receipt),
            }
        }
    }

    /// Sends a put for the fragment with `index`, and leaves the descriptor unchanged.
    pub async fn call_holder(&self, index: usize, has_payload: bool, epoch: Epoch) -> Result<Receipt, Refusal> {
        let fragment = has_payload.then(|| &self.fragments[index]);
        let channel = create_endpoint(Role::Client).get_channel(&self.holders[index].machine.get_address(), 0);
        let request = PutFragment {
            fence: Fence { epoch, server_id: self.descriptor.receipts[index].server_id, session_id: Some(SESSION_ID) },
            key: self.descriptor.get_fragment_key(index),
            checksums: fragment.map(|fragment| fragment.checksums.clone()).unwrap_or_default(),
        };
        let payload = fragment.map(|fragment| fragment.chunks.iter().cloned().collect()).unwrap_or_default();
        channel.start_call(&request, payload).receive_reply().await.expect("the holder runs").response
    }

    /// Sends the commit with the current map, until it is saved or its receipts are refused.
    pub async fn commit_descriptor(&self) -> Result<(), Refusal> {
        loop {
            let map = self.cluster.fetch_map().await;
            let server_id = map.groups[0].configuration.as_ref().expect("the cluster was clean").members[0].server_id;
            let request = Write {
                fence: self.create_fence(server_id).await,
                request_id: self.descriptor.request_id,
                lowest_unsaved_request_id: RequestId(0),
                layout: self.marker.layout,
                generation: Generation(0),
                shared_write_time: None,
                preserved_size: None,
                ignores_range_locks: false,
                append_token: None,
                deadline: None,
                offset: self.marker.offset,
                content: WriteContent::Coded(Arc::new(self.descriptor.clone())),
            };
            let channel = create_endpoint(Role::Client).get_channel(&map.servers[&server_id].address, 0);
            let mut call = channel.start_call(&request, Payload::default());
            while let Ok(reply) = call.receive_reply().await {
                match reply.response {
                    Ok(WriteStage::Saved) => return Ok(()),
                    Ok(_) => {}
                    Err(refusal @ (Refusal::Fenced | Refusal::StaleReceipt)) => return Err(refusal),
                    Err(_) => break,
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the number of fragments that their holders have.
    pub fn count_fragments(&self) -> usize {
        let fragments = self.descriptor.iter_fragments().zip(&self.holders);
        fragments.filter(|((key, _), holder)| holder.has_fragment(key)).count()
    }

    /// Returns the number of fragments on all servers, which includes rebuilt ones.
    pub fn count_all_fragments(&self) -> usize {
        let nodes = self.cluster.list_nodes(&[NodeKind::Storage]);
        let count_copies = |(key, _)| nodes.iter().filter(|node| node.has_fragment(&key)).count();
        self.descriptor.iter_fragments().map(count_copies).sum()
    }

    pub fn get_fragment_bytes(&self) -> u64 {
        self.fragments[0].chunks.iter().map(|chunk| chunk.len() as u64).sum()
    }

    /// Waits until all members have a copy, or a descriptor whose fragments are valid and on servers that are up.
    ///
    /// Returns that descriptor.
    pub async fn wait_for_repair(&self) -> Option<Arc<Descriptor>> {
        loop {
            let (map, members) = (self.cluster.fetch_map().await, list_members(&self.cluster).await);
            let [first, second, third] = members.map(|member| member.find_newest_extent(self.get_address()));
            let is_valid = |(key, receipt): (_, Receipt)| {
                self.cluster.find_server(&map, receipt.server_id).is_some_and(|node| {
                    node.has_valid_fragment(&key) && map.servers[&receipt.server_id].down_since.is_none()
                })
            };
            match Some(first).filter(|first| *first == second && *first == third).flatten() {
                Some((_, None)) => return None,
                Some((_, Some(descriptor))) if descriptor.iter_fragments().all(is_valid) => return Some(descriptor),
                _ => sleep(POLL_INTERVAL).await,
            }
        }
    }

    /// Makes the holder of the fragment with `index` send an inventory.
    pub async fn request_inventory(&self, index: usize) {
        let Receipt { server_id, epoch, .. } = self.descriptor.receipts[index];
        let request = RequestInventory { server_id, epoch, groups: vec![self.descriptor.group] };
        call_server(&self.holders[index], &request).await.expect("the holder has had this epoch");
    }

    pub async fn request_inventories(&self) {
        futures::future::join_all((0..self.holders.len()).map(|index| self.request_inventory(index))).await;
    }

    /// Requests inventories, and waits until they have released every fragment.
    pub async fn wait_for_release(&self) {
        self.request_inventories().await;
        wait_until(|| self.count_fragments() == 0).await;
    }

    /// Changes a stored bit of the fragment with `index`.
    pub fn corrupt_fragment(&self, injector: &Injector, index: usize) {
        injector.corrupt_bytes(&self.holders[index], &self.fragments[index].chunks.concat()[100..132]);
    }

    /// Replaces `data[start_index..end_index]` through a client.
    pub async fn overwrite_bytes(&mut self, start_index: usize, end_index: usize) {
        let data = generate_data(&self.cluster, end_index - start_index);
        save_range(&self.cluster, MARKER_PATH, self.marker.offset + start_index as u64, &data).await;
        self.data[start_index..end_index].copy_from_slice(&data);
    }

    /// Requires that a client reads `data`.
    pub async fn check_contents(&self) {
        check_range(&self.cluster, MARKER_PATH, self.marker.offset, &self.data).await;
    }
}
