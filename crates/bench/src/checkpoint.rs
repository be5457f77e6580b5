//! The files of a checkpoint, and the byte ranges that each rank writes.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::data::compute_word;
use crate::slabs;

/// Size of the header of [`Pattern::Irregular`] and [`Pattern::Slabs`], which is aligned to neither blocks nor pages.
pub(crate) const HEADER_BYTES: u64 = 2_008;

/// How the ranks' data is arranged in files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Pattern {
    /// One file per rank
    FilePerProcess,
    /// One shared file, with one contiguous segment per rank
    #[value(alias = "shared")]
    Segments,
    /// One shared file, in which the ranks' records alternate
    Interleaved,
    /// As a model writes: one file per rank, with uneven sizes, records of all sizes, a header that is rewritten last,
    /// and a rename
    Irregular,
    /// As NetCDF and HDF5 write: one shared file, in which each rank writes an uneven slab of each large and small
    /// variable, with holes between the variables and a header that is rewritten last
    Slabs,
}

/// Which ranks share a mount or library client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Placement {
    /// Each client has a block of consecutive ranks
    Consecutive,
    /// Consecutive ranks are on different clients
    RoundRobin,
}

impl Pattern {
    /// Returns the default size of one write. That of interleaved records is aligned to neither blocks nor pages.
    /// For irregular records, it is the maximum, and for slabs the mean of the large ones.
    pub fn get_default_record_bytes(self) -> u64 {
        match self {
            Self::FilePerProcess | Self::Segments => 1 << 20,
            Self::Interleaved => 47_008,
            Self::Irregular | Self::Slabs => 4 << 20,
        }
    }
}

impl std::fmt::Display for Pattern {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// Determines the names and all bytes of a checkpoint's files.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Checkpoint {
    /// Selects the directory and the data.
    pub seed: u64,
    /// The arrangement in files.
    pub pattern: Pattern,
    /// The assignment of ranks to clients. It does not affect the files.
    pub placement: Placement,
    /// Number of writers, on all machines together. It is positive.
    pub rank_count: u32,
    /// Number of the ranks that verify slabs, if it differs from `rank_count`. It is positive.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub read_rank_count: Option<u32>,
    /// Bytes that each rank writes, on average.
    pub rank_bytes: u64,
    /// Bytes per write, which is positive. A rank's last record, and any irregular record, can be shorter.
    /// Slabs vary around it.
    pub record_bytes: u64,
}

impl Checkpoint {
    /// Returns a checkpoint with new data, round-robin ranks and the pattern's default record size.
    pub fn generate(pattern: Pattern, rank_count: u32, rank_bytes: u64) -> Self {
        // JSON readers represent integers below 2^53 exactly.
        let seed = rand::random_range(0..1 << 48);
        let record_bytes = pattern.get_default_record_bytes();
        Self {
            seed,
            pattern,
            placement: Placement::RoundRobin,
            rank_count,
            read_rank_count: None,
            rank_bytes,
            record_bytes,
        }
    }

    /// Returns the directory of the files, relative to the target's directory.
    pub fn get_directory(&self) -> String {
        format!("checkpoint-{}", self.seed)
    }

    /// Returns the bytes of all ranks.
    pub fn get_total_bytes(&self) -> u64 {
        self.rank_bytes * u64::from(self.rank_count)
    }

    /// Returns the number of the ranks that verify the checkpoint.
    pub fn get_read_rank_count(&self) -> u32 {
        self.read_rank_count.unwrap_or(self.rank_count)
    }

    /// Returns the number of files.
    pub fn get_file_count(&self) -> u32 {
        if matches!(self.pattern, Pattern::FilePerProcess | Pattern::Irregular) { self.rank_count } else { 1 }
    }

    pub(crate) fn get_file_index(&self, rank: u32) -> u32 {
        rank % self.get_file_count()
    }

    /// Irregular files have 0.25 to 1.75 times the mean size. The deviations of each pair of files cancel, so machines
    /// with the same even number of consecutive ranks write the same number of bytes.
    pub(crate) fn get_file_size(&self, file_index: u32) -> u64 {
        if self.pattern == Pattern::Slabs {
            return slabs::iter_variables(*self).last().unwrap_or(slabs::get_header(self)).end;
        }
        let mean_size = self.get_total_bytes() / u64::from(self.get_file_count());
        if self.pattern != Pattern::Irregular || file_index | 1 >= self.rank_count {
            return mean_size;
        }
        let deviation = compute_word(!self.seed, u64::from(file_index / 2)) % (mean_size / 4 * 3 + 1);
        if file_index & 1 == 0 { mean_size + deviation } else { mean_size - deviation }
    }

    pub(crate) fn get_file_path(&self, file_index: u32) -> String {
        format!("{}/{}-{file_index}", self.get_directory(), self.pattern)
    }

