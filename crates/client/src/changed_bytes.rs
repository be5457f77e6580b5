//! Finds the parts of written pages that differ from the file.

use std::ops::Range;

/// Returns the spans of the changed bytes on both sides of the unchanged byte that is nearest to the middle of `part`.
///
/// It returns `None` if all bytes of `part` have changed. Those beyond `old_data` count as unchanged.
pub fn split_at_unchanged_bytes(part: Range<usize>, data: &[u8], old_data: &[u8]) -> Option<Vec<Range<usize>>> {
    let is_changed = |index: &usize| old_data.get(*index).is_some_and(|old_byte| *old_byte != data[*index]);
    let middle_index = part.start.midpoint(part.end);
    let split_index =
        part.clone().filter(|index| !is_changed(index)).min_by_key(|index| index.abs_diff(middle_index))?;
    let find_span = |mut half: Range<usize>| Some(half.clone().find(is_changed)?..half.rfind(is_changed)? + 1);
    Some([part.start..split_index, split_index..part.end].into_iter().filter_map(find_span).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn halves_have_all_changed_bytes() {
        assert_eq!(split_at_unchanged_bytes(0..9, b".x.x...xx", b"........"), Some(vec![1..4, 7..8]));
        assert_eq!(split_at_unchanged_bytes(0..2, b"..", b".."), Some(vec![]));
        assert_eq!(split_at_unchanged_bytes(1..3, b".xx.", b"...."), None);
    }
}
