//! Decides, before a write gets a version, whether it fits on the other members.
//!
//! A member cannot refuse a record that has a version, so it must never be sent more than it can store. In every reply
//! it gives the primary a credit: the bytes that the primary may have in flight. All credits together fit in its
//! reserve, however old they are. For a write above the credit, the primary first asks the member to hold the space.
//!
//! A write that does not fit fails only if the pool is full. Otherwise it waits for compaction, for the release
//! of fragments, or for the map service to move groups off the full server.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use epochfs_map::RepairReserve;
use epochfs_protocol::coding::{HasDescriptor, SpaceNeed};
use epochfs_protocol::map::SpacePolicy;
use epochfs_protocol::peer::{HoldPurpose, HoldResponse, HoldSpace, PeerRefusal, ReleaseSpace, Shortage};
use epochfs_replication::CodedIndex;
use epochfs_runtime::{Safeguard, get_random_u64, is_safeguard_enabled, record_coverage, record_measurement};
use epochfs_store::Usage;
use epochfs_types::{Epoch, GroupIndex, MAX_EXTENT_BYTES, Version, VersionRange};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::node::{CALL_TIMEOUT, Node, create_backoff};
use crate::peer::Peer;
use crate::space::backfill_reservations::{BackfillReservations, Budget, Demand};
use crate::space::coded::CodedSpace;
use crate::space::withheld::WithheldSpace;

/// A drain reserves the mean of all servers, so its conversions may take this part of a server's repair reserve.
const DRAIN_MARGIN_DIVISOR: u64 = 8;
/// Time after which a member forgets a hold whose release was lost.
const HOLD_LIFETIME: Duration = Duration::from_secs(30);
/// Duration of a [`ShortagePeriod`] after which the server is full. It exceeds [`HOLD_LIFETIME`].
const SHORTAGE_TIMEOUT: Duration = Duration::from_secs(60);
/// Time after which a write fails although no member is full. It exceeds [`SHORTAGE_TIMEOUT`], because a member that
/// gains space during the wait starts a new [`ShortagePeriod`].
pub const RESERVATION_TIMEOUT: Duration = Duration::from_secs(120);
/// Time without a write that does not fit, after which a server's shortage has ended. It exceeds the retry delay.
const SHORTAGE_LIFETIME: Duration = Duration::from_secs(2);

/// Time after a server has become full, in which writes wait for the inventory of [`Space::needs_garbage_release`].
const INVENTORY_WAIT: Duration = Duration::from_secs(2);

/// A period in which writes do not fit even after compaction, and in which the server gains no space.
#[derive(Clone, Copy)]
struct ShortagePeriod {
    start_time: Instant,
    /// The time and size of the last write that did not fit, and the stored bytes at that time.
    last_time: Instant,
    write_bytes: u64,
    stored_bytes: u64,
}

impl ShortagePeriod {
    fn is_current(&self, usage: &Usage) -> bool {
        self.last_time.elapsed() < SHORTAGE_LIFETIME
            && !usage.is_attainable(self.write_bytes)
            && self.stored_bytes <= usage.stored_bytes
    }
}

/// Makes all writes share one [`SHORTAGE_TIMEOUT`]. They wait in a queue, so timeouts of their own would add up.
#[derive(Default)]
struct ShortageTracker(Mutex<Option<ShortagePeriod>>);

impl ShortageTracker {
    /// Records that a write of `write_bytes` does not fit, and returns the duration of the shortage.
    fn record_write(&self, write_bytes: u64, usage: &Usage) -> Duration {
        let (mut period, now) = (self.0.lock(), Instant::now());
        let start_time = period.filter(|period| period.is_current(usage)).map_or(now, |period| period.start_time);
        *period = Some(ShortagePeriod { start_time, last_time: now, write_bytes, stored_bytes: usage.stored_bytes });
        now - start_time
    }

    fn is_current(&self, usage: &Usage) -> bool {
        self.0.lock().is_some_and(|period| period.is_current(usage))
    }
}

