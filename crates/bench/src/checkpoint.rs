//! The files of a checkpoint, and the byte ranges that each rank writes.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::data::compute_word;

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
}

impl Pattern {
    /// Returns the default size of one write. That of interleaved records is aligned to neither blocks nor pages.
    pub fn get_default_record_bytes(self) -> u64 {
        match self {
            Self::FilePerProcess | Self::Segments => 1 << 20,
            Self::Interleaved => 47_008,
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
    /// Number of writers, on all machines together. It is positive.
    pub rank_count: u32,
    /// Bytes that each rank writes.
    pub rank_bytes: u64,
    /// Bytes per write, which is positive. A rank's last record can be shorter.
    pub record_bytes: u64,
}

impl Checkpoint {
    /// Returns a checkpoint with new data and the pattern's default record size.
    pub fn generate(pattern: Pattern, rank_count: u32, rank_bytes: u64) -> Self {
        // JSON readers represent integers below 2^53 exactly.
        let seed = rand::random_range(0..1 << 48);
        Self { seed, pattern, rank_count, rank_bytes, record_bytes: pattern.get_default_record_bytes() }
    }

    /// Returns the directory of the files, relative to the target's directory.
    pub fn get_directory(&self) -> String {
        format!("checkpoint-{}", self.seed)
    }

    /// Returns the bytes of all ranks.
    pub fn get_total_bytes(&self) -> u64 {
        self.rank_bytes * u64::from(self.rank_count)
    }

    pub(crate) fn get_file_count(&self) -> u32 {
        if self.pattern == Pattern::FilePerProcess { self.rank_count } else { 1 }
    }

    pub(crate) fn get_file_index(&self, rank: u32) -> u32 {
        rank % self.get_file_count()
    }

    pub(crate) fn get_file_size(&self) -> u64 {
        self.get_total_bytes() / u64::from(self.get_file_count())
    }

    pub(crate) fn get_file_path(&self, file_index: u32) -> String {
        format!("{}/{}-{file_index}", self.get_directory(), self.pattern)
    }

    pub(crate) fn get_file_seed(&self, file_index: u32) -> u64 {
        compute_word(self.seed, u64::from(file_index) + 1)
    }

    /// Returns the ranges that `rank` writes to its file, in order.
    pub(crate) fn iter_records(self, rank: u32) -> impl Iterator<Item = Range<u64>> {
        (0..self.rank_bytes).step_by(self.record_bytes as usize).map(move |position| {
            let length = self.record_bytes.min(self.rank_bytes - position);
            let offset = match self.pattern {
                Pattern::FilePerProcess => position,
                Pattern::Segments => u64::from(rank) * self.rank_bytes + position,
                Pattern::Interleaved => position * u64::from(self.rank_count) + u64::from(rank) * length,
            };
            offset..offset + length
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranks_write_every_byte_of_every_file_once() {
        for pattern in [Pattern::FilePerProcess, Pattern::Segments, Pattern::Interleaved] {
            let checkpoint = Checkpoint { seed: 1, pattern, rank_count: 3, rank_bytes: 100, record_bytes: 7 };
            let mut write_counts =
                vec![vec![0; checkpoint.get_file_size() as usize]; checkpoint.get_file_count() as usize];
            for rank in 0..checkpoint.rank_count {
                for offset in checkpoint.iter_records(rank).flatten() {
                    write_counts[checkpoint.get_file_index(rank) as usize][offset as usize] += 1;
                }
            }
            assert_eq!(write_counts.concat(), [1; 300], "{pattern}");
        }
    }
}
