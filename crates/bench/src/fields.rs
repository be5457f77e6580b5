//! The fields that analysis jobs read: byte ranges of very different sizes, of which a few are read most often.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;

use crate::{Checkpoint, Operation};

const MIN_FIELD_BYTES: f64 = 40.0 * 1024.0;
const MAX_FIELD_BYTES: f64 = 4.0 * 1024.0 * 1024.0;

/// The fields of a checkpoint, most popular first. All processes compute the same table.
pub(crate) struct FieldTable {
    /// Each field's file index and range.
    fields: Vec<(u32, Range<u64>)>,
    popularity: Zipf<f64>,
}

impl FieldTable {
    /// Returns the table that `operation` needs, if any.
    pub fn create_for_operation(checkpoint: &Checkpoint, operation: Operation) -> Result<Option<Arc<Self>>> {
        let Operation::ReadFields { skew, .. } = operation else { return Ok(None) };
        Ok(Some(Arc::new(Self::new(checkpoint, skew)?)))
    }

    /// Divides each file into fields with log-uniform sizes. Popularity has a Zipf distribution with `exponent`.
    fn new(checkpoint: &Checkpoint, exponent: f64) -> Result<Self> {
        let mut random = StdRng::seed_from_u64(checkpoint.seed);
        let mut fields = Vec::new();
        for file_index in 0..checkpoint.get_file_count() {
            let (mut offset, file_size) = (0, checkpoint.get_file_size(file_index));
            while offset < file_size {
                let length = random.random_range(MIN_FIELD_BYTES.ln()..MAX_FIELD_BYTES.ln()).exp() as u64;
                fields.push((file_index, offset..file_size.min(offset + length)));
                offset += length;
            }
        }
        fields.shuffle(&mut random);
        let popularity =
            Zipf::new(fields.len() as f64, exponent).with_context(|| format!("invalid skew {exponent}"))?;
        Ok(Self { fields, popularity })
    }

    pub fn choose_field(&self) -> (u32, Range<u64>) {
        self.fields[rand::rng().sample(self.popularity) as usize - 1].clone()
    }
}