/// The space that this server holds for writes that primaries are about to send.
#[derive(Default)]
struct SpaceHolds {
    /// Bytes and expiry, by hold ID.
    holds: Mutex<BTreeMap<u64, (u64, Instant)>>,
    /// Whether `holds` has an entry. Only then does a write need the lock.
    has_holds: AtomicBool,
}

impl SpaceHolds {
    /// Calls `operation` with the holds that have not expired.
    fn update_holds<T>(&self, operation: impl FnOnce(&mut BTreeMap<u64, (u64, Instant)>) -> T) -> T {
        let (mut holds, now) = (self.holds.lock(), Instant::now());
        holds.retain(|_, (_, expiry)| *expiry > now);
        let result = operation(&mut holds);
        self.has_holds.store(!holds.is_empty(), Ordering::Release);
        result
    }

    fn get_held_bytes(&self) -> u64 {
        if self.has_holds.load(Ordering::Acquire) { self.update_holds(|holds| sum_bytes(holds)) } else { 0 }
    }

    /// Holds `bytes` if they fit in `available_bytes` beside the other holds. It replaces a hold with `hold_id`.
    fn try_add_hold(&self, hold_id: u64, bytes: u64, available_bytes: u64) -> bool {
        self.update_holds(|holds| {
            holds.remove(&hold_id);
            let has_space = bytes <= available_bytes.saturating_sub(sum_bytes(holds));
            holds.extend(has_space.then(|| (hold_id, (bytes, Instant::now() + HOLD_LIFETIME))));
            has_space
        })
    }
}

/// Returns `usage` with `bytes` of its free space as stored ones.
fn subtract_free_space(usage: Usage, bytes: u64) -> Usage {
    Usage {
        stored_bytes: usage.stored_bytes + bytes,
        available_bytes: usage.available_bytes.saturating_sub(bytes),
        attainable_bytes: usage.attainable_bytes.saturating_sub(bytes),
        free_bytes: usage.free_bytes.saturating_sub(bytes),
        ..usage
    }
}

/// Returns the limit on the sum of all holds, including a new one for `purpose`.
fn compute_hold_limit(usage: &Usage, policy: SpacePolicy, purpose: HoldPurpose) -> u64 {
    match purpose {
        HoldPurpose::Conversion => {
            let free_bytes = usage.attainable_bytes + usage.fragment_bytes;
            let reserve_bytes = policy.get_write_reserve_bytes(usage.stored_bytes + free_bytes);
            usage.available_bytes.min(free_bytes.saturating_sub(reserve_bytes))
        }
        // Fragments can occupy all available bytes, and only conversions release them.
        HoldPurpose::UrgentConversion if usage.fragment_bytes > 0 && usage.payload_limit_bytes.is_none() => {
            usage.available_bytes.max(usage.repair_bytes.saturating_sub(usage.overrun_bytes / 4))
        }
        HoldPurpose::Write | HoldPurpose::AllocatedWrite | HoldPurpose::UrgentConversion => usage.available_bytes,
        HoldPurpose::UnreservedConversion { .. } => usage.free_bytes,
    }
}

/// Returns what is left of the quarter of the store's overrun reserve that backfill may use.
///
/// With fragments, that quarter belongs to the urgent conversions, which free more than they take.
fn get_backfill_overrun_bytes(usage: &Usage) -> u64 {
    let quarter_bytes = usage.overrun_bytes / 4;
    let is_usable = usage.fragment_bytes == 0 && usage.payload_limit_bytes.is_none();
    if is_usable { usage.repair_bytes.saturating_sub(quarter_bytes).min(quarter_bytes) } else { 0 }
}

fn sum_bytes(holds: &BTreeMap<u64, (u64, Instant)>) -> u64 {
    holds.values().map(|(bytes, _)| bytes).sum()
}

