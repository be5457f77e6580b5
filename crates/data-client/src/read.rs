//! Reads from the least loaded member of a group.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use epochfs_map::{Layout, Route, RoutingMap};
use epochfs_protocol::storage::{Read, Refusal};
use epochfs_runtime::{get_read_executor, record_coverage};
use epochfs_transport::{Payload, Reply};
use epochfs_types::{Epoch, Generation, MAX_EXTENT_BYTES, ServerId, SessionId, compute_checksums};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::sleep;

use crate::client::{Destination, REPLY_TIMEOUT, create_backoff};
use crate::error::Failure;
use crate::{DataError, StorageClient};

/// A read without a reply for this long is also sent to the next member, once it has the client's `hedge_turn`.
const HEDGE_DELAY: Duration = Duration::from_secs(1);
/// Number of rounds over all members that must find no valid copy before a read fails.
const MAX_UNREADABLE_ROUND_COUNT: u32 = 3;
/// Time for which a read waits for the return of the servers that have its data.
const UNREACHABLE_TIMEOUT: Duration = Duration::from_secs(60);

/// The content of a byte range at one point in time.
#[derive(Clone, Debug)]
pub struct ReadResult {
    /// All bytes of the range. Holes, and the part beyond the end of the file, are zeros.
    pub data: Bytes,
    /// File offset after the last byte of the range that a write stored, or its start if the range is one hole.
    pub data_end_offset: u64,
    /// Number of bytes that lie outside holes.
    pub stored_bytes: u64,
    /// The group's generation of the file.
    pub generation: Generation,
}

