//! The sizes that a kernel inode can have had during a period.

use std::ops::RangeInclusive;

/// Beyond this many ranges, the two lowest ones are merged.
const MAX_RANGE_COUNT: usize = 16;

/// A superset of the inserted sizes, as sorted and disjoint ranges.
#[derive(Debug)]
pub struct SizeHistory(Vec<RangeInclusive<u64>>);

impl SizeHistory {
    pub fn new(size: u64) -> Self {
        Self(vec![size..=size])
    }

    pub fn from_ranges(ranges: Vec<RangeInclusive<u64>>) -> Self {
        Self(ranges)
    }

    pub fn list_ranges(&self) -> Vec<RangeInclusive<u64>> {
        self.0.clone()
    }

    pub fn contains(&self, size: u64) -> bool {
        self.0.iter().any(|range| range.contains(&size))
    }

    pub fn has_several_sizes(&self) -> bool {
        self.0.first().map(RangeInclusive::start) != self.0.last().map(RangeInclusive::end)
    }

    pub fn insert(&mut self, size: u64) {
        let index = self.0.partition_point(|range| *range.end() < size);
        if self.0.get(index).is_none_or(|range| *range.start() > size) {
            self.0.insert(index, size..=size);
        }
        if self.0.len() > MAX_RANGE_COUNT {
            let lowest_range = self.0.remove(0);
            self.0[0] = *lowest_range.start()..=*self.0[0].end();
        }
    }

    /// Removes the sizes outside `bounds`, and inserts both bounds.
    pub fn restrict_to(&mut self, bounds: RangeInclusive<u64>) {
        self.0.retain_mut(|range| {
            *range = *range.start().max(bounds.start())..=*range.end().min(bounds.end());
            !RangeInclusive::is_empty(range)
        });
        self.insert(*bounds.start());
        self.insert(*bounds.end());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn size_between_two_sizes_is_excluded() {
        let mut history = SizeHistory::new(100);
        history.insert(200);
        assert_eq!([100, 150, 200].map(|size| history.contains(size)), [true, false, true]);
        assert!(history.has_several_sizes());
        history.restrict_to(200..=200);
        assert!(!history.contains(100) && !history.has_several_sizes());
    }

    #[test]
    fn merged_ranges_keep_every_inserted_size() {
        let (mut history, sizes) = (SizeHistory::new(0), (0..100).map(|index| index * 37 % 101 * 10));
        sizes.clone().for_each(|size| history.insert(size));
        assert_eq!(history.0.len(), MAX_RANGE_COUNT);
        assert!(sizes.clone().all(|size| history.contains(size)));
        history.restrict_to(300..=2000);
        assert!(sizes.clone().all(|size| history.contains(size) == (size >= 300)));
    }
}