/// This server's account of its own space.
pub struct Space {
    pub node: Arc<Node>,
    pub withheld: WithheldSpace,
    space_holds: SpaceHolds,
    coded_space: Mutex<CodedSpace>,
    shortage: ShortageTracker,
    /// The time since which each call of [`Self::needs_garbage_release`] has returned true.
    full_time: Mutex<Option<Instant>>,
    /// The start of the last inventory of all fragments that a write has waited for, once it has ended.
    inventory_time: Mutex<Option<Instant>>,
    inventory_needed: Notify,
    backfill_reservations: Mutex<BackfillReservations>,
    /// Their sum, which writes read without the lock.
    backfill_reserved_bytes: AtomicU64,
    /// The missing bytes that fit only once fragments are released.
    backfill_waiting_bytes: AtomicU64,
    /// For each group, the bytes of the fragments whose conversions lack space, and the time of that report.
    blocked_fragments: Mutex<BTreeMap<GroupIndex, (u64, Instant)>>,
}

impl Space {
    pub fn new(node: &Arc<Node>, withheld: WithheldSpace) -> Arc<Self> {
        Arc::new(Self {
            withheld,
            node: node.clone(),
            space_holds: Default::default(),
            coded_space: Default::default(),
            shortage: Default::default(),
            full_time: Default::default(),
            inventory_time: Default::default(),
            inventory_needed: Default::default(),
            backfill_reservations: Default::default(),
            backfill_reserved_bytes: Default::default(),
            backfill_waiting_bytes: Default::default(),
            blocked_fragments: Default::default(),
        })
    }

    pub fn get_coded_space(&self) -> CodedSpace {
        *self.coded_space.lock()
    }

    pub fn get_policy(&self) -> SpacePolicy {
        self.get_coded_space().policy
    }

    pub fn set_policy(&self, policy: SpacePolicy) {
        self.update_coded_space(|space| space.set_policy(policy));
    }

    pub fn set_pool_reserve(&self, reserve: Option<RepairReserve>) {
        self.update_coded_space(|space| space.pool_reserve = reserve);
    }

    fn update_coded_space(&self, update: impl FnOnce(&mut CodedSpace)) {
        let (mut space, groups) = (self.coded_space.lock(), &self.node.groups);
        update(&mut space);
        space.update_reserve(&groups.store.get_usage());
        groups.store.set_reserved_permille(space.get_reserved_permille());
        groups.scan_requests.set_expiry_permitted(space.permits_expiry());
    }

    /// Returns the part of coded extents with `coded_bytes` that counts as stored on a member.
    pub fn scale_coded_bytes(&self, coded_bytes: u64) -> u64 {
        (u128::from(coded_bytes) * u128::from(self.get_coded_space().get_reserved_permille()) / 1000) as u64
    }

    /// Returns the space that repairs, backfill, conversions and writes share.
    pub fn get_store_usage(&self) -> Usage {
        self.get_coded_space().count_fixed_fragments(self.node.groups.store.get_usage())
    }

    /// Returns the space for a heartbeat, and [`epochfs_protocol::map::CodingStatistics::repair_reserve_bytes`].
    pub fn get_reported_usage(&self) -> (Usage, Option<u64>) {
        let (space, usage) = (self.get_coded_space(), self.node.groups.store.get_usage());
        let (reserve_bytes, usage) = (space.get_repair_reserve_bytes(&usage), self.withheld.apply_to_usage(usage));
        let reserve_bytes = reserve_bytes.min(usage.attainable_bytes);
        let usage = Usage { stored_bytes: usage.stored_bytes, ..subtract_free_space(usage, reserve_bytes) };
        (usage, space.is_unreserved().then_some(reserve_bytes))
    }

    /// Returns the space as a write sees it: what is reserved for repairs, backfill or allocated ranges counts as stored.
    pub fn get_usage(&self) -> Usage {
        self.withheld.apply_to_usage(self.get_usage_with_withheld_space())
    }

