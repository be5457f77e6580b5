//! The pool's capacity, and its room for conversions, while coded data reserves no copies.

use std::collections::BTreeMap;

use epochfs_map::{ClusterMap, Server, ServerState};
use epochfs_protocol::map::Capacity;
use epochfs_runtime::{Safeguard, is_safeguard_enabled};
use epochfs_types::{MAX_WIDTH, PARITY_COUNT, REPLICA_COUNT, ServerId};

use super::reserve_loans::{ReserveAccount, compute_loans};
use super::{PoolSpace, ServerSpace};

/// Data is converted for its age only while more than this part of the pool is available.
const CONVERSION_ROOM_DIVISOR: u64 = 4;

/// The thousandths of the coded extents' copies, and of their fragments, for which the servers need space.
#[derive(Clone, Copy)]
pub(super) struct CodedDemand {
    pub copy_permille: u64,
    pub fragment_permille: u64,
}

fn scale_bytes(bytes: u64, numerator: u64, denominator: u64) -> u64 {
    (u128::from(bytes) * u128::from(numerator)).checked_div(denominator.into()).map_or(0, |bytes| bytes as u64)
}

/// Divides the free space of each of `servers` whose coded data reserves no copies into available bytes and a reserve.
pub(super) fn distribute_repair_reserve(map: &ClusterMap, servers: &mut BTreeMap<ServerId, ServerSpace>) {
    let is_unreserved = |space: &&mut ServerSpace| {
        space.server.is_in_service() && space.statistics.coding.repair_reserve_bytes.is_some()
    };
    let spaces = Vec::from_iter(servers.values_mut().filter(is_unreserved));
    let Some(base_reserve) = spaces.first().and_then(|_| map.compute_repair_reserve(&map.servers)) else { return };
    let get_free_bytes =
        |space: &ServerSpace| space.statistics.available_bytes.saturating_add(space.get_repair_reserve_bytes());
    // Larger servers raise the reserve only once they store more than the others.
    let active_spaces = spaces.iter().filter(|space| space.server.state == ServerState::Active);
    let mut sizes = Vec::from_iter(
        active_spaces
            .map(|space| (space.get_total_bytes().saturating_sub(get_free_bytes(space)), space.get_total_bytes())),
    );
    sizes.sort_unstable();
    let (surviving_sizes, lost_sizes) = sizes.split_at(sizes.len().saturating_sub(PARITY_COUNT));
    let reserve = base_reserve.cover_loss(
        lost_sizes.iter().map(|(used_bytes, _)| *used_bytes).fold(0, u64::saturating_add),
        surviving_sizes.iter().map(|(_, total_bytes)| *total_bytes).fold(0, u64::saturating_add),
    );
    let accounts = Vec::from_iter(spaces.iter().map(|space| ReserveAccount {
        total_bytes: space.get_total_bytes(),
        free_bytes: get_free_bytes(space).saturating_sub(space.statistics.backfill_reserved_bytes),
        share_bytes: reserve.scale_bytes(space.get_total_bytes()),
        fragment_share_bytes: scale_bytes(space.fragment_bytes, reserve.permille, 1000 - reserve.permille),
        is_writable: space.server.state == ServerState::Active && space.record.liveness.is_usable(),
    }));
    for ((space, account), loan_bytes) in spaces.into_iter().zip(&accounts).zip(compute_loans(&accounts)) {
        space.reserve_share_bytes = account.share_bytes;
        space.reserve_loan_bytes = loan_bytes * i64::from(is_safeguard_enabled(Safeguard::ReserveLoan));
        let free_bytes = get_free_bytes(space);
        let reserve_bytes = account.share_bytes.saturating_sub_signed(space.reserve_loan_bytes).min(free_bytes);
        // The server subtracts the loan from its share of `base_reserve`, which is all that its map shows.
        let extra_bytes = account.share_bytes - base_reserve.scale_bytes(account.total_bytes);
        space.reserve_loan_bytes = space.reserve_loan_bytes.saturating_sub_unsigned(extra_bytes);
        space.statistics.available_bytes = free_bytes - reserve_bytes;
        space.statistics.coding.repair_reserve_bytes = Some(reserve_bytes);
    }
}

