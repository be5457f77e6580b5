//! The cluster's feature version, and the encodings that depend on it.
//!
//! postcard has no field names, so a program cannot skip a field that it does not know. A field with
//! `#[serde(with = "epochfs_types::since_v5")]` is therefore absent from the encodings before [`FeatureVersion::V5`],
//! and decodes from them as its default. `since_v2` to `since_v4` mark the stored fields of those versions.

use std::cell::Cell;
use std::fmt;

use serde::{Deserialize, Serialize};

/// The set of messages, records and leases that a cluster uses, or that a program supports.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum FeatureVersion {
    /// Release `d43210b`.
    #[default]
    V1 = 1,
    /// Release `75473a1`.
    V2 = 2,
    /// Release `5a3ec60`.
    V3 = 3,
    /// Release `c66a8388`.
    V4 = 4,
    /// Release 0.5.0.
    V5 = 5,
}

/// Starts a stored value of [`FeatureVersion::V2`]. It is an overlong varint, with which no value of `V1` starts.
const V2_PREFIX: [u8; 2] = [0x80, 0x00];
/// Starts a stored value of [`FeatureVersion::V3`]. It is a longer overlong varint.
const V3_PREFIX: [u8; 3] = [0x80, 0x80, 0x00];
/// Starts a stored value of [`FeatureVersion::V4`].
const V4_PREFIX: [u8; 4] = [0x80, 0x80, 0x80, 0x00];
/// Starts a stored value of [`FeatureVersion::V5`].
const V5_PREFIX: [u8; 5] = [0x80, 0x80, 0x80, 0x80, 0x00];

thread_local! {
    /// serde passes no context to the fields of a derived implementation.
    static ENCODING_VERSION: Cell<FeatureVersion> = const { Cell::new(FeatureVersion::LATEST) };
}

impl FeatureVersion {
    /// The version of a new cluster, and the highest that this program supports.
    pub const LATEST: Self = Self::V5;
    /// The version of the previous release. Older programs cannot connect, and a service whose stored state is older
    /// raises it with its first change. Only log replay and stored data therefore have a lower version.
    pub const OLDEST_RUNNING: Self = Self::V4;
    /// Every version, in ascending order.
    pub const ALL: [Self; 5] = [Self::V1, Self::V2, Self::V3, Self::V4, Self::V5];

    /// Returns the highest version whose number is at most `number`, or the first version.
    pub fn from_number(number: u16) -> Self {
        Self::ALL.into_iter().rfind(|version| *version as u16 <= number).unwrap_or_default()
    }

    /// Returns the reason and the remedy if this program cannot join a running cluster of this version, because it needs `oldest`.
    pub fn check_rolling_upgrade(self, oldest: Self) -> Result<(), String> {
        if self >= oldest {
            return Ok(());
        }
        Err(format!(
            "it has feature version {self}, and a rolling upgrade to this release needs {oldest}. Upgrade to release c66a8388 \
             and run its `epochfs upgrade finish` first, or stop all nodes and mounts and start them with this release"
        ))
    }

    fn get_stored_prefix(self) -> &'static [u8] {
        match self {
            Self::V1 => &[],
            Self::V2 => &V2_PREFIX,
            Self::V3 => &V3_PREFIX,
            Self::V4 => &V4_PREFIX,
            Self::V5 => &V5_PREFIX,
        }
    }

    /// Returns the version in whose encoding [`Self::encode_stored`] has produced `bytes`.
    pub fn detect_stored(bytes: &[u8]) -> Self {
        Self::ALL.into_iter().rfind(|version| bytes.starts_with(version.get_stored_prefix())).unwrap_or_default()
    }

    /// The `serialize_with` function of a field that reports a supported version. It encodes at most the
    /// version of the encoding, because the reader cannot decode a later one.
    pub fn serialize_supported<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::get_encoding().min(*self).serialize(serializer)
    }

    /// Returns the version whose encoding the current call of serde uses.
    pub fn get_encoding() -> Self {
        ENCODING_VERSION.get()
    }

    /// Runs `operation`, whose calls of serde use the encoding of this version.
    pub fn run_with_encoding<T>(self, operation: impl FnOnce() -> T) -> T {
        struct RestoreGuard(FeatureVersion);
        impl Drop for RestoreGuard {
            fn drop(&mut self) {
                ENCODING_VERSION.set(self.0);
            }
        }
        let _guard = RestoreGuard(ENCODING_VERSION.replace(self));
        operation()
    }

    /// Appends `value` to `buffer` in this version's encoding, which [`decode_stored`] recognizes.
    pub fn append_stored(self, mut buffer: Vec<u8>, value: &impl Serialize) -> Vec<u8> {
        buffer.extend_from_slice(self.get_stored_prefix());
        // `postcard::to_extend` would copy byte by byte.
        self.run_with_encoding(|| postcard::serialize_with_flavor(value, buffer))
            .expect("encoding into memory cannot fail")
    }

    /// Returns `value` in this version's encoding, which [`decode_stored`] recognizes.
    pub fn encode_stored(self, value: &impl Serialize) -> Vec<u8> {
        self.append_stored(Vec::new(), value)
    }
}