    fn get_usage_for(&self, purpose: HoldPurpose) -> Usage {
        match purpose {
            HoldPurpose::Write | HoldPurpose::Conversion => self.get_usage(),
            HoldPurpose::UnreservedConversion { is_urgent: false } => {
                let (space, usage) = (self.get_coded_space(), self.get_store_usage());
                let margin_bytes = space.get_reserve_share_bytes(&usage) / DRAIN_MARGIN_DIVISOR;
                let kept_bytes = space.get_repair_reserve_bytes(&usage).saturating_sub(margin_bytes)
                    + self.get_backfill_reserved_bytes();
                self.withheld.apply_to_usage(subtract_free_space(usage, kept_bytes))
            }
            // The repair reserve may have grown since the allocation.
            HoldPurpose::AllocatedWrite => {
                subtract_free_space(self.get_store_usage(), self.get_backfill_reserved_bytes())
            }
            // It saves the last redundancy of data, or frees space for a write.
            HoldPurpose::UrgentConversion | HoldPurpose::UnreservedConversion { is_urgent: true } => {
                self.get_store_usage()
            }
        }
    }

    pub fn get_held_bytes(&self) -> u64 {
        self.space_holds.get_held_bytes()
    }

    /// Returns the space that writes and allocated ranges share.
    pub fn get_usage_with_withheld_space(&self) -> Usage {
        let space = self.get_coded_space();
        let usage = space.count_fixed_fragments(self.node.groups.store.get_usage());
        subtract_free_space(usage, self.get_backfill_reserved_bytes() + space.get_repair_reserve_bytes(&usage))
    }

    pub fn get_backfill_reserved_bytes(&self) -> u64 {
        self.backfill_reserved_bytes.load(Ordering::Relaxed)
    }

    /// Returns the refused ones of `demands`. See [`BackfillReservations::plan_demands`].
    pub fn reserve_backfill_space(
        &self,
        incomplete_groups: &[GroupIndex],
        demands: Vec<Demand>,
        unlisted_group_count: u64,
    ) -> Vec<Demand> {
        let usage = self.get_store_usage();
        let usable_bytes = usage.stored_bytes + usage.attainable_bytes + usage.fragment_bytes;
        let budget = Budget {
            free_bytes: usage.attainable_bytes.saturating_sub(self.space_holds.get_held_bytes()),
            fragment_bytes: usage.fragment_bytes,
            withheld_bytes: self.withheld.get_withheld_bytes(&usage),
            write_reserve_bytes: self.get_policy().get_write_reserve_bytes(usable_bytes),
            overrun_bytes: get_backfill_overrun_bytes(&usage),
            unlisted_group_count,
        };
        let mut reservations = self.backfill_reservations.lock();
        let unmet = reservations.plan_demands(incomplete_groups, demands, budget);
        self.backfill_reserved_bytes.store(reservations.sum_bytes(), Ordering::Relaxed);
        self.backfill_waiting_bytes.store(unmet.waiting_bytes, Ordering::Relaxed);
        unmet.refused
    }

    pub fn is_backfill_reserved(&self, group: GroupIndex) -> bool {
        self.backfill_reservations.lock().is_reserved(group)
    }

    /// Records that `group` no longer lacks `bytes`.
    pub fn release_backfill_space(&self, group: GroupIndex, bytes: u64) {
        let mut reservations = self.backfill_reservations.lock();
        self.backfill_reserved_bytes.fetch_sub(reservations.release_bytes(group, bytes), Ordering::Relaxed);
    }

    /// Returns whether backfill can store `bytes` of `group` now. If not, it starts compaction.
    pub fn has_backfill_space(&self, group: GroupIndex, bytes: u64) -> bool {
        let is_reserved = self.is_backfill_reserved(group);
        let usage = if is_reserved { self.get_store_usage() } else { self.get_usage() };
        let needs_overrun = is_reserved && !usage.is_attainable(bytes);
        let limit_bytes = usage.available_bytes + if needs_overrun { get_backfill_overrun_bytes(&usage) } else { 0 };
        let has_space = bytes <= limit_bytes.saturating_sub(self.space_holds.get_held_bytes());
        if !has_space {
            record_coverage("backfill: no space");
            self.node.groups.store.request_space();
        }
        has_space
    }

    /// Returns whether a recent write still does not fit.
    pub fn has_shortage(&self) -> bool {
        self.shortage.is_current(&self.get_shortage_usage())
    }

    /// Like [`Self::get_usage`], but a change of the loan does not count as a gain of space unless the write then fits.
    fn get_shortage_usage(&self) -> Usage {
        let usage = self.get_usage();
        Usage { stored_bytes: usage.stored_bytes.saturating_add_signed(self.get_policy().reserve_loan_bytes), ..usage }
    }

