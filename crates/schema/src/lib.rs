//! Test support: records the layout that postcard gives to serde types, and detects changes of a released one.
//!
//! A crate's `fixtures/*.schema` files have the layouts of released encodings. They are never regenerated. To record a
//! new release, name a new file in the test and run it with `EPOCHFS_WRITE_FIXTURES=1`.

mod comparison;
#[cfg(test)]
mod tests;
mod tracer;

use std::collections::BTreeMap;
use std::path::Path;

use epochfs_types::FeatureVersion;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The structure of an encoded value.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Layout {
    Option(Box<Layout>),
    Sequence(Box<Layout>),
    /// A struct or a tuple, without the fields that have no bytes.
    Fields(Vec<(String, Layout)>),
    Variants(Vec<(String, Layout)>),
    /// A key of [`Definitions`].
    Type(String),
    #[serde(untagged)]
    Scalar(String),
}

impl Layout {
    const EMPTY: Self = Self::Fields(Vec::new());
}

/// The layout of each struct and enum by its type name, and of each root by [`ROOT_PREFIX`] and its name.
type Definitions = BTreeMap<String, Layout>;

const ROOT_PREFIX: &str = "root ";

/// Adds the request and the response of each method to a [`Schema`]. `epochfs_protocol::Method` must be in scope.
#[macro_export]
macro_rules! add_methods {
    ($schema:ident: $($method:ty,)*) => {$(
        let name = format!("method {} for {:?}", <$method>::ID, <$method>::ROLE);
        $schema.add_type::<($method, <$method as Method>::Response)>(&name);
    )*};
}

/// The layouts of some root types in the encoding of one feature version.
pub struct Schema {
    version: FeatureVersion,
    trace: tracer::Trace,
}

impl Schema {
    /// Returns a schema without types. A format that stores no version uses [`FeatureVersion::LATEST`].
    pub fn new(version: FeatureVersion) -> Self {
        Self { version, trace: tracer::Trace::default() }
    }

    /// Adds `T`, which must not be recursive, as the root `name`.
    pub fn add_type<T: DeserializeOwned>(&mut self, name: &str) -> &mut Self {
        let layout = self.version.run_with_encoding(|| self.trace.trace_type::<T>());
        let previous_layout = self.trace.definitions.insert(format!("{ROOT_PREFIX}{name}"), layout);
        assert!(previous_layout.is_none(), "the root {name} is defined twice");
        self
    }

    /// Panics unless each root that the file `path` records has the same encoding in this schema.
    ///
    /// Renamed items, appended variants, additional roots and the fields of later versions are compatible.
    #[track_caller]
    pub fn assert_compatible(&self, path: impl AsRef<Path>) {
        let path = path.as_ref();
        if std::env::var_os("EPOCHFS_WRITE_FIXTURES").is_some() && !path.exists() {
            let encode_line = |row| serde_json::to_string(&row).expect("a layout has a JSON encoding") + "\n";
            std::fs::create_dir_all(path.parent().expect("path names a file")).expect("the directory is writable");
            std::fs::write(path, String::from_iter(self.trace.definitions.iter().map(encode_line)))
                .expect("the file is writable");
        }
        let text = std::fs::read_to_string(path).unwrap_or_else(|error| panic!("{}: {error}", path.display()));
        let released = text.lines().map(|line| serde_json::from_str(line).expect("each line is one definition"));
        let differences = comparison::list_differences(&released.collect(), &self.trace.definitions);
        assert!(
            differences.is_empty(),
            "the released encoding in {} has changed:\n{}\nGive a new field the `since_v` attribute of the latest \
             version, append a new variant, and keep unused fields, variants and methods. A format that stores no \
             version can only get new variants.",
            path.display(),
            Vec::from_iter(differences).join("\n")
        );
    }
}
