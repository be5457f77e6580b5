//! Sends openraft's requests through `epochfs_transport`.

use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use epochfs_protocol::Method;
use epochfs_protocol::peer::JUMBO_FRAME_PADDING;
use epochfs_runtime::get_random_u64;
use epochfs_transport::{Channel, Endpoint, Payload};
use futures::future::{BoxFuture, Either, select};
use futures::stream::{BoxStream, Stream};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::{RPCOption, stream_append_sequential};
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse, VoteRequest,
    VoteResponse,
};
use openraft::{RaftNetworkFactory, RaftNetworkV2};
use tokio::time::Instant;

use crate::peer::messages::{Addressed, InstallSnapshot, PeerResult, RequestVote, SendChunk};
use crate::peer::pacing::pace_commit_indexes;
use crate::state::snapshot::{Snapshot, StateView};
use crate::storage::database::run_storage_operation;
use crate::types::{MemberId, MemberInfo, TypeConfig, Vote};

/// Each channel is a connection, so that bulk data cannot delay a heartbeat.
pub(crate) const HEARTBEAT_CHANNEL: u8 = 0;
const LOG_CHANNEL: u8 = 1;
const SNAPSHOT_CHANNEL: u8 = 2;
pub(crate) const CONFIRMATION_CHANNEL: u8 = 3;

/// Time that a member gets to store a request's data, and to install a snapshot for each of its chunks.
const STORAGE_TIMEOUT: Duration = Duration::from_secs(5);

/// Time after which an append or a heartbeat is padded again. A member that cannot send large packets must not lead.
const PADDING_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Network {
    pub endpoint: Endpoint,
    pub own_address: String,
    /// Timeout of heartbeats and votes.
    pub control_timeout: Duration,
    pub heartbeat_interval: Duration,
}

impl Network {
    fn create_peer(&self, member_id: MemberId, member: &MemberInfo, channel_index: u8, timeout: Duration) -> Peer {
        let channel = self.endpoint.get_channel(&member.address, channel_index);
        Peer {
            member_id,
            own_address: self.own_address.clone(),
            channel,
            timeout,
            padding_time: None,
            repetition_interval: None,
        }
    }
}

impl RaftNetworkFactory<TypeConfig> for Network {
    type Network = Peer;

    async fn new_client(&mut self, member_id: MemberId, member: &MemberInfo) -> Peer {
        self.create_peer(member_id, member, LOG_CHANNEL, STORAGE_TIMEOUT)
    }

    async fn new_heartbeat_client(&mut self, member_id: MemberId, member: &MemberInfo) -> Peer {
        let peer = self.create_peer(member_id, member, HEARTBEAT_CHANNEL, self.control_timeout);
        Peer { repetition_interval: Some(self.heartbeat_interval), ..peer }
    }

    async fn new_snapshot_client(&mut self, member_id: MemberId, member: &MemberInfo) -> Peer {
        self.create_peer(member_id, member, SNAPSHOT_CHANNEL, STORAGE_TIMEOUT)
    }
}

pub(crate) struct Peer {
    member_id: MemberId,
    own_address: String,
    channel: Channel,
    timeout: Duration,
    /// The end of the last padded append that has succeeded.
    padding_time: Option<Instant>,
    /// Is set for heartbeats. See [`Self::repeat_while_congested`].
    repetition_interval: Option<Duration>,
}

impl Peer {
    async fn call<R, T>(&self, request: R, timeout: Duration) -> Result<T, Unreachable<TypeConfig>>
    where
        Addressed<R>: Method<Response = PeerResult<T>>,
    {
        self.call_with_padding(request, &[], timeout).await
    }

