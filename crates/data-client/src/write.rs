//! The writes of one session. Each write has a task that repeats its attempts until it is saved or has failed.

mod coded;
mod data;
mod deadlines;
mod holder_choice;
mod ordering;
mod put;
mod range_lock;
mod retry;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use epochfs_codec::choose_width;
use epochfs_map::{Layout, Route};
use epochfs_protocol::metadata::Timestamp;
use epochfs_protocol::storage::{AppendToken, Refusal, Write, WriteContent, WriteStage};
use epochfs_runtime::{Safeguard, is_safeguard_enabled, record_coverage, spawn};
use epochfs_transport::Payload;
use epochfs_types::{
    BLOCK_SIZE_BYTES, DataId, Descriptor, Epoch, FeatureVersion, Generation, GroupIndex, RequestId, SessionId,
};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{oneshot, watch};

use self::coded::{CodedWrite, CodingError};
pub use self::data::WriteData;
pub use self::deadlines::AttemptCheck;
use self::deadlines::{ServerClocks, Withdrawal};
use self::ordering::{Footprint, WriteOrder};
pub use self::range_lock::RangeLock;
use self::retry::{Retry, RetryState};
use crate::client::{Destination, create_backoff};
use crate::error::Failure;
use crate::load::ChannelKind;
use crate::routing::get_route;
use crate::{DataError, StorageClient};

/// A bulk write is coded from the usual length divided by this, but not below [`MIN_BULK_CODED_BYTES`].
const BULK_LENGTH_DIVISOR: u64 = 16;
const MIN_BULK_CODED_BYTES: u64 = 32 << 10;

/// The file that a write changes, and the lease under which it does.
#[derive(Clone, Copy, Debug)]
pub struct WriteTarget {
    /// The file's placement.
    pub layout: Layout,
    /// The generation that the metadata service issued.
    pub generation: Generation,
    /// With a lower `generation`, the write is not sent before [`WriteEvent::GenerationRequired`].
    pub minimum_generation: Generation,
    /// The timestamp of a shared write. If it is `None`, the caller must keep its exclusive lease or its claim until
    /// the write has finished. The write is then applied again if all members lose it.
    pub shared_write_time: Option<Timestamp>,
    /// A configuration from after this epoch gets the write only after [`WriteEvent::ConfirmationRequired`].
    pub confirmed_epoch: Option<Epoch>,
    /// Makes a shared write fail with [`DataError::Occupied`] as [`Write::preserved_size`] describes.
    pub preserved_size: Option<u64>,
    /// See [`Write::ignores_range_locks`].
    pub ignores_range_locks: bool,
    /// See [`Write::append_token`].
    pub append_token: Option<AppendToken>,
    /// Whether the write is one of many, so that its stored bytes matter more than its latency. It is then coded even
    /// if it is short, with fewer fragments.
    pub is_bulk: bool,
    /// Whether the file has the priority `high`.
    pub is_high_priority: bool,
}

/// The progress of a write.
#[derive(Debug)]
pub enum WriteEvent {
    /// The file was shrunk, and the write had no effect. Send the new generation to retry it in its original order, or
    /// drop the sender to fail it with [`DataError::StaleGeneration`].
    GenerationRequired(oneshot::Sender<Generation>),
    /// The group may have lost earlier writes. Signal the sender to continue, or drop it to fail the write with
    /// [`DataError::WriteLost`]. An earlier attempt may have taken effect, and none can do so any more.
    ConfirmationRequired(oneshot::Sender<()>),
    /// Every later read returns the write. This event occurs at most once, and always before a successful finish.
    Acknowledged(Generation),
    /// The write is saved, or has failed. This event is the last.
    Finished(Result<(), DataError>),
}

/// Applies each write of a session once, and overlapping ones in the order of their submission.
#[derive(Clone)]
pub struct Writer {
    shared: Arc<Shared>,
}

struct Shared {
    client: StorageClient,
    session_id: SessionId,
    group_count: u32,
    min_coded_bytes: u64,
    order: Mutex<WriteOrder<oneshot::Sender<()>>>,
    is_evicted: watch::Sender<bool>,
    /// Counts the calls of [`Writer::discard_pending_acknowledgements`]. It is read-locked during an acknowledgement.
    discard_count: RwLock<u64>,
    clocks: ServerClocks,
}

