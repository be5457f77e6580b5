//! Versions, and sets of them as bit masks.

use std::ops::{BitAnd, BitOr, Sub};

/// Limit of the sequence numbers in one configuration, including 0.
pub(crate) const SEQUENCE_COUNT: u8 = 8;
pub(crate) const CONFIGURATION_COUNT: u8 = 16;

/// The position of a record. Sequence 0 stands for the installation of a configuration.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Version {
    /// Configurations are numbered from 1, in the order of their activation.
    pub configuration: u8,
    pub sequence: u8,
}

impl Version {
    pub const ZERO: Self = Self::get_start(0);

    pub const fn get_start(configuration: u8) -> Self {
        Self { configuration, sequence: 0 }
    }

    pub fn get_successor(self) -> Self {
        Self { sequence: self.sequence + 1, ..self }
    }

    fn to_index(self) -> u8 {
        self.configuration * SEQUENCE_COUNT + self.sequence
    }

    fn from_index(index: u32) -> Self {
        Self { configuration: index as u8 / SEQUENCE_COUNT, sequence: index as u8 % SEQUENCE_COUNT }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct VersionSet(u128);

impl VersionSet {
    /// Returns the versions `v` with `ZERO < v <= last_version`.
    pub fn up_to(last_version: Version) -> Self {
        Self(u128::MAX >> (127 - last_version.to_index()) & !1)
    }

    /// Returns the versions `v` with `after < v <= until`.
    pub fn between(after: Version, until: Version) -> Self {
        Self::up_to(until) - Self::up_to(after)
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn insert(&mut self, version: Version) {
        self.0 |= 1 << version.to_index();
    }

    /// Returns [`Version::ZERO`] for the empty set.
    pub fn get_highest(self) -> Version {
        Version::from_index((self.0 | 1).ilog2())
    }

    /// Returns the elements from `first_version` on.
    pub fn select_from(self, first_version: Version) -> Self {
        Self(self.0 & u128::MAX << first_version.to_index())
    }

    pub fn iter(mut self) -> impl Iterator<Item = Version> {
        std::iter::from_fn(move || {
            let version = (!self.is_empty()).then(|| Version::from_index(self.0.trailing_zeros()))?;
            self.0 &= self.0 - 1;
            Some(version)
        })
    }
}

impl FromIterator<Version> for VersionSet {
    fn from_iter<I: IntoIterator<Item = Version>>(versions: I) -> Self {
        Self(versions.into_iter().fold(0, |mask, version| mask | 1 << version.to_index()))
    }
}

impl BitAnd for VersionSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl BitOr for VersionSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl Sub for VersionSet {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}
