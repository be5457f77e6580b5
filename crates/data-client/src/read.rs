//! Reads from the least loaded member of a group, and from the holders of the coded extents that it selects.

mod decoder;
mod decoding;
mod fragments;
mod history;
mod locations;
mod selection;

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use epochfs_map::{Layout, Route, RoutingMap};
use epochfs_protocol::relay::Relayable;
use epochfs_protocol::storage::{Read, Refusal};
use epochfs_runtime::{Safeguard, get_read_executor, is_safeguard_enabled, record_coverage};
use epochfs_transport::{Payload, Reply};
use epochfs_types::{Epoch, Generation, MAX_EXTENT_BYTES, ServerId, SessionId, Version};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::sleep;

pub use self::decoding::{FragmentSource, concatenate_chunks, decode_ranges};
pub(crate) use self::history::FragmentReadHistory;
pub use self::locations::CodedLocations;
use self::selection::{Piece, Selection};
use crate::client::{Destination, create_backoff};
use crate::error::Failure;
use crate::link::LinkCall;
use crate::load::{ChannelKind, ChannelReservation};
use crate::{CodedReadError, DataError, StorageClient};

/// A read without a reply for this long is also sent to the next member, once it has the client's `hedge_turn`,
/// unless the whole pool is that busy.
const HEDGE_DELAY: Duration = Duration::from_secs(1);
/// Number of rounds over all members that must find no valid copy before a read fails.
const MAX_UNREADABLE_ROUND_COUNT: u32 = 3;
/// Time for which a read waits for the return of the servers that have its data.
const UNREACHABLE_TIMEOUT: Duration = Duration::from_secs(60);

/// The content of a byte range at one point in time.
#[derive(Clone, Debug)]
pub struct ReadResult {
    /// Their concatenation is the range. Holes, and the part beyond the end of the file, are zeros.
    pub chunks: Vec<Bytes>,
    /// File offset after the last byte of the range that a write stored, or its start if the range is one hole.
    pub data_end_offset: u64,
    /// Number of bytes that lie outside holes.
    pub stored_bytes: u64,
    /// The group's generation of the file.
    pub generation: Generation,
    /// Whether any of the bytes came from a coded extent.
    pub is_coded: bool,
}

impl ReadResult {
    /// Replaces bytes of the range, which starts at `start_offset`, with `pieces`.
    fn overwrite_pieces(&mut self, start_offset: u64, pieces: Vec<Piece>) {
        for (offset, piece) in pieces {
            let mut data = self.chunks.concat();
            data[(offset - start_offset) as usize..][..piece.len()].copy_from_slice(&piece);
            self.chunks = vec![data.into()];
        }
    }
}

/// Returns the longest range around `offset` that one request can carry.
pub fn get_request_window(layout: Layout, offset: u64) -> Range<u64> {
    let stripe = layout.get_stripe_range(offset);
    let start = offset - (offset - stripe.start) % MAX_EXTENT_BYTES;
    start..stripe.end.min(start + MAX_EXTENT_BYTES)
}

/// Splits `range` at block boundaries into ranges that one request can carry.
pub fn split_into_requests(layout: Layout, range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let mut start = range.start;
    std::iter::from_fn(move || {
        let piece = start..range.end.min(get_request_window(layout, start).end);
        start = piece.end;
        (!piece.is_empty()).then_some(piece)
    })
}

/// The client on whose behalf a read is sent.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reader {
    /// Servers refuse the read once this session has ended.
    pub session_id: Option<SessionId>,
    /// See [`Read::saved_generation`].
    pub saved_generation: Option<Generation>,
    /// See [`Read::ignores_range_locks`].
    pub ignores_range_locks: bool,
    /// See [`Read::observed_size`].
    pub observed_size: u64,
    /// Whether the file has the priority `high`.
    pub is_high_priority: bool,
}

#[derive(Clone, Copy)]
struct ReadTarget {
    layout: Layout,
    offset: u64,
    length: u64,
    reader: Reader,
    omit_payload: bool,
}