impl Writer {
    /// Creates the writer of `session_id`, once `client` has a map. A session must have only one.
    ///
    /// It codes the writes of at least `min_coded_bytes`, or twice that if they are shared, if the map allows that.
    pub async fn new(client: StorageClient, session_id: SessionId, min_coded_bytes: u64) -> Self {
        let group_count = client.get_routing(Epoch(0)).await.routes.len() as u32;
        let (order, is_evicted, discard_count) = Default::default();
        Self {
            shared: Arc::new(Shared {
                client,
                session_id,
                group_count,
                min_coded_bytes,
                order,
                is_evicted,
                discard_count,
                clocks: ServerClocks::default(),
            }),
        }
    }

    /// Starts a write that is not empty, and reports its progress to `observer`. The caller bounds the unsaved bytes.
    pub fn start_write(&self, target: WriteTarget, data: WriteData, observer: impl FnMut(WriteEvent) + Send + 'static) {
        self.start_withdrawable_write(target, data, None, observer);
    }

    /// Like [`Self::start_write`]. With `check_attempt`, which needs feature version 5, each attempt of a shared write has
    /// a deadline. A withdrawn write fails with [`DataError::Withdrawn`], unless an earlier attempt has taken effect.
    pub fn start_withdrawable_write(
        &self,
        target: WriteTarget,
        data: WriteData,
        check_attempt: Option<AttemptCheck>,
        observer: impl FnMut(WriteEvent) + Send + 'static,
    ) {
        let offset = data.get_span().start;
        let group = target.layout.get_group(offset, self.shared.group_count);
        let footprint = Footprint { data_id: target.layout.data_id, group, ranges: data.get_ranges().to_vec() };
        let (start_signal, may_start) = oneshot::channel();
        let (request_id, start_signal) = self.shared.order.lock().add_write(footprint, start_signal);
        send_start_signals(start_signal);
        let writer = self.clone();
        spawn(async move {
            let (content, chunks) = data.encode_content();
            let write = PendingWrite { request_id, target, group, offset, content, chunks };
            let (shared, retry_state) = (&*writer.shared, write.create_retry_state());
            let withdrawal = check_attempt.filter(|_| target.shared_write_time.is_some()).map(Withdrawal::new);
            let mut task = WriteTask {
                shared,
                write,
                coded_write: None,
                retry_state,
                withdrawal,
                observer,
                is_acknowledged: false,
            };
            let result = tokio::select! {
                biased;
                () = writer.wait_evicted() => Err(DataError::Evicted),
                result = task.run_attempts(may_start) => result,
            };
            if result == Err(DataError::Evicted) {
                writer.mark_evicted();
            }
            // In this order, a write finishes before the overlapping writes that wait for it.
            (task.observer)(WriteEvent::Finished(result));
            send_start_signals(writer.shared.order.lock().remove_write(request_id));
        });
    }

    /// Returns whether a write of `payload_bytes` would be coded now.
    pub fn is_coded(&self, target: &WriteTarget, payload_bytes: u64) -> bool {
        self.shared.choose_width(target, payload_bytes).is_some()
    }

    /// Returns the ranges of the [`WriteData::Zeros`] writes that clear `range`: at most one for each group.
    pub fn split_hole(&self, layout: Layout, range: Range<u64>) -> Vec<Range<u64>> {
        let stripe_bytes = u64::from(layout.stripe_size_bytes);
        let group_count = self.shared.group_count as usize;
        let stripe_starts = (layout.get_stripe_range(range.start).start..range.end).step_by(stripe_bytes as usize);
        let spans_stripes = stripe_starts.clone().nth(group_count).is_some();
        let get_end = |start: u64| if spans_stripes { range.end } else { range.end.min(start + stripe_bytes) };
        stripe_starts.take(group_count).map(|start| start.max(range.start)..get_end(start)).collect()
    }

    /// Returns the highest end offset of the writes to `data_id` that a server can still apply, or 0.
    pub fn get_unsettled_end_offset(&self, data_id: DataId) -> u64 {
        self.shared.order.lock().get_unsettled_end_offset(data_id)
    }

    /// After this call, only an attempt that starts later causes a [`WriteEvent::Acknowledged`]. The others are repeated.
    pub fn discard_pending_acknowledgements(&self) {
        *self.shared.discard_count.write() += 1;
    }

