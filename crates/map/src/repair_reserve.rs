//! Decides whether coded data must reserve the space of three copies, or only the space for the repair of two servers.

use std::collections::{BTreeMap, BTreeSet};

use epochfs_types::{FeatureVersion, MAX_WIDTH, PARITY_COUNT, ServerId};

use crate::{ClusterMap, Server, ServerState};

/// The servers do not receive exactly equal parts of a repair.
const IMBALANCE_PERMILLE: u64 = 20;
/// The largest part of the pool that the reserve covers.
const MAX_LOST_PERMILLE: u64 = 1000 * PARITY_COUNT as u64 / (MAX_WIDTH - PARITY_COUNT) as u64;

/// The part of each server that only repairs may use, while coded data reserves no copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RepairReserve {
    /// Thousandths of a server's usable space. From feature version 5 it is that of equal servers, so that added capacity
    /// never raises it. See [`Self::cover_loss`].
    pub permille: u64,
    /// The thousandths with which the other servers' reserves hold the data of the two largest in a full pool.
    pub max_permille: u64,
    /// Whether each fragment has a spare after two losses, and the reserve holds their data. Otherwise it applies only
    /// to a server that has got more coded data than it can convert, before the pool's servers changed.
    pub has_spare_domains: bool,
    /// Whether the widest code has a failure domain for each fragment. Otherwise most failures need conversions.
    pub has_full_width: bool,
}

impl RepairReserve {
    /// Raises [`Self::permille`], at most to [`Self::max_permille`], until servers with a total of `surviving_bytes`
    /// reserve the `lost_bytes` that others store.
    pub fn cover_loss(self, lost_bytes: u64, surviving_bytes: u64) -> Self {
        let lost_permille = lost_bytes.saturating_mul(1000).div_ceil(surviving_bytes.max(1));
        let permille = lost_permille.saturating_add(IMBALANCE_PERMILLE).min(self.max_permille).max(self.permille);
        Self { permille, ..self }
    }

    /// Returns `bytes` times [`Self::permille`].
    pub fn scale_bytes(self, bytes: u64) -> u64 {
        (u128::from(bytes) * u128::from(self.permille) / 1000) as u64
    }
}

impl ClusterMap {
    /// Returns the reserve for `servers`, a version of the server table, or `None` if no data has ever been coded.
    ///
    /// A server that is down counts, so that a restart changes no server's space.
    pub fn compute_repair_reserve(&self, servers: &BTreeMap<ServerId, Server>) -> Option<RepairReserve> {
        let active_servers = Vec::from_iter(servers.values().filter(|server| server.state == ServerState::Active));
        let domain_count = BTreeSet::from_iter(active_servers.iter().map(|server| &server.failure_domain)).len();
        if self.feature_version < FeatureVersion::V4 || !self.coding.was_enabled {
            return None;
        }
        // Data follows the weights, and in a full pool the capacities.
        let compute_lost_permille = |get_size: fn(&Server) -> u64| {
            let mut sizes = Vec::from_iter(active_servers.iter().map(|server| u128::from(get_size(server))));
            sizes.sort_unstable();
            let lost_size: u128 = sizes.iter().rev().take(PARITY_COUNT).sum();
            (1000 * lost_size).div_ceil(sizes.iter().sum::<u128>().max(1)) as u64
        };
        let lost_permille = compute_lost_permille(|server| server.weight.into())
            .max(compute_lost_permille(|server| server.capacity_bytes));
        // With so unequal servers, the code is narrow or off, and the reserve would cost more than it saves. A server
        // that cannot reserve its copies then keeps the reserve of equal servers, which an addition does not raise.
        let is_affordable = lost_permille <= MAX_LOST_PERMILLE;
        let equal_permille = (1000 * PARITY_COUNT as u64).div_ceil(active_servers.len().max(1) as u64);
        let equal_permille = equal_permille.min(MAX_LOST_PERMILLE) + IMBALANCE_PERMILLE;
        let max_permille = if is_affordable { lost_permille + IMBALANCE_PERMILLE } else { equal_permille };
        let follows_data = self.feature_version >= FeatureVersion::V5;
        Some(RepairReserve {
            permille: if follows_data { equal_permille.min(max_permille) } else { max_permille },
            max_permille,
            has_spare_domains: is_affordable && domain_count >= MAX_WIDTH + PARITY_COUNT,
            has_full_width: domain_count >= MAX_WIDTH,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserve_of_unequal_servers_follows_their_data() {
        let reserve = RepairReserve { permille: 187, max_permille: 251, has_spare_domains: true, has_full_width: true };
        for (lost_bytes, expected_permille) in [(0, 187), (167, 187), (200, 220), (231, 251), (u64::MAX, 251)] {
            assert_eq!(reserve.cover_loss(lost_bytes, 1000).permille, expected_permille);
        }
    }
}
