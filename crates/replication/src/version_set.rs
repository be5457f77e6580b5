//! Sets of versions, stored as ranges.

use epochfs_types::{Version, VersionRange};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

/// A set of versions. The stored range `a..b` stands for the versions `v` with `a < v <= b`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionSet(RangeSet<Version>);

impl VersionSet {
    /// Adds the versions of `range`, which may be empty.
    pub fn insert(&mut self, range: VersionRange) {
        if range.after < range.until {
            self.0.insert(range.after..range.until);
        }
    }

    /// Removes the versions of `range`, which may be empty.
    pub fn remove(&mut self, range: VersionRange) {
        if range.after < range.until {
            self.0.remove(range.after..range.until);
        }
    }

    /// Returns whether the set has no version.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the disjoint ranges in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = VersionRange> + '_ {
        self.0.iter().map(|range| VersionRange { after: range.start, until: range.end })
    }
}

impl FromIterator<VersionRange> for VersionSet {
    fn from_iter<I: IntoIterator<Item = VersionRange>>(ranges: I) -> Self {
        let mut set = Self::default();
        ranges.into_iter().for_each(|range| set.insert(range));
        set
    }
}