    /// Returns the path of an irregular file until it is complete.
    pub(crate) fn get_temporary_path(&self, file_index: u32) -> String {
        self.get_file_path(file_index) + ".tmp"
    }

    pub(crate) fn get_file_seed(&self, file_index: u32) -> u64 {
        compute_word(self.seed, u64::from(file_index) + 1)
    }

    /// Returns the length of the record that follows the first `position` bytes of `rank`, if the file is long enough.
    /// The lengths of irregular records are log-uniform.
    fn get_record_length(&self, rank: u32, position: u64) -> u64 {
        match (self.pattern, position) {
            (Pattern::Irregular, 0) => HEADER_BYTES.min(self.record_bytes),
            (Pattern::Irregular, _) => {
                let exponent = compute_word(!self.get_file_seed(rank), position) as f64 / u64::MAX as f64;
                (self.record_bytes as f64).powf(exponent) as u64
            }
            _ => self.record_bytes,
        }
    }

    /// Returns the ranges of a file that no rank writes, in order.
    pub(crate) fn list_holes(self) -> Vec<Range<u64>> {
        if self.pattern == Pattern::Slabs { slabs::iter_holes(self).collect() } else { Vec::new() }
    }

    /// Returns whether the first record of `rank` is a header, which it rewrites last.
    pub(crate) fn has_header(&self, rank: u32) -> bool {
        self.pattern == Pattern::Irregular || (self.pattern == Pattern::Slabs && rank == 0)
    }

    /// Returns the ranges that `rank` writes to its file, in order.
    pub(crate) fn iter_records(self, rank: u32) -> Box<dyn Iterator<Item = Range<u64>> + Send> {
        let (rank_count, rank_index) = (u64::from(self.rank_count), u64::from(rank));
        match self.pattern {
            Pattern::FilePerProcess | Pattern::Irregular => Box::new(self.iter_positions(rank)),
            Pattern::Segments => Box::new(self.iter_positions(rank).map(move |Range { start, end }| {
                rank_index * self.rank_bytes + start..rank_index * self.rank_bytes + end
            })),
            Pattern::Interleaved => Box::new(self.iter_positions(rank).map(move |Range { start, end }| {
                let offset = start * rank_count + rank_index * (end - start);
                offset..offset + (end - start)
            })),
            Pattern::Slabs => Box::new(slabs::iter_slabs(self, rank, self.rank_count)),
        }
    }

    /// Returns the ranges that `rank` verifies, in order, without holes.
    pub(crate) fn iter_verified_ranges(self, rank: u32) -> Box<dyn Iterator<Item = Range<u64>> + Send> {
        match self.read_rank_count {
            Some(rank_count) => Box::new(slabs::iter_slabs(self, rank, rank_count)),
            None => self.iter_records(rank),
        }
    }

    /// Divides the bytes of `rank` into records.
    fn iter_positions(self, rank: u32) -> impl Iterator<Item = Range<u64>> {
        let rank_bytes = if self.pattern == Pattern::Irregular { self.get_file_size(rank) } else { self.rank_bytes };
        let mut position = 0;
        std::iter::from_fn(move || {
            let length = self.get_record_length(rank, position).min(rank_bytes - position);
            position += length;
            (length > 0).then_some(position - length..position)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranks_write_every_byte_of_every_file_once() {
        for pattern in [Pattern::FilePerProcess, Pattern::Segments, Pattern::Interleaved, Pattern::Irregular] {
            let checkpoint = Checkpoint { seed: 1, record_bytes: 7, ..Checkpoint::generate(pattern, 3, 100) };
            let mut write_counts = Vec::from_iter(
                (0..checkpoint.get_file_count()).map(|index| vec![0; checkpoint.get_file_size(index) as usize]),
            );
            for rank in 0..checkpoint.rank_count {
                for offset in checkpoint.iter_records(rank).flatten() {
                    write_counts[checkpoint.get_file_index(rank) as usize][offset as usize] += 1;
                }
            }
            assert_eq!(write_counts.concat(), [1; 300], "{pattern}");
        }
    }

    #[test]
    fn irregular_files_are_uneven_and_have_records_from_bytes_to_megabytes() {
        let checkpoint = Checkpoint { seed: 1, ..Checkpoint::generate(Pattern::Irregular, 128, 16 << 20) };
        let sizes = Vec::from_iter((0..128).map(|index| checkpoint.get_file_size(index)));
        assert_eq!(sizes.iter().sum::<u64>(), checkpoint.get_total_bytes());
        assert!(sizes.iter().min() < Some(&(8 << 20)) && sizes.iter().max() > Some(&(24 << 20)), "{sizes:?}");
        let lengths = Vec::from_iter(
            (0..8).flat_map(|rank| checkpoint.iter_records(rank)).map(|record| record.end - record.start),
        );
        assert!(lengths.iter().min() < Some(&8) && lengths.iter().max() > Some(&(2 << 20)), "{lengths:?}");
    }
}