impl ReadTarget {
    fn new(layout: Layout, range: Range<u64>, reader: Reader) -> Self {
        Self { layout, offset: range.start, length: range.end - range.start, reader, omit_payload: false }
    }
}

/// The reason why trying the members of one configuration, and then the holders, has no result.
enum RoundFailure {
    Permanent(DataError),
    /// The configuration has changed, or the fragments of a selected extent may have been released.
    Outdated,
    Unavailable,
    Unreachable,
    Unreadable,
}

/// What a read remembers of the selections whose coded extents it could not decode.
#[derive(Default)]
struct DecodingFailures {
    versions: BTreeSet<Version>,
    /// Whether the next selection must be confirmed. A replaced member keeps descriptors of released fragments.
    needs_confirmation: bool,
    /// Empty unless [`Safeguard::WholeReadRetry`] is disabled.
    retained_pieces: Vec<Piece>,
}

impl StorageClient {
    /// Reads `range`, which must be one of the ranges that [`split_into_requests`] returns, and verifies its checksums.
    pub async fn read(&self, layout: Layout, range: Range<u64>, reader: Reader) -> Result<ReadResult, DataError> {
        self.with_priority(reader.is_high_priority).read_target(ReadTarget::new(layout, range, reader)).await
    }

    /// Returns the result of a read of `range`, without transferring its bytes.
    pub async fn probe_range(
        &self,
        layout: Layout,
        range: Range<u64>,
        reader: Reader,
    ) -> Result<ReadResult, DataError> {
        let target = ReadTarget { omit_payload: true, ..ReadTarget::new(layout, range, reader) };
        self.read_target(target).await
    }

    async fn read_target(&self, target: ReadTarget) -> Result<ReadResult, DataError> {
        let mut backoff = create_backoff();
        let (mut unreadable_round_count, mut deadline) = (0, None);
        let mut failures = DecodingFailures::default();
        while unreadable_round_count < MAX_UNREADABLE_ROUND_COUNT {
            let mut target = target;
            target.reader.saved_generation.take_if(|_| failures.needs_confirmation);
            let (epoch, selection) = self.select_extents(target).await;
            // A group with too few members may answer only under the lease.
            failures.needs_confirmation = false;
            match async { self.complete_selection(selection?, target, &mut failures).await }.await {
                Ok(result) => return Ok(result),
                Err(RoundFailure::Permanent(error)) => return Err(error),
                Err(RoundFailure::Outdated) => continue,
                Err(RoundFailure::Unreadable) => unreadable_round_count += 1,
                Err(RoundFailure::Unreachable) => {
                    let now = tokio::time::Instant::now();
                    if now > *deadline.get_or_insert(now + UNREACHABLE_TIMEOUT) {
                        break;
                    }
                }
                Err(RoundFailure::Unavailable) => {}
            }
            self.wait_before_retry(epoch, &mut backoff).await;
        }
        Err(DataError::Unreadable)
    }

    /// Tries the members of the group's current configuration. It also returns the epoch that it used.
    async fn select_extents(&self, target: ReadTarget) -> (Epoch, Result<Selection, RoundFailure>) {
        let group = target.layout.get_group(target.offset, self.get_routing(Epoch(0)).await.routes.len() as u32);
        let (map, route) = self.wait_for_route(group).await;
        tokio::select! {
            biased;
            selection = self.read_from_members(&map, route, target) => (map.epoch, selection),
            () = self.wait_for_route_change(group, route) => (map.epoch, Err(RoundFailure::Outdated)),
        }
    }