    /// Fails all unsaved and future writes with [`DataError::Evicted`].
    pub fn mark_evicted(&self) {
        self.shared.is_evicted.send_if_modified(|is_evicted| !std::mem::replace(is_evicted, true));
    }

    /// Returns whether a server or [`Self::mark_evicted`] has reported the end of the session.
    pub fn is_evicted(&self) -> bool {
        *self.shared.is_evicted.borrow()
    }

    /// Waits until [`Self::is_evicted`].
    pub async fn wait_evicted(&self) {
        let mut receiver = self.shared.is_evicted.subscribe();
        receiver.wait_for(|is_evicted| *is_evicted).await.expect("self is the sender");
    }
}

impl Shared {
    /// The caller of a shared write waits for it, and coding adds a round trip and a sync, so it must be longer.
    fn may_code_write(&self, target: &WriteTarget, payload_bytes: u64) -> bool {
        target.shared_write_time.is_none()
            || (payload_bytes >= self.min_coded_bytes.saturating_mul(2).max(BLOCK_SIZE_BYTES)
                && target.preserved_size.is_none()
                && self.client.shared.routing.get_map().feature_version >= FeatureVersion::V4)
    }

    /// Returns the number of fragments of a write, or `None` if it is replicated.
    fn choose_width(&self, target: &WriteTarget, payload_bytes: u64) -> Option<usize> {
        let min_bulk_bytes = MIN_BULK_CODED_BYTES.max(self.min_coded_bytes / BULK_LENGTH_DIVISOR);
        let is_long = payload_bytes >= self.min_coded_bytes;
        // A file whose stripes are too short for a coded write has three copies throughout.
        let is_bulk = target.is_bulk && u64::from(target.layout.stripe_size_bytes) >= self.min_coded_bytes;
        if !self.may_code_write(target, payload_bytes) || !(is_long || (is_bulk && payload_bytes >= min_bulk_bytes)) {
            return None;
        }
        let max_width = self.client.shared.routing.get_map().placement.get_width()?;
        if is_long { Some(max_width) } else { choose_width(payload_bytes as usize, max_width) }
    }
}

fn send_start_signals(start_signals: impl IntoIterator<Item = oneshot::Sender<()>>) {
    for start_signal in start_signals {
        // The write has already failed if its session was evicted.
        let _ = start_signal.send(());
    }
}

struct PendingWrite {
    request_id: RequestId,
    target: WriteTarget,
    group: GroupIndex,
    offset: u64,
    /// That of a replicated write.
    content: WriteContent,
    chunks: Vec<Bytes>,
}

impl PendingWrite {
    fn get_payload_bytes(&self) -> u64 {
        self.chunks.iter().map(|chunk| chunk.len() as u64).sum()
    }

    /// Returns the state before the first replicated attempt.
    fn create_retry_state(&self) -> RetryState {
        RetryState::new(self.target.shared_write_time.is_some(), self.get_payload_bytes())
    }
}

struct WriteTask<'a, O> {
    shared: &'a Shared,
    write: PendingWrite,
    /// `None` if the next attempt is replicated.
    coded_write: Option<Box<CodedWrite>>,
    retry_state: RetryState,
    /// `None` if the attempts need no deadline.
    withdrawal: Option<Withdrawal>,
    observer: O,
    is_acknowledged: bool,
}

