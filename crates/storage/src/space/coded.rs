//! The space that coded data takes on this server. It performs no I/O.
//!
//! | Pool | A coded extent reserves | Writes leave free | Fragments |
//! |---|---|---|---|
//! | Without two spare failure domains | Its length | Nothing | Are released for a write that waits |
//! | With them, or if the copies do not fit | What drains will convert | The repair reserve | Count as stored |

use epochfs_map::RepairReserve;
use epochfs_protocol::map::SpacePolicy;
use epochfs_runtime::{Safeguard, is_safeguard_enabled};
use epochfs_store::Usage;
use epochfs_types::MAX_EXTENT_BYTES;

/// A holder has ample space while its used bytes are at most this multiple of its available bytes.
const MAX_USED_TO_AVAILABLE_RATIO: u64 = 3;
/// A holder without ample space refuses puts once less than this part of its fragments' bytes is available.
const REFUSAL_FRAGMENT_DIVISOR: u64 = 4;
/// The same for a part of its used bytes.
const REFUSAL_USED_DIVISOR: u64 = 64;

#[derive(Clone, Copy, Debug, Default)]
pub struct CodedSpace {
    /// From the last reply to a heartbeat.
    pub policy: SpacePolicy,
    /// From the map.
    pub pool_reserve: Option<RepairReserve>,
    /// `None` while coded extents reserve their copies.
    active_reserve: Option<RepairReserve>,
}

/// Returns the bytes that the store can hold, including its fragments.
fn sum_usable_bytes(usage: &Usage) -> u64 {
    usage.stored_bytes - usage.overcommitted_bytes + usage.fragment_bytes + usage.attainable_bytes
}

fn has_ample_space(usage: &Usage, available_bytes: u64, new_bytes: u64) -> bool {
    usage.stored_bytes + usage.fragment_bytes + new_bytes
        <= MAX_USED_TO_AVAILABLE_RATIO * available_bytes.saturating_sub(new_bytes)
}

impl CodedSpace {
    /// A leader that has not evaluated the pool yet changes neither the loan nor the reservation of a drain.
    pub fn set_policy(&mut self, policy: SpacePolicy) {
        let SpacePolicy { drain_reserve_permille, reserve_loan_bytes, .. } =
            if self.is_unreserved() && !policy.has_unreserved_data { self.policy } else { policy };
        self.policy = SpacePolicy { drain_reserve_permille, reserve_loan_bytes, ..policy };
    }

    /// Applies a change of the other fields, or of the store's `usage`.
    pub fn update_reserve(&mut self, usage: &Usage) {
        self.active_reserve =
            self.pool_reserve.filter(|reserve| reserve.has_spare_domains || !self.can_reserve_copies(usage, *reserve));
    }

    /// A pool that has lost its spare domains may have more coded data than three copies' space. To reserve that would
    /// refuse all writes and repairs, and convert data that a policy keeps coded.
    fn can_reserve_copies(&self, usage: &Usage, reserve: RepairReserve) -> bool {
        let (usable_bytes, converted_bytes) =
            (sum_usable_bytes(usage), usage.stored_bytes - usage.reserved_bytes + usage.coded_bytes);
        let share_bytes = reserve.scale_bytes(usable_bytes);
        let fits = if usage.coded_bytes <= share_bytes {
            // The repair reserve would take more space from writes than the copies do.
            converted_bytes <= usable_bytes + usage.overrun_bytes
        } else if self.is_unreserved() || (self.policy.has_unreserved_data && reserve.has_full_width) {
            // The data exceeds what the pool has admitted with copies, so their reservations must leave space for writes.
            // The margin also prevents oscillation.
            converted_bytes + usage.fragment_bytes + share_bytes <= usable_bytes
        } else {
            converted_bytes + usage.fragment_bytes <= usable_bytes + usage.overrun_bytes
        };
        fits || !is_safeguard_enabled(Safeguard::CopyReservationCheck)
    }

    pub fn is_unreserved(&self) -> bool {
        self.active_reserve.is_some()
    }

    /// Returns whether any member of this server's groups may lack the reservation of a conversion.
    pub fn has_unreserved_members(&self) -> bool {
        self.is_unreserved() || self.policy.has_unreserved_data
    }

    /// Returns whether extents are converted for their age.
    pub fn permits_expiry(&self) -> bool {
        !self.has_unreserved_members()
            || self.policy.has_conversion_room
            || !is_safeguard_enabled(Safeguard::ConversionRoom)
    }

    /// Returns the thousandths of each coded extent's length that are reserved.
    pub fn get_reserved_permille(&self) -> u64 {
        match self.active_reserve {
            None => 1000,
            Some(_) if !is_safeguard_enabled(Safeguard::DrainReservation) => 0,
            Some(_) => self.policy.drain_reserve_permille.min(1000),
        }
    }