    /// Adds the bytes of the coded extents to `selection`. After a failure, the whole read must be repeated.
    async fn complete_selection(
        &self,
        selection: Selection,
        target: ReadTarget,
        failures: &mut DecodingFailures,
    ) -> Result<ReadResult, RoundFailure> {
        if target.omit_payload {
            return Ok(selection.into_result(Vec::new()));
        }
        let (version, failure) =
            match self.read_coded_extents(&selection.response.coded_extents, target.reader.session_id).await {
                Ok(coded_pieces) => {
                    self.update_statistics(|statistics| statistics.read_bytes += target.length);
                    let mut result = selection.into_result(coded_pieces);
                    result.overwrite_pieces(target.offset, std::mem::take(&mut failures.retained_pieces));
                    return Ok(result);
                }
                Err((_, CodedReadError::Failed(error))) => return Err(RoundFailure::Permanent(error)),
                Err((version, CodedReadError::Unreadable)) => (version, RoundFailure::Unreadable),
                Err((version, CodedReadError::Unreachable)) => (version, RoundFailure::Unreachable),
            };
        record_coverage("coded read: repeated");
        failures.needs_confirmation = is_safeguard_enabled(Safeguard::ConfirmedReadRetry);
        if !is_safeguard_enabled(Safeguard::WholeReadRetry) {
            failures.retained_pieces = selection.pieces;
        }
        let lacks_confirmation = failures.needs_confirmation && target.reader.saved_generation.is_some();
        Err(match (failures.versions.insert(version), lacks_confirmation) {
            (false, false) => failure,
            _ => RoundFailure::Outdated,
        })
    }

    /// Returns the members in order of preference, each with permission to redirect. The primary wins a tie.
    fn rank_members(&self, map: &RoutingMap, route: Route) -> VecDeque<(ServerId, bool)> {
        let mut ranked_members = route.members.map(|server_id| {
            let is_down = map.servers.get(&server_id).is_none_or(|server| !server.is_up);
            ((is_down, self.is_cut_off(server_id), self.get_load(server_id).estimate_load_bytes()), server_id)
        });
        ranked_members.sort_by_key(|(rank, _)| *rank);
        ranked_members.into_iter().map(|(_, server_id)| (server_id, true)).collect()
    }

    async fn read_from_members(
        &self,
        map: &RoutingMap,
        route: Route,
        target: ReadTarget,
    ) -> Result<Selection, RoundFailure> {
        let mut candidates = self.rank_members(map, route);
        let mut attempts = FuturesUnordered::new();
        let (mut failed_outcome, mut hedge_turn, mut awaited_ids) = (None, None, Vec::new());
        loop {
            if let Some((server_id, may_redirect)) = candidates.pop_front() {
                let attempt = self.read_from_member(Destination { map, server_id }, target, may_redirect);
                attempts.push(async move { (server_id, may_redirect, attempt.await) });
                awaited_ids.push(server_id);
            }
            let wait_for_hedge = async {
                sleep(HEDGE_DELAY).await;
                hedge_turn.take();
                while !candidates.is_empty() {
                    let turn = self.shared.hedge_turn.lock().await;
                    let may_bypass =
                        |id: &ServerId| self.shared.channels.try_bypass_server((*id, ChannelKind::Read), target.length);
                    if awaited_ids.last().is_none_or(may_bypass) {
                        hedge_turn = Some(turn);
                        break;
                    }
                    drop(turn);
                    sleep(HEDGE_DELAY).await;
                }
            };
            let result = tokio::select! {
                biased;
                attempt = attempts.next() => Ok(attempt),
                () = wait_for_hedge => Err(()),
            };
            let (server_id, may_redirect, failure) = match result {
                Ok(Some((.., Ok(selection)))) => return Ok(selection),
                Ok(Some((server_id, may_redirect, Err(failure)))) => (server_id, may_redirect, failure),
                // While all members are merely slow, a new round would only add to their load.
                Err(_) if !candidates.is_empty() || failed_outcome.is_none() => continue,
                Ok(None) | Err(_) => return Err(failed_outcome.unwrap_or(RoundFailure::Unavailable)),
            };
            awaited_ids.retain(|id| *id != server_id);
            failure.check_retryable().map_err(RoundFailure::Permanent)?;
            match failure {
                Failure::Refused(Refusal::StaleEpoch { .. }) => return Err(RoundFailure::Unavailable),
                Failure::Refused(Refusal::Redirect { server_id: complete_id }) if may_redirect => {
                    record_coverage("read: redirected");
                    self.get_load(server_id).record_backfill_state(true);
                    candidates.make_contiguous().sort_by_key(|(candidate_id, _)| *candidate_id != complete_id);
                    candidates.push_back((server_id, false));
                }
                Failure::Refused(Refusal::DataUnreadable | Refusal::ChecksumMismatch) => {
                    failed_outcome = Some(RoundFailure::Unreadable);
                }
                Failure::Refused(Refusal::DataUnreachable) => failed_outcome = Some(RoundFailure::Unreachable),
                _ => failed_outcome = failed_outcome.or(Some(RoundFailure::Unavailable)),
            }
        }
    }