    /// Returns whether this holder accepts a fragment of `bytes`.
    pub fn has_fragment_space(&self, bytes: u64) -> bool {
        // A checkpoint's allocations count twice until its files are closed, which must not end its coded writes.
        let usage = self.get_usage_with_withheld_space();
        let available_bytes = usage.available_bytes.saturating_sub(self.get_held_bytes());
        self.get_coded_space().accepts_fragment(&usage, available_bytes, bytes)
            && bytes <= available_bytes.saturating_sub(self.withheld.get_withheld_bytes(&usage))
    }

    /// Returns whether this holder has no space for a fragment of a whole stripe at 8+2.
    pub fn refuses_puts(&self) -> bool {
        !self.has_fragment_space(MAX_EXTENT_BYTES / 8)
    }

    /// Returns whether this holder accepts a rebuilt fragment of `bytes`.
    pub fn has_rebuild_space(&self, bytes: u64) -> bool {
        if !self.get_coded_space().is_unreserved() {
            return self.has_fragment_space(bytes);
        }
        let promised_bytes = self.get_held_bytes() + self.get_backfill_reserved_bytes();
        let has_space = bytes <= self.get_store_usage().free_bytes.saturating_sub(promised_bytes);
        if !has_space {
            self.node.groups.store.request_space();
        }
        has_space
    }

    /// Returns `None` unless this server has fragments, and needs their space.
    pub fn get_fragment_space_need(&self) -> Option<SpaceNeed> {
        let usage = Some(self.get_usage_with_withheld_space()).filter(|usage| usage.fragment_bytes > 0)?;
        if self.has_shortage() && is_safeguard_enabled(Safeguard::ConversionBeforeNoSpace) {
            return Some(SpaceNeed::BlockedWrite);
        }
        let is_needed = self.get_coded_space().needs_fragment_space(&usage)
            || self.backfill_waiting_bytes.load(Ordering::Relaxed) > 0;
        is_needed.then_some(SpaceNeed::RefusedPuts)
    }

    /// Returns whether this server is full, and only the release of fragments without a descriptor can make room.
    pub fn needs_garbage_release(&self) -> bool {
        let is_needed = self.get_coded_space().is_unreserved()
            && (self.has_shortage() || self.refuses_puts())
            && self.node.groups.store.get_usage().fragment_bytes > 0
            && is_safeguard_enabled(Safeguard::GarbageBeforeNoSpace);
        let mut full_time = self.full_time.lock();
        *full_time = is_needed.then(|| full_time.unwrap_or_else(Instant::now));
        is_needed
    }

    /// Waits until a write needs an inventory of all fragments, and lets it proceed after `send_inventory`.
    pub async fn serve_inventory_request(&self, send_inventory: impl Future<Output = ()>) {
        self.inventory_needed.notified().await;
        let start_time = Instant::now();
        send_inventory.await;
        *self.inventory_time.lock() = Some(start_time);
    }

    /// Records that the conversions of all fragments of `group`, which have `bytes`, lack space on a member.
    pub fn record_blocked_fragments(&self, group: GroupIndex, bytes: u64) {
        self.blocked_fragments.lock().insert(group, (bytes, Instant::now()));
    }

    /// Returns the bytes of the fragments that waiting for conversions would not free.
    fn sum_blocked_fragment_bytes(&self) -> u64 {
        let mut blocked_fragments = self.blocked_fragments.lock();
        // The inventories of a shortage are more frequent.
        blocked_fragments.retain(|_, (_, time)| time.elapsed() < SHORTAGE_LIFETIME);
        blocked_fragments.values().map(|(bytes, _)| bytes).sum()
    }

    /// Returns the bytes that each primary may have in flight. Half of the reserve is left for tails.
    pub fn get_credit_bytes(&self) -> u64 {
        let usage = self.get_usage();
        let available_bytes = usage.available_bytes.saturating_sub(self.space_holds.get_held_bytes());
        available_bytes.min(usage.overrun_bytes / 2) / self.node.follower.get_view().servers.len() as u64
    }

