//! Distributes the pool's repair reserve over the servers. It performs no I/O.
//!
//! A repair can put copies on any server, so only the sum of the reserves matters for them. A server that is fuller than
//! the others borrows a part of its reserve, and the others keep as much more. The sum stays the same whatever clients
//! write before the next heartbeat.

/// A server borrows until this part of its space is available, or the pool's part if that is less.
const TARGET_AVAILABLE_DIVISOR: i128 = 10;

/// The space of one server, without a loan.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct ReserveAccount {
    pub total_bytes: u64,
    /// The free bytes that no backfill has reserved.
    pub free_bytes: u64,
    /// Its share of the pool's reserve.
    pub share_bytes: u64,
    /// The part of `share_bytes` that it cannot borrow, because rebuilt fragments may have no other spare.
    pub fragment_share_bytes: u64,
    /// Whether it takes new data. Otherwise it neither lends nor borrows, but the others cover what it has borrowed.
    pub is_writable: bool,
}

impl ReserveAccount {
    fn get_balance_bytes(&self) -> i128 {
        let balance_bytes = i128::from(self.free_bytes) - i128::from(self.share_bytes);
        if self.is_writable { balance_bytes } else { balance_bytes.min(0) }
    }
}

/// Returns the bytes by which the reserve of each of `accounts` is below its share. A lender's are negative.
pub(super) fn compute_loans(accounts: &[ReserveAccount]) -> Vec<i64> {
    let writable_accounts = accounts.iter().filter(|account| account.is_writable);
    let pool_bytes = writable_accounts.map(|account| i128::from(account.total_bytes)).sum::<i128>().max(1);
    let available_bytes = accounts.iter().map(ReserveAccount::get_balance_bytes).sum::<i128>();
    let target_bytes = available_bytes.clamp(0, pool_bytes / TARGET_AVAILABLE_DIVISOR);
    let compute_excess_bytes = |account: &ReserveAccount| match account.is_writable {
        true => account.get_balance_bytes() - scale_bytes(account.total_bytes.into(), target_bytes, pool_bytes),
        false => 0,
    };
    let compute_borrowed_bytes = |account: &ReserveAccount| {
        let max_bytes = account.share_bytes.saturating_sub(account.fragment_share_bytes);
        (-compute_excess_bytes(account)).clamp(0, max_bytes.into())
    };
    let compute_debt_bytes = |account| compute_borrowed_bytes(account).max(-account.get_balance_bytes());
    let excess_bytes: i128 = accounts.iter().map(|account| compute_excess_bytes(account).max(0)).sum();
    let debt_bytes = accounts.iter().map(compute_debt_bytes).sum::<i128>().min(excess_bytes);
    let compute_loan = |account| {
        let lent_bytes = scale_bytes(compute_excess_bytes(account).max(0), debt_bytes, excess_bytes.max(1));
        (compute_borrowed_bytes(account) - lent_bytes).clamp(i64::MIN.into(), i64::MAX.into()) as i64
    };
    accounts.iter().map(compute_loan).collect()
}

fn scale_bytes(bytes: i128, numerator: i128, denominator: i128) -> i128 {
    bytes.saturating_mul(numerator) / denominator
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn create_account(free_bytes: u64) -> ReserveAccount {
        ReserveAccount { total_bytes: 1000, free_bytes, share_bytes: 200, fragment_share_bytes: 0, is_writable: true }
    }

    #[test]
    fn only_a_nearly_full_server_borrows() {
        for (free_bytes, expected) in [
            ([300, 600, 900], [0, 0, 0]),
            ([200, 500, 900], [100, -25, -75]),
            ([150, 250, 350], [100, 0, -100]),
            ([100, 150, 250], [100, 50, -50]),
        ] {
            assert_eq!(compute_loans(&free_bytes.map(create_account)), expected, "{free_bytes:?}");
        }
    }

    #[test]
    fn writes_cannot_take_the_sum_of_the_shares_or_the_space_for_fragments() {
        let mut random = SmallRng::seed_from_u64(0);
        for _ in 0..10_000 {
            let accounts = [(); 12].map(|()| ReserveAccount {
                fragment_share_bytes: random.random_range(0..300),
                is_writable: random.random_bool(0.9),
                ..create_account(random.random_range(0..500))
            });
            let mut writable_bytes = 0;
            for (account, loan_bytes) in accounts.iter().zip(compute_loans(&accounts)) {
                let reserve_bytes = account.share_bytes.checked_add_signed(-loan_bytes).unwrap();
                assert!(reserve_bytes >= account.fragment_share_bytes.min(account.share_bytes), "{accounts:?}");
                writable_bytes += account.free_bytes.saturating_sub(reserve_bytes) * u64::from(account.is_writable);
            }
            let expected_bytes = accounts.iter().map(ReserveAccount::get_balance_bytes).sum::<i128>().max(0) as u64;
            assert!(writable_bytes.abs_diff(expected_bytes) <= 12, "{writable_bytes} bytes fit in {accounts:?}");
        }
    }
}