impl fmt::Display for FeatureVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (*self as u16).fmt(formatter)
    }
}

/// Decodes the result of [`FeatureVersion::encode_stored`] of any version.
pub fn decode_stored<'a, T: Deserialize<'a>>(
    bytes: &'a [u8],
) -> Result<T, impl std::error::Error + Send + Sync + use<T> + 'static> {
    let version = FeatureVersion::detect_stored(bytes);
    version.run_with_encoding(|| postcard::from_bytes(&bytes[version.get_stored_prefix().len()..]))
}

macro_rules! define_field_module {
    ($name:ident, $version:ident) => {
        #[doc = concat!("The `serde(with)` module of a field that [`FeatureVersion::", stringify!($version), "`] adds.")]
        pub mod $name {
            use serde::{Deserialize, Deserializer, Serialize, Serializer};

            use super::FeatureVersion;

            fn is_encoded() -> bool {
                FeatureVersion::get_encoding() >= FeatureVersion::$version
            }

            /// Encodes `value`, or no bytes.
            pub fn serialize<S: Serializer>(value: &impl Serialize, serializer: S) -> Result<S::Ok, S::Error> {
                if is_encoded() { value.serialize(serializer) } else { serializer.serialize_unit() }
            }

            /// Decodes the value, or returns its default.
            pub fn deserialize<'a, T: Deserialize<'a> + Default, D: Deserializer<'a>>(
                deserializer: D,
            ) -> Result<T, D::Error> {
                if is_encoded() {
                    T::deserialize(deserializer)
                } else {
                    <()>::deserialize(deserializer).map(|()| T::default())
                }
            }
        }
    };
}

define_field_module!(since_v2, V2);
define_field_module!(since_v3, V3);
define_field_module!(since_v4, V4);
define_field_module!(since_v5, V5);

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Row {
        first: u32,
        #[serde(with = "since_v2")]
        added: Vec<u32>,
        #[serde(with = "since_v3")]
        added_later: u32,
        #[serde(with = "since_v4")]
        added_in_v4: bool,
        #[serde(with = "since_v5")]
        added_in_v5: bool,
        last: u32,
    }

    #[test]
    fn added_field_is_stored_only_from_its_version() {
        for first in [0, 1, 127, 128, 16_384] {
            let create_row = |added: &[u32], added_later, added_in_v4, added_in_v5| Row {
                first,
                added: added.to_vec(),
                added_later,
                added_in_v4,
                added_in_v5,
                last: 9,
            };
            let [v1_bytes, v2_bytes, v3_bytes, v4_bytes, v5_bytes] =
                FeatureVersion::ALL.map(|version| version.encode_stored(&create_row(&[7], 8, true, true)));
            assert_eq!(v1_bytes, postcard::to_vec(&(first, 9u32)).unwrap());
            assert_eq!(v2_bytes, postcard::to_vec(&(V2_PREFIX, first, vec![7u32], 9u32)).unwrap());
            assert_eq!(decode_stored::<Row>(&v1_bytes).unwrap(), create_row(&[], 0, false, false));
            assert_eq!(decode_stored::<Row>(&v2_bytes).unwrap(), create_row(&[7], 0, false, false));
            assert_eq!(decode_stored::<Row>(&v3_bytes).unwrap(), create_row(&[7], 8, false, false));
            assert_eq!(decode_stored::<Row>(&v4_bytes).unwrap(), create_row(&[7], 8, true, false));
            assert_eq!(decode_stored::<Row>(&v5_bytes).unwrap(), create_row(&[7], 8, true, true));
        }
    }

    #[test]
    fn supported_version_is_limited_to_the_encoding() {
        #[derive(Serialize, Deserialize)]
        struct Report(#[serde(serialize_with = "FeatureVersion::serialize_supported")] FeatureVersion);
        for version in FeatureVersion::ALL {
            let bytes = version.encode_stored(&(1u32, Report(FeatureVersion::LATEST)));
            assert_eq!(decode_stored::<(u32, Report)>(&bytes).unwrap().1.0, version);
        }
    }
}