    pub async fn handle_hold_space(self: Arc<Self>, request: HoldSpace) -> Result<HoldResponse, PeerRefusal> {
        self.node.admit_peer_request(request.server_id, Epoch(0), []).await?;
        let bytes = request.bytes.min(MAX_EXTENT_BYTES);
        let usage = self.get_usage_for(request.purpose);
        let limit_bytes = compute_hold_limit(&usage, self.get_policy(), request.purpose);
        let is_held = self.space_holds.try_add_hold(request.hold_id, bytes, limit_bytes);
        let handle_shortage = || match request.purpose {
            // No write waits, so this must not make the conversions urgent, which take the reserves.
            HoldPurpose::Conversion | HoldPurpose::UnreservedConversion { .. } => {
                self.node.groups.store.request_space();
                Shortage::Temporary
            }
            purpose => self.handle_shortage(bytes, purpose),
        };
        Ok(HoldResponse { shortage: (!is_held).then(handle_shortage), credit_bytes: self.get_credit_bytes() })
    }

    pub async fn handle_has_descriptor(self: Arc<Self>, request: HasDescriptor) -> Result<bool, PeerRefusal> {
        let HasDescriptor { server_id, group, version } = request;
        self.node.admit_peer_request(server_id, Epoch(0), [group]).await?;
        let after = Version { sequence: version.sequence.checked_sub(1).ok_or(PeerRefusal::Invalid)?, ..version };
        let locked = self.node.groups.lock(group);
        Ok(!CodedIndex::list_descriptors(&locked, VersionRange { after, until: version }).is_empty())
    }

    /// Classifies the shortage for a write of `bytes` that does not fit now, and starts compaction if that can end it.
    fn handle_shortage(&self, bytes: u64, purpose: HoldPurpose) -> Shortage {
        let usage = self.get_usage();
        if usage.is_attainable(bytes)
            || purpose == HoldPurpose::AllocatedWrite && self.get_usage_for(purpose).is_attainable(bytes)
        {
            self.node.groups.store.request_space();
            return Shortage::Temporary;
        }
        let blocked_bytes = self.sum_blocked_fragment_bytes();
        let duration = self.shortage.record_write(bytes, &self.get_shortage_usage());
        // The wait does not start with each write, because consecutive writes to several full servers would add it up.
        if self.needs_garbage_release() && self.full_time.lock().is_some_and(|time| time.elapsed() < INVENTORY_WAIT) {
            record_coverage("write: waited for an inventory");
            return Shortage::Temporary;
        }
        let is_recent = duration < SHORTAGE_TIMEOUT;
        // Overwrites leave garbage also on a server that has been full for long.
        let has_inventory = self.inventory_time.lock().is_some_and(|time| time.elapsed() <= duration);
        if is_recent && !has_inventory && self.needs_garbage_release() {
            record_coverage("write: waited for the inventory of its shortage");
            self.inventory_needed.notify_one();
            return Shortage::Temporary;
        }
        if is_recent && usage.fragment_bytes > blocked_bytes && is_safeguard_enabled(Safeguard::ConversionBeforeNoSpace)
        {
            record_coverage("write: waited for conversions");
            return Shortage::Temporary;
        }
        let Usage { stored_bytes, attainable_bytes, .. } = usage;
        let cause = format_args!(
            "it has {bytes} bytes; {attainable_bytes} are available, and {stored_bytes} are stored or reserved"
        );
        self.node.groups.failure_log.log_failure("accept a write", cause);
        if is_recent && self.get_policy().is_shortage_temporary {
            record_coverage("write: waited for groups to leave a full server");
            return Shortage::Temporary;
        }
        record_measurement("required bytes of a full server", stored_bytes + blocked_bytes + bytes);
        Shortage::Full
    }