    async fn read_from_member(
        &self,
        destination: Destination<'_>,
        ReadTarget { layout, offset, length, reader, omit_payload }: ReadTarget,
        may_redirect: bool,
    ) -> Result<Selection, Failure> {
        let Reader { session_id, saved_generation, ignores_range_locks, observed_size, .. } = reader;
        let fence = destination.build_fence(session_id);
        let request = Read {
            fence,
            layout,
            offset,
            length: length as u32,
            may_redirect,
            omit_payload,
            saved_generation,
            ignores_range_locks,
            observed_size,
        };
        let load = self.get_load(destination.server_id);
        let mut reservation = load.reserve_channel(ChannelKind::Read, length);
        let mut call = self.start_read_call(destination, &reservation, &request)?;
        let Reply { response, payload } =
            self.receive_read_reply(destination.server_id, &mut reservation, &mut call).await?;
        load.record_backfill_state(response.is_backfilling);
        if omit_payload {
            return Ok(Selection { response, pieces: Vec::new() });
        }
        Selection::from_reply(offset..offset + length, response, payload).ok_or_else(|| {
            record_coverage("read: client detected a checksum mismatch");
            tracing::warn!(server_id = %destination.server_id, offset, length, "a read does not match its checksums");
            Failure::Refused(Refusal::ChecksumMismatch)
        })
    }

    async fn receive_read_reply<T, M: Relayable<Response = Result<T, Refusal>>>(
        &self,
        server_id: ServerId,
        reservation: &mut ChannelReservation,
        call: &mut LinkCall<M>,
    ) -> Result<Reply<T>, Failure> {
        call.cancel_on_drop();
        let result = tokio::select! {
            biased;
            reply = self.receive_queued_reply(call) => reply,
            never = self.shared.channels.monitor_read(server_id, reservation) => match never {},
        };
        // A reply without a payload passes the queues, so its wait says nothing about them.
        reservation.is_answered = result.as_ref().is_ok_and(|reply| !reply.payload.is_empty());
        result.inspect(|reply| self.shared.channels.retry_budget.lock().record_answer(reply.payload.len() as u64))
    }

    fn start_read_call<M: Relayable>(
        &self,
        destination: Destination<'_>,
        reservation: &ChannelReservation,
        request: &M,
    ) -> Result<LinkCall<M>, Failure> {
        // A connection runs on the thread on which it is opened.
        let executor = get_read_executor(destination.server_id.0 as usize);
        let _runtime_context = executor.enter();
        self.start_call(destination, reservation.channel_index, request, Payload::default())
    }
}

#[cfg(test)]
mod tests {
    use epochfs_types::DataId;

    use super::*;

    #[test]
    fn requests_end_at_stripe_boundaries_and_at_the_extent_limit() {
        const MIB: u64 = 1 << 20;
        let layout = Layout { data_id: DataId(1), stripe_size_bytes: 6 << 20 };
        let expected_ranges = [5..4 * MIB, 4 * MIB..6 * MIB, 6 * MIB..10 * MIB, 10 * MIB..10 * MIB + 1];
        assert_eq!(Vec::from_iter(split_into_requests(layout, 5..10 * MIB + 1)), expected_ranges);
    }
}