impl PoolSpace<'_> {
    pub fn has_unreserved_data(&self) -> bool {
        let mut servers = self.servers.values().filter(|space| space.server.is_in_service());
        servers.any(|space| space.statistics.coding.repair_reserve_bytes.is_some())
    }

    /// Returns the mean bytes of a group's coded extents.
    fn get_coded_group_bytes(&self) -> u64 {
        self.group_bytes - self.replicated_group_bytes + self.unreserved_group_bytes
    }

    /// Returns the thousandths of the coded data that stay coded by policy.
    pub(super) fn get_permanent_permille(&self) -> u64 {
        let live_servers = self.servers.values().filter(|space| space.server.down_since.is_none());
        let permanent_bytes: u64 = live_servers.map(|space| space.statistics.coding.permanent_bytes).sum();
        let coded_bytes = self.get_coded_group_bytes().saturating_mul(self.state.map.groups.len() as u64);
        scale_bytes(permanent_bytes.min(coded_bytes), 1000, coded_bytes)
    }

    /// Returns the available bytes that conversions for age may take, for the pool's replicated `capacity`.
    fn get_conversion_room_bytes(&self, capacity: Capacity) -> u64 {
        let total_bytes = capacity.total_bytes + self.get_fixed_bytes(|_| true);
        capacity.available_bytes.saturating_sub(total_bytes / CONVERSION_ROOM_DIVISOR)
    }

    /// Returns whether coded data that has reserved nothing is converted for its age.
    pub fn has_conversion_room(&self) -> bool {
        self.get_conversion_room_bytes(self.compute_replicated_capacity()) > 0
            && !self.servers.values().any(|space| space.is_full_member())
    }

    /// Returns what `df` shows. The used bytes are those of the files, and the available ones fit in any form, also after
    /// the conversions that the pool has room for. The total therefore grows with the data that stays coded.
    pub fn compute_capacity(&self) -> Capacity {
        let capacity @ Capacity { total_bytes, available_bytes } = self.compute_replicated_capacity();
        let coded_bytes = self.unreserved_group_bytes.saturating_mul(self.state.map.groups.len() as u64);
        let used_bytes = total_bytes.saturating_sub(available_bytes).saturating_add(coded_bytes);
        let fixed_bytes = self.get_fixed_bytes(|_| true);
        let growth_bytes =
            scale_bytes(coded_bytes.saturating_sub(fixed_bytes), 1000 - self.get_permanent_permille(), 1000);
        let available_bytes = available_bytes - growth_bytes.min(self.get_conversion_room_bytes(capacity));
        let total_bytes = match self.has_unreserved_data() {
            true => (total_bytes + fixed_bytes).max(used_bytes.saturating_add(available_bytes)),
            false => total_bytes,
        };
        Capacity { total_bytes, available_bytes }
    }

    /// Returns the thousandths of their length that all coded extents reserve for the draining ones of `servers`.
    ///
    /// It is too high by the extents that name several of them. The fragments that the conversions release are the margin
    /// for servers with more than the mean share. Data that stays coded needs only the space of the moved fragments.
    pub fn estimate_drain_permille(&self, servers: &BTreeMap<ServerId, Server>) -> u64 {
        // The fragments of a store that an empty one has replaced are rebuilt in the repair reserve.
        let is_rebuilt =
            |server: &Server| server.was_active_at_loss && is_safeguard_enabled(Safeguard::RebuildWithoutCopies);
        let is_draining = |server_id| {
            servers.get(server_id).is_some_and(|server| server.state == ServerState::Draining && !is_rebuilt(server))
        };
        let total_bytes: u64 = self.servers.values().map(|space| space.fragment_bytes).sum();
        let draining_servers = self.servers.iter().filter(|(server_id, _)| is_draining(*server_id));
        let draining_bytes: u64 = draining_servers.map(|(_, space)| space.fragment_bytes).sum();
        let named_bytes = draining_bytes.saturating_mul(MAX_WIDTH as u64).min(total_bytes);
        let permanent_permille = self.get_permanent_permille();
        let copy_count = (self.state.map.groups.len() * REPLICA_COUNT) as u64;
        let copy_bytes = self.get_coded_group_bytes().saturating_mul(copy_count);
        scale_bytes(named_bytes, 1000 - permanent_permille, total_bytes)
            + scale_bytes(draining_bytes, permanent_permille, copy_bytes)
    }

    /// Returns the bytes that `server_id` would need for `group_count` groups, and those that it could use.
    pub(super) fn estimate_server_bytes(
        &self,
        server_id: ServerId,
        group_count: u64,
        demand: CodedDemand,
    ) -> (u64, u64) {
        let group_bytes =
            self.replicated_group_bytes + scale_bytes(self.get_coded_group_bytes(), demand.copy_permille, 1000);
        let space = &self.servers[&server_id];
        let fragment_bytes = scale_bytes(space.fragment_bytes, demand.fragment_permille, 1000);
        (group_bytes.saturating_mul(group_count).saturating_add(fragment_bytes), space.get_total_bytes())
    }
}
