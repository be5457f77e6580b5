//! Orders appends after the calls that have seen a larger file. See `journal/bugs/append-order.md`.
//!
//! A file can grow without a record in the group of its former end. An append that chose its offset earlier may still
//! take effect there, as if it had preceded the growth, unless another call has used the range since.

use std::collections::BTreeMap;

use epochfs_protocol::storage::AppendToken;
use epochfs_types::{DataId, Epoch};

/// With more files, a group forgets them all, and invalidates its token.
const MAX_FILE_COUNT: usize = 1024;

/// The sizes that reads and plain writes have shown to a group's primary.
///
/// It is only in memory, because a new configuration invalidates all tokens.
#[derive(Debug, Default)]
pub struct SizeObservations {
    token: AppendToken,
    sizes: BTreeMap<DataId, u64>,
}

impl SizeObservations {
    /// Records that a call in the configuration of `epoch` relies on a file size of at least `size`.
    pub fn record_size(&mut self, epoch: Epoch, data_id: DataId, size: u64) {
        self.enter_configuration(epoch);
        self.sizes.entry(data_id).and_modify(|known_size| *known_size = size.max(*known_size)).or_insert(size);
        if self.sizes.len() > MAX_FILE_COUNT {
            self.sizes.clear();
            self.token.sequence += 1;
        }
    }

    /// Checks an append at `offset`, whose sender had `token` before its size query. The error is the current token.
    ///
    /// An observed size can be outdated by a truncation or a lost write, so it only forces another size query.
    pub fn check_append(
        &mut self,
        epoch: Epoch,
        (data_id, offset): (DataId, u64),
        token: AppendToken,
    ) -> Result<(), AppendToken> {
        self.enter_configuration(epoch);
        if self.sizes.get(&data_id).is_some_and(|size| *size > offset) {
            self.sizes.remove(&data_id);
            self.token.sequence += 1;
        }
        if token.epoch >= self.token.epoch && token.sequence == self.token.sequence { Ok(()) } else { Err(self.token) }
    }

    fn enter_configuration(&mut self, epoch: Epoch) {
        if epoch > self.token.epoch {
            *self = Self { token: AppendToken { epoch, sequence: 0 }, sizes: BTreeMap::new() };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EPOCH: Epoch = Epoch(5);
    const INITIAL_TOKEN: AppendToken = AppendToken { epoch: Epoch(6), sequence: 0 };

    #[test]
    fn observation_refuses_every_earlier_append_below_it_and_no_later_one() {
        let mut observations = SizeObservations::default();
        observations.record_size(EPOCH, DataId(1), 100);
        assert_eq!(observations.check_append(EPOCH, (DataId(1), 100), INITIAL_TOKEN), Ok(()));
        let token = observations.check_append(EPOCH, (DataId(1), 99), INITIAL_TOKEN).unwrap_err();
        assert_eq!(observations.check_append(EPOCH, (DataId(1), 99), token), Ok(()));
        assert_eq!(observations.check_append(EPOCH, (DataId(1), 99), INITIAL_TOKEN), Err(token));
    }

    #[test]
    fn forgotten_observations_invalidate_the_token() {
        let mut observations = SizeObservations::default();
        (0..=MAX_FILE_COUNT as u64).for_each(|id| observations.record_size(EPOCH, DataId(id), 100));
        assert!(observations.sizes.is_empty());
        for epoch in [EPOCH, Epoch(7)] {
            assert!(observations.check_append(epoch, (DataId(1), 0), INITIAL_TOKEN).is_err());
        }
    }
}
