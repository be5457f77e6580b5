//! Checks the SIMD kernels that the library selects for this processor. Wrong parity would have valid checksums.

use std::sync::OnceLock;

use epochfs_types::{MAX_WIDTH, PARITY_COUNT};
use rusty_erasure::kernel::Kernels;
use rusty_erasure::{Coder, Matrix};

/// Covers the unrolled loop of every kernel, its loop over single registers, and its scalar remainder.
const VECTOR_BYTES: usize = 1024 + 64 + 32 + 16 + 7;

/// The kernels for this processor do not compute the code.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the {kernel_name} kernels of the erasure code compute a wrong test vector on this processor")]
pub struct KernelError {
    kernel_name: &'static str,
}

/// Checks this processor's kernels, once. Call it at start-up: after an error, every use of the code panics.
pub fn verify_processor_kernels() -> Result<(), KernelError> {
    static RESULT: OnceLock<Result<(), KernelError>> = OnceLock::new();
    RESULT.get_or_init(|| verify_kernels(rusty_erasure::best_kernels(), MAX_WIDTH, VECTOR_BYTES)).clone()
}

pub(crate) fn create_coder(kernels: Kernels, data_fragment_count: usize) -> Coder {
    let matrix = Matrix::reed_solomon(data_fragment_count, PARITY_COUNT);
    matrix.and_then(|matrix| Coder::with_kernels(matrix, kernels)).expect("every permitted width has a matrix")
}

/// Implements the format's definition without the library.
pub(crate) fn compute_parity_by_formula(data_fragments: &[Vec<u8>]) -> [Vec<u8>; PARITY_COUNT] {
    let multiply_by_two = |value: u8| value << 1 ^ if value >= 0x80 { 0x1d } else { 0 };
    let compute_parity = |offset: usize| {
        let bytes = data_fragments.iter().rev().map(|fragment| fragment[offset]);
        bytes.fold((0, 0), |(sum, weighted_sum), byte| (sum ^ byte, multiply_by_two(weighted_sum) ^ byte))
    };
    let (sums, weighted_sums) = (0..data_fragments[0].len()).map(compute_parity).unzip();
    [sums, weighted_sums]
}

/// Compares the parity of fragments of `length` bytes, and the decoding of each data fragment, with the formula.
fn verify_kernels(kernels: Kernels, width: usize, length: usize) -> Result<(), KernelError> {
    let (data_fragment_count, kernel_name) = (width - PARITY_COUNT, kernels.name);
    let coder = create_coder(kernels, data_fragment_count);
    let create_byte = |index: usize| ((index as u64 + 1).pow(2).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8;
    let create_fragment = |index| Vec::from_iter((index * length..(index + 1) * length).map(create_byte));
    let mut fragments = Vec::from_iter((0..data_fragment_count).map(create_fragment));
    fragments.extend(compute_parity_by_formula(&fragments));
    let is_encoded = {
        let mut outputs = [(); PARITY_COUNT].map(|()| vec![0; length]);
        let inputs = Vec::from_iter(fragments[..data_fragment_count].iter().map(Vec::as_slice));
        coder.encode(&inputs, &mut outputs.each_mut().map(Vec::as_mut_slice)).is_ok()
            && outputs == fragments[data_fragment_count..]
    };
    let is_decoded = |first_index: usize| {
        let (missing_indexes, mut outputs) = ([first_index, first_index + 1], [(); 2].map(|()| vec![0; length]));
        let get_part = |index| (!missing_indexes.contains(&index)).then(|| fragments[index].as_slice());
        let parts = Vec::from_iter((0..width).map(get_part));
        coder.recover(&parts, &missing_indexes, &mut outputs.each_mut().map(Vec::as_mut_slice)).is_ok()
            && outputs == fragments[first_index..first_index + 2]
    };
    if is_encoded && (0..data_fragment_count).all(is_decoded) { Ok(()) } else { Err(KernelError { kernel_name }) }
}

#[cfg(test)]
mod tests {
    use epochfs_types::MIN_WIDTH;

    use super::*;

    #[test]
    fn every_kernel_of_this_processor_matches_the_formula() {
        let names = ["scalar", "ssse3", "avx2", "gfni", "neon"];
        let all_kernels = Vec::from_iter(names.into_iter().filter_map(rusty_erasure::kernels_named));
        let kernel_names = Vec::from_iter(all_kernels.iter().map(|kernels| kernels.name));
        assert!(kernel_names.contains(&rusty_erasure::best_kernels().name), "only {kernel_names:?} are tested");
        for kernels in all_kernels {
            for width in MIN_WIDTH..=MAX_WIDTH {
                for length in (1..=260).chain([VECTOR_BYTES, 4096, 65_536]) {
                    assert_eq!(verify_kernels(kernels, width, length), Ok(()), "width {width}, length {length}");
                }
            }
        }
    }

    #[test]
    fn kernel_with_one_wrong_bit_is_refused() {
        let mut kernels = Kernels::scalar();
        kernels.encode = |tables, inputs, outputs| {
            (Kernels::scalar().encode)(tables, inputs, outputs);
            outputs[0][VECTOR_BYTES - 1] ^= 1;
        };
        assert_eq!(verify_kernels(kernels, MAX_WIDTH, VECTOR_BYTES), Err(KernelError { kernel_name: kernels.name }));
    }
}
