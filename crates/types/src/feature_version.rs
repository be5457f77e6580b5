//! The cluster's feature version, and the encodings that depend on it.
//!
//! postcard has no field names, so a program cannot skip a field that it does not know. A field with
//! `#[serde(with = "epochfs_types::since_v2")]` is therefore absent from the encoding of [`FeatureVersion::V1`], and
//! decodes as its default.

use std::cell::Cell;
use std::fmt;

use serde::{Deserialize, Serialize};

/// The set of messages, records and leases that a cluster uses, or that a program supports.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum FeatureVersion {
    /// Release 0.1.
    #[default]
    V1 = 1,
    /// Release 0.2.
    V2 = 2,
}

/// Starts a stored value of [`FeatureVersion::V2`]. It is an overlong varint, with which no value of `V1` starts.
const V2_PREFIX: [u8; 2] = [0x80, 0x00];

thread_local! {
    /// serde passes no context to the fields of a derived implementation.
    static ENCODING_VERSION: Cell<FeatureVersion> = const { Cell::new(FeatureVersion::LATEST) };
}

impl FeatureVersion {
    /// The version of a new cluster, and the highest that this program supports.
    pub const LATEST: Self = Self::V2;

    /// Returns the highest version whose number is at most `number`, or the first version.
    pub fn from_number(number: u16) -> Self {
        if number >= Self::V2 as u16 { Self::V2 } else { Self::V1 }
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
        if self >= Self::V2 {
            buffer.extend_from_slice(&V2_PREFIX);
        }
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
    let (version, bytes) =
        bytes.strip_prefix(&V2_PREFIX).map_or((FeatureVersion::V1, bytes), |rest| (FeatureVersion::V2, rest));
    version.run_with_encoding(|| postcard::from_bytes(bytes))
}

/// The `serde(with)` module of a field that [`FeatureVersion::V1`] lacks.
pub mod since_v2 {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::{ENCODING_VERSION, FeatureVersion};

    /// Encodes `value`, or no bytes.
    pub fn serialize<S: Serializer>(value: &impl Serialize, serializer: S) -> Result<S::Ok, S::Error> {
        if ENCODING_VERSION.get() >= FeatureVersion::V2 {
            value.serialize(serializer)
        } else {
            serializer.serialize_unit()
        }
    }

    /// Decodes the value, or returns its default.
    pub fn deserialize<'a, T: Deserialize<'a> + Default, D: Deserializer<'a>>(deserializer: D) -> Result<T, D::Error> {
        if ENCODING_VERSION.get() >= FeatureVersion::V2 { T::deserialize(deserializer) } else { Ok(T::default()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Row {
        first: u32,
        #[serde(with = "since_v2")]
        added: Vec<u32>,
        last: u32,
    }

    #[test]
    fn added_field_is_stored_only_from_version_2() {
        for first in [0, 1, 127, 128, 16_384] {
            let row = Row { first, added: vec![7], last: 9 };
            let v1_bytes = FeatureVersion::V1.encode_stored(&row);
            assert_eq!(v1_bytes, postcard::to_vec(&(first, 9u32)).unwrap());
            assert_eq!(decode_stored::<Row>(&v1_bytes).unwrap(), Row { added: Vec::new(), ..row });
            assert_eq!(decode_stored::<Row>(&FeatureVersion::V2.encode_stored(&row)).unwrap(), row);
        }
    }
}