impl<O: FnMut(WriteEvent)> WriteTask<'_, O> {
    async fn run_attempts(&mut self, may_start: oneshot::Receiver<()>) -> Result<(), DataError> {
        may_start.await.expect("the order keeps the signal until it is sent");
        let WriteTarget { generation, minimum_generation, .. } = self.write.target;
        if generation < minimum_generation && is_safeguard_enabled(Safeguard::WriteFence) {
            record_coverage("write: stopped by a fence");
            self.replace_generation(minimum_generation).await?;
        }
        let (client, group) = (&self.shared.client, self.write.group);
        let mut backoff = create_backoff();
        // A map from before the first servers were added has no holders either.
        client.wait_for_route(group).await;
        self.start_coding();
        loop {
            let descriptor = self.prepare_descriptor().await?;
            let (map, route) = client.wait_for_route(group).await;
            let attempt_epoch = map.epoch;
            drop(map);
            self.confirm_route(route).await?;
            let result = tokio::select! {
                biased;
                result = self.make_attempt(route, descriptor) => Some(result),
                () = client.wait_for_route_change(group, route) => None,
            };
            match result {
                Some(Ok(())) => break,
                Some(Err(Failure::Refused(Refusal::StaleGeneration { generation }))) => {
                    self.replace_generation(generation).await?;
                }
                Some(Err(Failure::Refused(Refusal::Fenced))) if self.coded_write.is_some() => self.abandon_coding(),
                Some(Err(failure)) => {
                    if let (Failure::Refused(Refusal::StaleReceipt), Some(coded_write)) =
                        (&failure, &mut self.coded_write)
                    {
                        coded_write.expire_receipts();
                    }
                    if let (Failure::Refused(Refusal::Expired(time)), Some(withdrawal)) = (&failure, &self.withdrawal)
                        && withdrawal.record_expiry(&self.shared.clocks, route.members[0], *time)
                    {
                        return Err(DataError::Withdrawn);
                    }
                    if self.retry_state.apply_failure(&failure)? == Retry::AfterBackoff {
                        client.wait_before_retry(attempt_epoch, &mut backoff).await;
                    }
                }
                None => {
                    record_coverage("write: route changed before the reply");
                    self.retry_state.record_interruption();
                }
            }
            let has_payload = self.retry_state.needs_payload() && self.coded_write.is_none();
            let resent_bytes = if has_payload { self.write.get_payload_bytes() } else { 0 };
            client.update_statistics(|statistics| {
                statistics.resent_write_count += 1;
                statistics.resent_bytes += resent_bytes;
            });
        }
        let payload_bytes = self.write.get_payload_bytes();
        client.update_statistics(|statistics| {
            statistics.written_bytes += payload_bytes;
            statistics.coded_bytes += if self.coded_write.is_some() { payload_bytes } else { 0 };
        });
        Ok(())
    }

    /// Encodes the write, if its lease, its length and the map allow that.
    fn start_coding(&mut self) {
        let (Shared { client, session_id, .. }, write) = (self.shared, &self.write);
        if let WriteContent::Data(ranges) = &write.content
            && let Some(width) = self.shared.choose_width(&write.target, write.get_payload_bytes())
            && let Some(coded_write) = CodedWrite::encode((client, *session_id), write, ranges, width)
        {
            self.coded_write = Some(Box::new(coded_write));
            // A commit has no payload.
            self.retry_state = RetryState::new(self.write.target.shared_write_time.is_some(), 0);
        }
    }

    /// Encodes a write again, of which no primary has got a request. The new request ID gives its fragments new keys.
    fn restart_coding(&mut self) {
        record_coverage("coded write: encoded again");
        if is_safeguard_enabled(Safeguard::SingleEncoding) {
            self.write.request_id = self.shared.order.lock().allocate_request_id();
        }
        (self.coded_write, self.retry_state) = (None, self.write.create_retry_state());
        self.start_coding();
    }

    /// Makes all further attempts replicated. They keep the request ID, because a commit may still take effect.
    fn abandon_coding(&mut self) {
        record_coverage("coded write: replicated instead");
        let (client, width) = (&self.shared.client, self.coded_write.take().map(|write| write.get_width()));
        client.update_statistics(|statistics| statistics.coding_fallback_count += 1);
        self.retry_state = self.write.create_retry_state();
        if !is_safeguard_enabled(Safeguard::FallbackRequestId) {
            self.write.request_id = self.shared.order.lock().allocate_request_id();
        }
        if !is_safeguard_enabled(Safeguard::SingleEncoding)
            && client.shared.routing.get_map().placement.get_width() != width
        {
            self.start_coding();
        }
    }

    /// Returns the descriptor of the next attempt, if that is a commit.
    async fn prepare_descriptor(&mut self) -> Result<Option<Descriptor>, DataError> {
        while let Some(coded_write) = self.coded_write.as_mut().filter(|_| self.retry_state.needs_payload()) {
            // The future is large, and the tasks of small writes do not need it.
            match Box::pin(coded_write.collect_receipts()).await {
                Ok(descriptor) => return Ok(Some(descriptor)),
                Err(CodingError::Abandoned) => self.abandon_coding(),
                Err(CodingError::TooWide) => self.restart_coding(),
                Err(CodingError::Failed(error)) => return Err(error),
            }
        }
        Ok(None)
    }

    /// Asks the observer for the file's generation, which is at least `generation`.
    async fn replace_generation(&mut self, generation: Generation) -> Result<(), DataError> {
        let (sender, receiver) = oneshot::channel();
        (self.observer)(WriteEvent::GenerationRequired(sender));
        self.write.target.generation = receiver.await.map_err(|_| DataError::StaleGeneration { generation })?;
        Ok(())
    }

    /// Asks the observer whether the write may enter the configuration of `route`, if its target requires that.
    async fn confirm_route(&mut self, route: Route) -> Result<(), DataError> {
        let is_confirmed = self.write.target.confirmed_epoch.is_none_or(|epoch| epoch >= route.epoch);
        if is_confirmed || self.is_acknowledged || !is_safeguard_enabled(Safeguard::PredecessorCheck) {
            return Ok(());
        }
        let (sender, receiver) = oneshot::channel();
        (self.observer)(WriteEvent::ConfirmationRequired(sender));
        self.write.target.confirmed_epoch = Some(route.epoch);
        receiver.await.map_err(|_| DataError::WriteLost)
    }

    /// Sends the write to the primary of `route`, and returns when it is saved.
    async fn make_attempt(&mut self, route: Route, descriptor: Option<Descriptor>) -> Result<(), Failure> {
        let client = &self.shared.client.with_priority(self.write.target.is_high_priority);
        let PendingWrite {
            request_id,
            target:
                WriteTarget {
                    layout, generation, shared_write_time, preserved_size, ignores_range_locks, append_token, ..
                },
            offset,
            ..
        } = self.write;
        let (content, payload) = match (self.retry_state.get_query(), descriptor) {
            (Some(content), _) => (content, Payload::default()),
            (None, Some(descriptor)) => (WriteContent::Coded(Arc::new(descriptor)), Payload::default()),
            (None, None) => (self.write.content.clone(), self.write.chunks.iter().cloned().collect()),
        };
        let server_id = route.members[0];
        let window = client.acquire_window((server_id, ChannelKind::Write), payload.len() as u64).await;
        let (shared, group) = (self.shared, self.write.group);
        let deadline = match &mut self.withdrawal {
            Some(withdrawal) => Some(withdrawal.choose_deadline(&shared.clocks, server_id).await),
            None => None,
        };
        let build_request = |destination: Destination<'_>| {
            // The epoch may have risen during the wait for the window. The map must still name this primary.
            if get_route(destination.map, group) != Some(route) {
                return Err(Failure::Refused(Refusal::Unavailable));
            }
            let fence = destination.build_fence(Some(shared.session_id));
            let lowest_unsaved_request_id = shared.order.lock().get_lowest_unsaved_request_id();
            Ok(Write {
                fence,
                request_id,
                lowest_unsaved_request_id,
                layout,
                generation,
                shared_write_time,
                offset,
                content: content.clone(),
                preserved_size,
                ignores_range_locks,
                append_token,
                deadline,
            })
        };
        let discard_count = *shared.discard_count.read();
        let (mut stage, mut call) =
            client.send_on_channel((server_id, ChannelKind::Write), payload, build_request).await?;
        drop(window);
        match shared.discard_count.read() {
            current_count if *current_count == discard_count => self.record_acknowledgement(),
            _ => return Err(Failure::Refused(Refusal::Unavailable)),
        }
        if self.withdrawal.take().is_some() {
            shared.clocks.record_acknowledgement(server_id);
        }
        while stage != WriteStage::Saved {
            stage = client.receive_queued_reply(&mut call).await?.response;
        }
        Ok(())
    }

    fn record_acknowledgement(&mut self) {
        self.retry_state.record_acknowledgement();
        if std::mem::replace(&mut self.is_acknowledged, true) {
            return;
        }
        // An acknowledged shared write is never applied again. An exclusive one can be, until it is saved.
        if self.write.target.shared_write_time.is_some() {
            send_start_signals(self.shared.order.lock().settle_write(self.write.request_id));
        }
        (self.observer)(WriteEvent::Acknowledged(self.write.target.generation));
    }
}