    async fn call_with_padding<R, T>(
        &self,
        request: R,
        padding: &'static [u8],
        timeout: Duration,
    ) -> Result<T, Unreachable<TypeConfig>>
    where
        Addressed<R>: Method<Response = PeerResult<T>>,
    {
        let (sender_address, padding) = (self.own_address.clone(), Bytes::from_static(padding));
        let message = Addressed { member_id: self.member_id, sender_address, request, padding };
        let response = tokio::select! {
            biased;
            response = self.channel.call_with_margin(&message, timeout) => response,
            never = self.repeat_while_congested(&message) => match never {},
        };
        response.map_err(|error| Unreachable::new(&error))?.map_err(|error| Unreachable::new(&error))
    }

    /// Sends copies of a heartbeat that waits in the network, because openraft sends the next only after its reply.
    /// The follower would start an election once the round trip exceeds its timeout.
    async fn repeat_while_congested(&self, message: &impl Method) -> Infallible {
        let Some(interval) = self.repetition_interval else { return std::future::pending().await };
        let mut _copy = None;
        loop {
            tokio::time::sleep(interval).await;
            let is_congested = self.channel.find_congestion_margin().is_some_and(|margin| !margin.is_zero());
            _copy = is_congested.then(|| self.channel.start_call(message, Payload::default()));
        }
    }

    async fn send_snapshot(
        &self,
        vote: Vote,
        mut view: StateView,
    ) -> Result<SnapshotResponse<TypeConfig>, Unreachable<TypeConfig>> {
        let transfer_id = get_random_u64();
        let mut chunk_count = 0;
        loop {
            let result = run_storage_operation(move || Ok((view.read_chunk()?, view))).await;
            let (Some(chunk), remaining_view) = result.map_err(|error| Unreachable::new(&error))? else { break };
            view = remaining_view;
            self.call(SendChunk { transfer_id, chunk_index: chunk_count, chunk }, self.timeout).await?;
            chunk_count += 1;
        }
        let timeout = self.timeout.saturating_mul(u32::try_from(chunk_count).unwrap_or(u32::MAX));
        self.call(InstallSnapshot { transfer_id, chunk_count, vote }, timeout).await
    }
}

type CallResult<T> = Result<T, RPCError<TypeConfig>>;

impl RaftNetworkV2<TypeConfig> for Peer {
    type SnapshotData = StateView;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<TypeConfig>,
        _: RPCOption,
    ) -> CallResult<AppendResult<TypeConfig>> {
        if self.padding_time.is_some_and(|time| time.elapsed() < PADDING_INTERVAL) {
            return Ok(self.call(request, self.timeout).await?.into());
        }
        let reply = self.call_with_padding(request, &JUMBO_FRAME_PADDING, self.timeout).await?;
        self.padding_time = Some(Instant::now());
        Ok(reply.into())
    }

    fn stream_append<'s, S: Stream<Item = AppendEntriesRequest<TypeConfig>> + Send + Unpin + 'static>(
        &'s mut self,
        requests: S,
        option: RPCOption,
    ) -> BoxFuture<'s, CallResult<BoxStream<'s, CallResult<AppendResult<TypeConfig>>>>> {
        stream_append_sequential(self, pace_commit_indexes(requests), option)
    }

    async fn vote(&mut self, request: VoteRequest<TypeConfig>, _: RPCOption) -> CallResult<VoteResponse<TypeConfig>> {
        Ok(self
            .call_with_padding(RequestVote { request, is_pre_vote: false }, &JUMBO_FRAME_PADDING, self.timeout)
            .await?)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<TypeConfig>,
        _: RPCOption,
    ) -> CallResult<VoteResponse<TypeConfig>> {
        Ok(self
            .call_with_padding(RequestVote { request, is_pre_vote: true }, &JUMBO_FRAME_PADDING, self.timeout)
            .await?)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<TypeConfig>,
        _: RPCOption,
    ) -> CallResult<TransferLeaderResponse<TypeConfig>> {
        Ok(self.call(request, self.timeout).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancellation: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<TypeConfig>, StreamingError<TypeConfig>> {
        match select(pin!(cancellation), pin!(self.send_snapshot(vote, snapshot.snapshot))).await {
            Either::Left((closed, _)) => Err(closed.into()),
            Either::Right((result, _)) => Ok(result?),
        }
    }
}
