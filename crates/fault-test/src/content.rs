//! Self-describing, incompressible file contents.

use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

use crate::history::BlockValue;

pub const BLOCK_SIZE_BYTES: usize = 64 * 1024;

/// Fills `block` with the ID of its write, and with bytes that depend on that ID and on the block's index.
pub fn fill_block(block: &mut [u8], write_id: u64, block_index: u64) {
    block[..8].copy_from_slice(&write_id.to_le_bytes());
    SmallRng::seed_from_u64(write_id ^ block_index.rotate_right(16)).fill_bytes(&mut block[8..]);
}

/// Returns the write that `block` came from.
pub fn identify_block(block: &[u8], block_index: u64) -> BlockValue {
    if block.iter().all(|byte| *byte == 0) {
        return BlockValue::Zeros;
    }
    let Some(write_id) = block.first_chunk().map(|bytes| u64::from_le_bytes(*bytes)) else { return BlockValue::Mixed };
    let mut expected_block = vec![0; BLOCK_SIZE_BYTES];
    fill_block(&mut expected_block, write_id, block_index);
    if block == expected_block { BlockValue::Write(write_id) } else { BlockValue::Mixed }
}

/// Returns the contents of the checkpoint file with this ID: between 1 byte and 12 MiB.
pub fn create_checkpoint(checkpoint_id: u64) -> Vec<u8> {
    let mut generator = SmallRng::seed_from_u64(checkpoint_id);
    let mut data = vec![0; 1 + generator.next_u32() as usize % (12 << 20)];
    generator.fill_bytes(&mut data);
    data
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn block_of_two_writes_or_of_another_index_is_mixed() {
        let (mut first, mut second) = (vec![0; BLOCK_SIZE_BYTES], vec![0; BLOCK_SIZE_BYTES]);
        fill_block(&mut first, 1, 5);
        fill_block(&mut second, 2, 5);
        assert_eq!(identify_block(&first, 5), BlockValue::Write(1));
        assert_eq!(identify_block(&first, 6), BlockValue::Mixed);
        first[BLOCK_SIZE_BYTES - 16..].copy_from_slice(&second[BLOCK_SIZE_BYTES - 16..]);
        assert_eq!(identify_block(&first, 5), BlockValue::Mixed);
    }
}