/// Splits `range` at block boundaries into ranges that one request can carry.
pub fn split_into_requests(layout: Layout, range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let mut start = range.start;
    std::iter::from_fn(move || {
        let stripe = layout.get_stripe_range(start);
        let extent_end = start - (start - stripe.start) % MAX_EXTENT_BYTES + MAX_EXTENT_BYTES;
        let piece = start..range.end.min(stripe.end).min(extent_end);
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

/// The result of trying the members of one configuration.
enum RoundOutcome {
    Succeeded(ReadResult),
    Unavailable,
    Unreachable,
    Unreadable,
}

impl StorageClient {
    /// Reads `range`, which must be one of the ranges that [`split_into_requests`] returns, and verifies its checksums.
    pub async fn read(&self, layout: Layout, range: Range<u64>, reader: Reader) -> Result<ReadResult, DataError> {
        self.read_target(ReadTarget::new(layout, range, reader)).await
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
        let group = target.layout.get_group(target.offset, self.get_routing(Epoch(0)).await.routes.len() as u32);
        let mut backoff = create_backoff();
        let (mut unreadable_round_count, mut deadline) = (0, None);
        while unreadable_round_count < MAX_UNREADABLE_ROUND_COUNT {
            let (map, route) = self.wait_for_route(group).await;
            let outcome = tokio::select! {
                biased;
                outcome = self.read_from_members(&map, route, target) => outcome?,
                () = self.wait_for_route_change(group, route) => continue,
            };
            match outcome {
                RoundOutcome::Succeeded(result) => {
                    self.update_statistics(|statistics| statistics.read_bytes += result.data.len() as u64);
                    return Ok(result);
                }
                RoundOutcome::Unreadable => unreadable_round_count += 1,
                RoundOutcome::Unreachable => {
                    let now = tokio::time::Instant::now();
                    if now > *deadline.get_or_insert(now + UNREACHABLE_TIMEOUT) {
                        break;
                    }
                }
                RoundOutcome::Unavailable => {}
            }
            self.wait_before_retry(map.epoch, &mut backoff).await;
        }
        Err(DataError::Unreadable)
    }

    /// Returns the members in order of preference, each with permission to redirect. The primary wins a tie.
    fn rank_members(&self, map: &RoutingMap, route: Route) -> VecDeque<(ServerId, bool)> {
        let mut ranked_members = route.members.map(|server_id| {
            let is_down = map.servers.get(&server_id).is_none_or(|server| !server.is_up);
            let is_cut_off = self.shared.links.get_link(server_id).get_failure(server_id).is_some();
            ((is_down, is_cut_off, self.get_load(server_id).estimate_load_bytes()), server_id)
        });
        ranked_members.sort_by_key(|(rank, _)| *rank);
        ranked_members.into_iter().map(|(_, server_id)| (server_id, true)).collect()
    }

    async fn read_from_members(
        &self,
        map: &RoutingMap,
        route: Route,
        target: ReadTarget,
    ) -> Result<RoundOutcome, DataError> {
        let mut candidates = self.rank_members(map, route);
        let mut attempts = FuturesUnordered::new();
        let (mut failed_outcome, mut hedge_turn) = (None, None);
        loop {
            if let Some((server_id, may_redirect)) = candidates.pop_front() {
                let attempt = self.read_from_member(Destination { map, server_id }, target, may_redirect);
                attempts.push(async move { (server_id, may_redirect, attempt.await) });
            }
            let wait_for_hedge = async {
                sleep(HEDGE_DELAY).await;
                hedge_turn.take();
                if !candidates.is_empty() {
                    hedge_turn = Some(self.shared.hedge_turn.lock().await);
                }
            };
            let result = tokio::select! {
                biased;
                attempt = attempts.next() => Ok(attempt),
                () = wait_for_hedge => Err(()),
            };
            let (server_id, may_redirect, failure) = match result {
                Ok(Some((.., Ok(result)))) => return Ok(RoundOutcome::Succeeded(result)),
                Ok(Some((server_id, may_redirect, Err(failure)))) => (server_id, may_redirect, failure),
                // While all members are merely slow, a new round would only add to their load.
                Err(_) if !candidates.is_empty() || failed_outcome.is_none() => continue,
                Ok(None) | Err(_) => return Ok(failed_outcome.unwrap_or(RoundOutcome::Unavailable)),
            };
            failure.check_retryable()?;
            match failure {
                Failure::Refused(Refusal::StaleEpoch { .. }) => return Ok(RoundOutcome::Unavailable),
                Failure::Refused(Refusal::Redirect { server_id: complete_id }) if may_redirect => {
                    record_coverage("read: redirected");
                    self.get_load(server_id).record_backfill_state(true);
                    candidates.make_contiguous().sort_by_key(|(candidate_id, _)| *candidate_id != complete_id);
                    candidates.push_back((server_id, false));
                }
                Failure::Refused(Refusal::DataUnreadable | Refusal::ChecksumMismatch) => {
                    failed_outcome = Some(RoundOutcome::Unreadable);
                }
                Failure::Refused(Refusal::DataUnreachable) => failed_outcome = Some(RoundOutcome::Unreachable),
                _ => failed_outcome = failed_outcome.or(Some(RoundOutcome::Unavailable)),
            }
        }
    }

    async fn read_from_member(
        &self,
        destination: Destination<'_>,
        ReadTarget { layout, offset, length, reader: Reader { session_id, saved_generation }, omit_payload }: ReadTarget,
        may_redirect: bool,
    ) -> Result<ReadResult, Failure> {
        let fence = destination.build_fence(session_id);
        let request =
            Read { fence, layout, offset, length: length as u32, may_redirect, omit_payload, saved_generation };
        let load = self.get_load(destination.server_id);
        let reservation = load.reserve_read_lane(length);
        let mut call = {
            // A connection runs on the thread on which it is opened.
            let executor = get_read_executor(destination.server_id.0 as usize);
            let _runtime_context = executor.enter();
            self.start_call(destination, reservation.lane, &request, Payload::default())?
        };
        let Reply { response, payload } = self.receive_reply(&mut call, REPLY_TIMEOUT).await?;
        load.record_backfill_state(response.is_backfilling);
        let expected_length = if omit_payload { 0 } else { length };
        if payload.len() as u64 != expected_length || compute_checksums(offset, &payload) != response.checksums {
            record_coverage("read: client detected a checksum mismatch");
            tracing::warn!(server_id = %destination.server_id, offset, length, "a read does not match its checksums");
            return Err(Failure::Refused(Refusal::ChecksumMismatch));
        }
        Ok(ReadResult {
            data: payload,
            data_end_offset: response.data_end_offset,
            stored_bytes: response.stored_bytes,
            generation: response.generation,
        })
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
