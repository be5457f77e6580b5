//! The write-back cache behaves as an ordered map.

use proptest::prelude::*;

use super::*;
use crate::rows::Key;

#[derive(Clone, Debug)]
enum Step {
    Put(Key, Vec<u8>),
    Remove(Key),
    Flush,
    Restart,
}

fn generate_step() -> impl Strategy<Value = Step> {
    let generate_key =
        || (0..2u8, 0..4u64, 0..16u64).prop_map(|(kind, first, second)| Key(kind, first << 7, second << 5));
    prop_oneof![
        12 => (generate_key(), prop::collection::vec(any::<u8>(), 0..64)).prop_map(|(key, value)| Step::Put(key, value)),
        4 => generate_key().prop_map(Step::Remove),
        6 => Just(Step::Flush),
        1 => Just(Step::Restart),
    ]
}

proptest! {
    #![proptest_config(build_config(48))]

    #[test]
    fn rows_match_a_map_across_sweeps_and_restarts(steps in prop::collection::vec(generate_step(), 0..600)) {
        let (database, mut rows) = (create_database(), Rows::default());
        let (mut expected, mut flushed) = (BTreeMap::new(), BTreeMap::new());
        // The changes that a running transaction writes, and the rows as of its start.
        let mut transaction = None;
        for step in steps {
            match step {
                Step::Put(key, value) => {
                    if expected.contains_key(&key) { rows.put(key, &value) } else { rows.put_new(key, &value) }
                    expected.insert(key, value);
                }
                Step::Remove(key) => {
                    rows.remove(key);
                    expected.remove(&key);
                }
                Step::Flush => {
                    if let Some((changes, taken_rows)) = transaction.take() {
                        commit_changes(&mut rows, changes, &database);
                        flushed = taken_rows;
                    }
                    transaction = Some((rows.take_changes(SWEEP_THRESHOLD_BYTES), expected.clone()));
                }
                Step::Restart => (rows, expected, transaction) = (load_rows(&database), flushed.clone(), None),
            }
            let scanned = rows.scan::<Vec<u8>>(Key::default()..=Key(9, 0, 0), usize::MAX).unwrap();
            prop_assert_eq!(scanned, Vec::from_iter(expected.clone()));
            let key = Key(1, 1 << 7, 1 << 5);
            prop_assert_eq!(rows.get::<Vec<u8>>(key).unwrap(), expected.get(&key).cloned());
        }
    }
}

#[test]
fn cache_and_journal_do_not_grow_with_the_row_count() {
    let (database, mut rows) = (create_database(), Rows::default());
    for index in 0..20_000u64 {
        rows.put(Key(0, index.reverse_bits(), 0), &index);
        if index % 10 == 0 {
            flush_rows(&mut rows, &database);
        }
        assert!(rows.get_cached_row_count() < 500, "{} rows are cached at index {index}", rows.get_cached_row_count());
    }
    assert!(load_rows(&database).get_cached_row_count() < 1000);
}
