//! What the servers report about their queues. A client waits for a busy server instead of avoiding it.

use epochfs_transport::{Channel, QueueReport};
use epochfs_types::{PARITY_COUNT, ServerId};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Instant;

use crate::StorageClient;
use crate::load::{CHANNEL_COUNT, ChannelKind};
use crate::routing::Routing;

fn is_handshaking(channel: &Channel) -> bool {
    !channel.get_timeout_extension().is_zero()
}

impl Routing {
    /// Returns the direct channel of `channel_index`, if the map has the server.
    pub fn find_channel(&self, server_id: ServerId, channel_index: u8) -> Option<Channel> {
        Some(self.endpoint.get_channel(&self.get_map().servers.get(&server_id)?.address, channel_index))
    }

    /// Returns the first valid report on one of `channels`.
    pub fn find_queue_report(
        &self,
        server_id: ServerId,
        channels: impl IntoIterator<Item = u8>,
    ) -> Option<QueueReport> {
        channels.into_iter().find_map(|channel_index| self.find_channel(server_id, channel_index)?.find_queue_report())
    }

    /// Returns whether the connection of `channel_index` works, or is in its server's queue of handshakes.
    pub fn is_channel_queued(&self, server_id: ServerId, channel_index: u8) -> bool {
        self.find_channel(server_id, channel_index)
            .is_some_and(|channel| channel.find_queue_deadline().is_some() || is_handshaking(&channel))
    }

    /// See [`Channel::get_progress_time`].
    pub fn get_progress_time(&self, server_id: ServerId, channel_index: u8) -> Option<Instant> {
        self.find_channel(server_id, channel_index)?.get_progress_time()
    }

    /// Returns whether the server has recently reported that payloads wait for its link.
    pub fn is_saturated(&self, server_id: ServerId) -> bool {
        self.iter_channels(server_id).any(|channel| channel.is_peer_saturated())
    }

    /// Returns whether so many links are saturated that the link of a silent server probably is too.
    pub fn is_pool_saturated(&self) -> bool {
        self.get_map().servers.keys().filter(|server_id| self.is_saturated(**server_id)).nth(PARITY_COUNT).is_some()
    }

    fn iter_channels(&self, server_id: ServerId) -> impl Iterator<Item = Channel> {
        (0..CHANNEL_COUNT as u8).rev().filter_map(move |channel_index| self.find_channel(server_id, channel_index))
    }

    /// Returns a time until which a queue explains the silence of a server.
    pub fn find_queue_deadline(&self, server_id: ServerId) -> Option<Instant> {
        self.iter_channels(server_id).find_map(|channel| channel.find_queue_deadline())
    }

    /// Returns whether the server's machine has accepted a connection whose handshake is unfinished.
    pub fn has_handshake(&self, server_id: ServerId) -> bool {
        self.iter_channels(server_id).any(|channel| is_handshaking(&channel))
    }

    /// Returns whether so many servers have unfinished handshakes that they are busy, and not stopped.
    pub fn are_handshakes_slow(&self) -> bool {
        self.get_map().servers.keys().filter(|server_id| self.has_handshake(**server_id)).nth(PARITY_COUNT).is_some()
    }

    /// Returns whether a payload of this client is in a queue that advances.
    pub fn has_advancing_queue(&self) -> bool {
        let channels = [ChannelKind::Put, ChannelKind::Write].map(|kind| kind.get_channels().start);
        let is_advancing =
            |server_id| self.find_queue_report(server_id, channels).is_some_and(|report| report.is_advancing);
        self.get_map().servers.keys().copied().any(is_advancing)
    }
}

impl StorageClient {
    /// Waits, in call order, until a payload of `byte_count` bytes fits in the window of `kind` and in the server's grant.
    pub(crate) async fn acquire_window(
        &self,
        (server_id, kind): (ServerId, ChannelKind),
        byte_count: u64,
    ) -> Option<OwnedSemaphorePermit> {
        let find_grant_bytes =
            || self.shared.routing.find_queue_report(server_id, [kind.get_channels().start])?.grant_bytes;
        self.get_load(server_id).get_window(kind).acquire_permit(byte_count, find_grant_bytes).await
    }
}
