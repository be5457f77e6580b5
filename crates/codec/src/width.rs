//! The choice of a short payload's width. See `journal/design/short-coded-writes.md`.

use epochfs_types::{MIN_WIDTH, REPLICA_COUNT};

use crate::{FRAGMENT_ALIGNMENT_BYTES, Geometry};

/// What the request and the index entry of one fragment are worth, in stored bytes.
const FRAGMENT_COST_BYTES: usize = 8 << 10;

/// Returns the width up to `max_width` that stores `payload_bytes` at the lowest cost, or `None` if copies cost less.
///
/// A wider code has less parity, but more padding and more requests.
pub fn choose_width(payload_bytes: usize, max_width: usize) -> Option<usize> {
    let compute_cost = |width| width * (Geometry::new(payload_bytes, width).fragment_bytes + FRAGMENT_COST_BYTES);
    let (cost, width) = (MIN_WIDTH..=max_width).map(|width| (compute_cost(width), width)).min()?;
    (cost < REPLICA_COUNT * payload_bytes.next_multiple_of(FRAGMENT_ALIGNMENT_BYTES)).then_some(width)
}

#[cfg(test)]
mod tests {
    use epochfs_types::MAX_WIDTH;

    use super::*;

    #[test]
    fn width_grows_with_the_payload() {
        let widths = [32_768, 40_960, 47_008, 3 * 47_008, 256 << 10].map(|bytes| choose_width(bytes, MAX_WIDTH));
        assert_eq!(widths, [None, Some(4), Some(5), Some(7), Some(10)]);
        assert_eq!([3, 4, 6].map(|max_width| choose_width(256 << 10, max_width)), [None, Some(4), Some(6)]);
    }
}