    /// Returns this server's share of the pool's repair reserve.
    pub fn get_reserve_share_bytes(&self, usage: &Usage) -> u64 {
        self.active_reserve.map_or(0, |reserve| reserve.scale_bytes(sum_usable_bytes(usage)))
    }

    /// Returns the free bytes that only repairs may use.
    pub fn get_repair_reserve_bytes(&self, usage: &Usage) -> u64 {
        match self.is_unreserved() && is_safeguard_enabled(Safeguard::RepairReserve) {
            true => self.get_reserve_share_bytes(usage).saturating_sub_signed(self.policy.reserve_loan_bytes),
            false => 0,
        }
    }

    /// Returns `usage` with the fragments as stored bytes, if no conversion would gain space by releasing them.
    pub fn count_fixed_fragments(&self, usage: Usage) -> Usage {
        match self.is_unreserved() {
            true => Usage { stored_bytes: usage.stored_bytes + usage.fragment_bytes, fragment_bytes: 0, ..usage },
            false => usage,
        }
    }

    /// Returns whether a holder with `available_bytes` accepts a fragment of `new_bytes`.
    pub fn accepts_fragment(&self, usage: &Usage, available_bytes: u64, new_bytes: u64) -> bool {
        if self.is_unreserved() {
            return new_bytes <= available_bytes;
        }
        // Conversions must be able to release fragments before writes have to wait for that.
        let headroom_bytes = (usage.fragment_bytes / REFUSAL_FRAGMENT_DIVISOR)
            .max(usage.stored_bytes / REFUSAL_USED_DIVISOR)
            .max(2 * MAX_EXTENT_BYTES);
        has_ample_space(usage, available_bytes, new_bytes) || new_bytes + headroom_bytes <= available_bytes
    }

    /// Returns whether a holder's extents should be converted in idle time, because as much again would not fit.
    pub fn needs_fragment_space(&self, usage: &Usage) -> bool {
        // Space that compaction can free is no reason for a conversion.
        let available_bytes = usage.attainable_bytes;
        !self.accepts_fragment(usage, available_bytes, 0)
            || !has_ample_space(usage, available_bytes, 0) && available_bytes < usage.fragment_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIB: u64 = 1 << 30;

    /// Returns the usage of a store with 100 GiB, whose coded extents reserve their length.
    fn create_usage(replicated_gib: u64, coded_gib: u64, fragment_gib: u64) -> Usage {
        let required_gib = replicated_gib + coded_gib + fragment_gib;
        Usage {
            stored_bytes: (replicated_gib + coded_gib) * GIB,
            coded_bytes: coded_gib * GIB,
            reserved_bytes: coded_gib * GIB,
            fragment_bytes: fragment_gib * GIB,
            attainable_bytes: 100u64.saturating_sub(required_gib) * GIB,
            overcommitted_bytes: required_gib.saturating_sub(100) * GIB,
            ..Usage::default()
        }
    }

    #[test]
    fn holder_that_reserves_copies_codes_a_checkpoint_in_a_nearly_full_pool() {
        let space = CodedSpace::default();
        for (usage, expected) in [
            (create_usage(87, 6, 2), (true, false)),
            (create_usage(0, 56, 23), (true, true)),
            (create_usage(0, 67, 28), (false, true)),
            (create_usage(99, 0, 0), (false, true)),
        ] {
            let results =
                (space.accepts_fragment(&usage, usage.attainable_bytes, 1), space.needs_fragment_space(&usage));
            assert_eq!(results, expected, "{usage:?}");
        }
    }

    #[test]
    fn without_spare_domains_a_server_reserves_copies_only_if_they_fit_beside_its_fragments() {
        // Each row starts in the mode that the previous one has left.
        let mut space = CodedSpace::default();
        for (has_spare_domains, (replicated_gib, coded_gib), expected_bytes) in [
            (false, (10, 60), 0),
            (false, (10, 61), 20 * GIB),
            (false, (10, 41), 20 * GIB),
            (false, (10, 40), 0),
            (true, (10, 10), 20 * GIB),
            (false, (55, 20), 0),
        ] {
            space.pool_reserve =
                Some(RepairReserve { permille: 200, max_permille: 200, has_spare_domains, has_full_width: true });
            let usage = create_usage(replicated_gib, coded_gib, 30);
            space.update_reserve(&usage);
            assert_eq!(
                (space.is_unreserved(), space.get_repair_reserve_bytes(&usage)),
                (expected_bytes > 0, expected_bytes)
            );
        }
        // A server that joins such a pool is not filled by the reservations of the groups that it receives.
        space.policy.has_unreserved_data = true;
        for (coded_gib, is_unreserved) in [(80, false), (81, true)] {
            space.update_reserve(&create_usage(0, coded_gib, 0));
            assert_eq!(space.is_unreserved(), is_unreserved);
        }
    }
}
