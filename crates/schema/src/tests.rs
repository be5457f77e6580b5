#![expect(dead_code, reason = "the types are only traced")]

use super::*;

#[derive(Deserialize)]
struct Row {
    offset: u64,
    length: u64,
    kinds: BTreeMap<u32, Result<Kind, String>>,
}

#[derive(Deserialize)]
enum Kind {
    First,
    Second(u32),
}

fn list_differences<Released: DeserializeOwned, Current: DeserializeOwned>(version: FeatureVersion) -> String {
    let (mut released, mut current) = (Schema::new(version), Schema::new(version));
    released.add_type::<Released>("row");
    current.add_type::<Current>("row");
    String::from_iter(comparison::list_differences(&released.trace.definitions, &current.trace.definitions))
}

#[test]
fn later_fields_appended_variants_and_new_names_are_compatible() {
    #[derive(Deserialize)]
    struct NewRow {
        start_offset: u64,
        #[serde(with = "epochfs_types::since_v4")]
        added: bool,
        length: u64,
        kinds: Vec<(u32, Result<NewKind, String>)>,
    }
    #[derive(Deserialize)]
    enum NewKind {
        First(#[serde(with = "epochfs_types::since_v4")] u8),
        Second { count: u32 },
        Third,
    }
    assert_eq!(list_differences::<Row, NewRow>(FeatureVersion::V3), "");
    assert!(
        list_differences::<Row, NewRow>(FeatureVersion::V4).contains(r#"found the fields ["start_offset", "added""#)
    );
}

#[test]
fn reordered_fields_are_detected() {
    #[derive(Deserialize)]
    struct NewRow {
        length: u64,
        offset: u64,
        kinds: BTreeMap<u32, Result<Kind, String>>,
    }
    assert!(list_differences::<Row, NewRow>(FeatureVersion::V3).contains("Row.offset: expected index 0, found 1"));
}

#[test]
fn changes_of_nested_variants_are_detected() {
    #[derive(Deserialize)]
    enum InsertedVariant {
        First,
        Inserted(u32),
        Second(u32),
    }
    #[derive(Deserialize)]
    enum RemovedVariant {
        First,
    }
    #[derive(Deserialize)]
    enum ChangedVariant {
        First,
        Second(Option<u32>),
    }
    type Nested<T> = Result<u8, Result<(), T>>;
    for (differences, expected_text) in [
        (list_differences::<Nested<Kind>, Nested<InsertedVariant>>(FeatureVersion::V3), "expected index 1, found 2"),
        (list_differences::<Nested<Kind>, Nested<RemovedVariant>>(FeatureVersion::V3), r#"the variants ["First"]"#),
        (list_differences::<Nested<Kind>, Nested<ChangedVariant>>(FeatureVersion::V3), "expected u32, found an option"),
    ] {
        assert!(differences.contains(expected_text), "{differences:?} lacks {expected_text:?}");
    }
}