    /// Reserves `bytes` on `peers`, and checks that they fit here.
    pub async fn try_reserve_space(
        &self,
        peers: &[Arc<Peer>; 2],
        bytes: u64,
        purpose: HoldPurpose,
    ) -> Result<[Option<Reservation>; 2], Shortage> {
        let reservations = reserve_peer_space(peers, [true; 2], bytes, purpose).await?;
        let available_bytes = self.get_usage_for(purpose).available_bytes.saturating_sub(self.get_held_bytes());
        if bytes <= available_bytes { Ok(reservations) } else { Err(self.handle_shortage(bytes, purpose)) }
    }

    /// Like [`Self::try_reserve_space`], for a conversion of an extent that may have reserved nothing.
    pub async fn try_hold_conversion_space(
        &self,
        peers: &[Arc<Peer>; 2],
        bytes: u64,
        is_urgent: bool,
    ) -> Option<[Option<Reservation>; 2]> {
        let purpose = HoldPurpose::UnreservedConversion { is_urgent };
        let reservations = reserve_peer_space(peers, [true; 2], bytes, purpose).await.ok()?;
        let has_space = bytes <= self.get_usage_for(purpose).free_bytes.saturating_sub(self.get_held_bytes());
        if !has_space {
            self.node.groups.store.request_space();
        }
        has_space.then_some(reservations)
    }

    pub async fn handle_release_space(self: Arc<Self>, request: ReleaseSpace) {
        self.space_holds.update_holds(|holds| holds.retain(|hold_id, _| !request.hold_ids.contains(hold_id)));
    }
}

/// Reserves `bytes` on those of `peers` for which `needs_space` is set.
pub async fn reserve_peer_space(
    peers: &[Arc<Peer>; 2],
    needs_space: [bool; 2],
    bytes: u64,
    purpose: HoldPurpose,
) -> Result<[Option<Reservation>; 2], Shortage> {
    let mut reservations = [None, None];
    // Reserving in the order of the server IDs prevents two writes from waiting for each other.
    for index in if peers[0].server_id < peers[1].server_id { [0, 1] } else { [1, 0] } {
        if needs_space[index] {
            reservations[index] = Some(match purpose {
                HoldPurpose::Write | HoldPurpose::AllocatedWrite => peers[index].reserve_space(bytes, purpose).await?,
                HoldPurpose::Conversion | HoldPurpose::UrgentConversion | HoldPurpose::UnreservedConversion { .. } => {
                    peers[index].hold_space(bytes, purpose).await?
                }
            });
        }
    }
    Ok(reservations)
}

#[derive(Default)]
struct Account {
    credit_bytes: u64,
    /// Bytes that were admitted against the credit, and that the peer has not received.
    used_bytes: u64,
}

#[derive(Debug, PartialEq)]
enum Decision {
    UseCredit,
    WaitForReply,
    AskForHold,
}

impl Account {
    fn try_use_credit(&mut self, bytes: u64) -> Decision {
        if bytes > self.credit_bytes {
            Decision::AskForHold
        } else if self.used_bytes + bytes > self.credit_bytes {
            Decision::WaitForReply
        } else {
            self.used_bytes += bytes;
            Decision::UseCredit
        }
    }
}

/// This primary's account of one peer's space.
#[derive(Default)]
pub struct PeerSpace {
    account: Mutex<Account>,
    credit_returned: Notify,
}

impl PeerSpace {
    pub fn set_credit_bytes(&self, credit_bytes: u64) {
        self.account.lock().credit_bytes = credit_bytes;
    }
}

/// Space on a peer for one record. Drop it once the peer has received the record.
pub struct Reservation {
    peer: Arc<Peer>,
    source: SpaceSource,
}

enum SpaceSource {
    Credit { bytes: u64 },
    Hold { hold_id: u64 },
}

impl Drop for Reservation {
    fn drop(&mut self) {
        match self.source {
            SpaceSource::Credit { bytes } => {
                self.peer.space.account.lock().used_bytes -= bytes;
                self.peer.space.credit_returned.notify_waiters();
            }
            SpaceSource::Hold { hold_id } => {
                let peer = self.peer.clone();
                self.peer.space_releases.submit(hold_id, move |hold_ids| release_holds(peer.clone(), hold_ids));
            }
        }
    }
}

