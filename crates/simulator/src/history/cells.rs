//! The division of a file into cells, and the bytes that identify a write.

use std::ops::Range;

use epochfs_types::BLOCK_SIZE_BYTES;

const HEADER_BYTES: usize = 8;

/// The contents of a cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CellValue {
    /// A hole.
    Zeros,
    /// The bytes of the mutation with this ID.
    Data(usize),
}

/// The offsets at which operations on one file start and end.
#[derive(Clone, Debug)]
pub struct CellLayout {
    /// Distinguishes the file's bytes from those of other files.
    file_id: u16,
    /// Ascending, from 0 to the largest size. Every block boundary is among them.
    boundaries: Vec<u64>,
    /// Whether a mutation stores the same bytes in every cell, so that an append need not know its offset.
    is_uniform: bool,
}

impl CellLayout {
    /// Divides `block_count` blocks at their boundaries, and at those `offsets` that leave room for a header.
    pub fn new(file_id: u16, block_count: u64, offsets: impl IntoIterator<Item = u64>) -> Self {
        let mut boundaries: Vec<_> = (0..=block_count).map(|index| index * BLOCK_SIZE_BYTES).collect();
        for offset in offsets {
            if boundaries.iter().all(|boundary| boundary.abs_diff(offset) >= HEADER_BYTES as u64) {
                boundaries.push(offset);
            }
        }
        boundaries.sort_unstable();
        Self { file_id, boundaries, is_uniform: false }
    }

    /// Creates `cell_count` cells of `cell_bytes`, which divides the block size.
    pub fn create_uniform(file_id: u16, cell_count: usize, cell_bytes: u64) -> Self {
        let boundaries = (0..=cell_count as u64).map(|index| index * cell_bytes).collect();
        Self { file_id, boundaries, is_uniform: true }
    }

    /// Returns the number of cells.
    pub fn get_cell_count(&self) -> usize {
        self.boundaries.len() - 1
    }

    /// Returns the file offsets of `cells`.
    pub fn get_offsets(&self, cells: Range<usize>) -> Range<u64> {
        self.boundaries[cells.start]..self.boundaries[cells.end]
    }

    /// Returns the number of cells of a file with `size` bytes.
    pub fn count_cells(&self, size: u64) -> Result<usize, String> {
        self.boundaries.binary_search(&size).map_err(|_| format!("wrong size: no call has ended at offset {size}"))
    }

    /// Returns the cells of each block.
    pub fn iter_blocks(&self) -> impl Iterator<Item = Range<usize>> {
        let starts = &self.boundaries[..self.get_cell_count()];
        let blocks = starts.chunk_by(|first, second| first / BLOCK_SIZE_BYTES == second / BLOCK_SIZE_BYTES);
        blocks.scan(0, |start, block| Some(std::mem::replace(start, *start + block.len())..*start))
    }

    /// Returns the bytes that the mutation `id` stores in `cells`.
    pub fn encode_cells(&self, id: usize, cells: Range<usize>) -> Vec<u8> {
        let offsets = self.get_offsets(cells.clone());
        let mut data = vec![0; (offsets.end - offsets.start) as usize];
        for cell in cells {
            let Range { start, end } = self.get_offsets(cell..cell + 1);
            let cell_tag = if self.is_uniform { 0 } else { cell as u64 };
            let header = id as u64 | cell_tag << 32 | u64::from(self.file_id) << 48;
            let (words, remainder) =
                data[(start - offsets.start) as usize..(end - offsets.start) as usize].as_chunks_mut();
            for (index, word) in words.iter_mut().enumerate() {
                *word = header.wrapping_add((index as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15)).to_le_bytes();
            }
            remainder.fill(id as u8 | 1);
        }
        data
    }

    /// Returns the values of the first of `cells`, as many as `data` has.
    pub(super) fn decode_cells(&self, cells: Range<usize>, data: &[u8]) -> Result<Vec<CellValue>, String> {
        let start_offset = self.boundaries[cells.start];
        let end_cell = self.count_cells(start_offset + data.len() as u64)?;
        if end_cell > cells.end {
            return Err(format!("a read of cells {cells:?} returned the cells up to {end_cell}"));
        }
        let decode_cell = |cell: usize| {
            let offsets = self.get_offsets(cell..cell + 1);
            let bytes = &data[(offsets.start - start_offset) as usize..(offsets.end - start_offset) as usize];
            let id = u32::from_le_bytes(*bytes.first_chunk().expect("a cell has a header")) as usize;
            match id {
                0 if bytes.iter().fold(0, |bits, byte| bits | byte) == 0 => Ok(CellValue::Zeros),
                1.. if bytes == self.encode_cells(id, cell..cell + 1) => Ok(CellValue::Data(id)),
                _ => Err(format!("wrong bytes: no write stored what was read at offsets {offsets:?} (cell {cell})")),
            }
        };
        (cells.start..end_cell).map(decode_cell).collect()
    }
}