async fn release_holds(peer: Arc<Peer>, hold_ids: Vec<u64>) -> Vec<()> {
    // A hold whose release is lost expires.
    let _ = peer.control.call(&ReleaseSpace { hold_ids }, CALL_TIMEOUT).await;
    Vec::new()
}

impl Peer {
    async fn reserve_space(self: &Arc<Self>, bytes: u64, purpose: HoldPurpose) -> Result<Reservation, Shortage> {
        loop {
            let credit_returned = pin!(self.space.credit_returned.notified());
            let decision = self.space.account.lock().try_use_credit(bytes);
            match decision {
                Decision::UseCredit => {
                    return Ok(Reservation { peer: self.clone(), source: SpaceSource::Credit { bytes } });
                }
                Decision::WaitForReply => credit_returned.await,
                Decision::AskForHold => return self.hold_space(bytes, purpose).await,
            }
        }
    }

    async fn hold_space(self: &Arc<Self>, bytes: u64, purpose: HoldPurpose) -> Result<Reservation, Shortage> {
        record_coverage("write: space held");
        let (hold_id, mut backoff) = (get_random_u64(), create_backoff());
        // Created first, so that the hold is released also if this future is abandoned.
        let reservation = Reservation { peer: self.clone(), source: SpaceSource::Hold { hold_id } };
        let request = HoldSpace { server_id: self.server_id, hold_id, bytes, purpose };
        loop {
            if let Some(Ok(response)) = self.call_watched(&request, CALL_TIMEOUT).await {
                self.space.set_credit_bytes(response.credit_bytes);
                return response.shortage.map_or(Ok(reservation), Err);
            }
            backoff.wait_for_retry().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_urgent_conversion_uses_the_reserves() {
        use HoldPurpose::{Conversion, UrgentConversion, Write};
        let policy = SpacePolicy { write_reserve_permille: 100, ..SpacePolicy::default() };
        for (available_bytes, fragment_bytes, expected) in
            [(130, 0, [130, 30, 130]), (60, 50, [60, 10, 70]), (0, 200, [0, 0, 10])]
        {
            let usage = Usage {
                stored_bytes: 1000 - available_bytes - fragment_bytes,
                fragment_bytes,
                available_bytes,
                attainable_bytes: available_bytes,
                overrun_bytes: 40,
                repair_bytes: available_bytes + 20,
                ..Usage::default()
            };
            assert_eq!(
                [Write, Conversion, UrgentConversion].map(|purpose| compute_hold_limit(&usage, policy, purpose)),
                expected
            );
        }
    }

    #[test]
    fn primary_keeps_at_most_its_credit_in_flight() {
        let mut account = Account { credit_bytes: 100, used_bytes: 0 };
        let decisions = [101, 60, 40, 1].map(|bytes| account.try_use_credit(bytes));
        assert_eq!(decisions, [Decision::AskForHold, Decision::UseCredit, Decision::UseCredit, Decision::WaitForReply]);
    }

    #[tokio::test(start_paused = true)]
    async fn shortage_lasts_until_the_server_gains_space_or_the_writes_end() {
        let (tracker, mut seconds) = (ShortageTracker::default(), Vec::new());
        for (delay_seconds, stored_bytes) in [(0, 100), (1, 100), (1, 101), (1, 90), (1, 90), (2, 90)] {
            tokio::time::advance(Duration::from_secs(delay_seconds)).await;
            seconds.push(tracker.record_write(20, &Usage { stored_bytes, ..Usage::default() }).as_secs());
        }
        assert_eq!(seconds, [0, 1, 2, 0, 1, 0]);
    }

    #[tokio::test(start_paused = true)]
    async fn holds_never_exceed_the_available_bytes_and_expire() {
        let holds = SpaceHolds::default();
        let results = [(1, 60), (1, 60), (2, 41), (3, 40)]
            .map(|(hold_id, bytes)| (holds.try_add_hold(hold_id, bytes, 100), holds.get_held_bytes()));
        assert_eq!(results, [(true, 60), (true, 60), (false, 60), (true, 100)]);
        tokio::time::advance(HOLD_LIFETIME).await;
        assert_eq!(holds.get_held_bytes(), 0);
    }
}
