use super::Effect::{PunchHole, SetSize, Write};
use super::*;

/// Checks a file with the cells 0 and 1 in its first block, and 2 in its second. All mutations are saved unless they
/// never end. Each read is of the whole file, and lists the mutation that it returned for each cell, or 0 for zeros.
fn check_history(mutations: &[(Effect, Range<usize>, Range<Tick>)], reads: &[(&[usize], Range<Tick>)]) -> String {
    let mut history = FileHistory::new(CellLayout::new(1, 2, [1001]));
    for (effect, cells, ticks) in mutations.iter().cloned() {
        history.mutations.push(Mutation { effect, cells, is_saved: ticks.end != NEVER, ticks });
    }
    for (ids, ticks) in reads {
        let encode_cell = |(cell, &id): (usize, &usize)| {
            history.layout.encode_cells(id, cell..cell + 1).into_iter().map(move |byte| if id == 0 { 0 } else { byte })
        };
        let data: Vec<_> = ids.iter().enumerate().flat_map(encode_cell).collect();
        history.add_read(0..3, &data, ticks.clone()).unwrap();
    }
    history
        .check()
        .err()
        .map_or("valid".to_owned(), |message| message.split([':', ' ']).take(3).collect::<Vec<_>>().join(" "))
}

#[test]
fn read_returns_the_last_write_or_a_concurrent_one() {
    let writes = [(Write, 0..3, 1..2), (Write, 0..3, 3..10)];
    assert_eq!(check_history(&writes, &[(&[1, 1, 2], 4..5), (&[2, 2, 2], 6..7)]), "valid");
    assert_eq!(check_history(&writes, &[(&[1, 1, 1], 11..12)]), "stale read or");
    assert_eq!(check_history(&writes, &[(&[2, 2, 2], 4..5), (&[1, 1, 1], 6..7)]), "stale read or");
}

#[test]
fn concurrent_writes_may_mix_only_across_blocks() {
    let writes = [(Write, 0..3, 1..4), (Write, 0..3, 2..3)];
    assert_eq!(check_history(&writes, &[(&[1, 1, 2], 5..6)]), "valid");
    assert_eq!(check_history(&writes, &[(&[1, 2, 2], 5..6)]), "stale read or");
    assert_eq!(check_history(&writes, &[(&[1, 1, 1], 5..6), (&[2, 2, 2], 7..8)]), "stale read or");
}

#[test]
fn unsaved_write_may_disappear_but_not_take_effect_twice() {
    let writes = [(Write, 0..3, 1..2), (Write, 0..3, 3..NEVER), (Write, 0..3, 8..9)];
    assert_eq!(check_history(&writes, &[(&[2, 2, 2], 4..5), (&[1, 1, 1], 6..7)]), "valid");
    assert_eq!(check_history(&writes, &[(&[2, 2, 2], 10..11)]), "valid");
    assert_eq!(check_history(&writes, &[(&[2, 2, 2], 4..5), (&[2, 2, 2], 10..11)]), "stale read or");
}

#[test]
fn zeros_require_a_hole() {
    assert_eq!(check_history(&[(Write, 2..3, 1..2)], &[(&[0, 0, 1], 3..4)]), "valid");
    assert_eq!(check_history(&[(Write, 0..3, 1..2), (PunchHole, 1..2, 3..4)], &[(&[1, 0, 1], 5..6)]), "valid");
    assert_eq!(check_history(&[(Write, 0..3, 1..2)], &[(&[1, 1, 0], 3..4)]), "zeros in cell");
    assert_eq!(check_history(&[(Write, 0..3, 1..5)], &[(&[0, 0, 1], 3..4)]), "zeros in cell");
}

#[test]
fn truncation_sets_the_size_and_discards_data() {
    let mutations = [(Write, 0..3, 1..2), (SetSize, 1..3, 3..4), (SetSize, 3..3, 7..8)];
    assert_eq!(check_history(&mutations, &[(&[1], 5..6), (&[1, 0, 0], 9..10)]), "valid");
    assert_eq!(check_history(&mutations, &[(&[1, 0, 1], 9..10)]), "stale read or");
    assert_eq!(check_history(&mutations, &[(&[1], 9..10)]), "size too small");
    let mutations = [(Write, 0..3, 1..2), (PunchHole, 0..3, 3..4), (SetSize, 1..3, 5..6)];
    assert_eq!(check_history(&mutations, &[(&[0, 0], 7..8)]), "size too large");
}

#[test]
fn flipped_bit_is_detected() {
    let mut history = FileHistory::new(CellLayout::new(1, 1, []));
    let mut data = history.layout.encode_cells(1, 0..1);
    data[777] ^= 1;
    assert!(history.add_read(0..1, &data, 1..2).unwrap_err().starts_with("wrong bytes"));
}

#[test]
fn only_a_certain_shrink_is_saved_when_it_returns() {
    let finish_calls = |calls: &[(usize, Range<Tick>)]| {
        let mut history = FileHistory::new(CellLayout::new(1, 2, [1001]));
        history.mutations.push(Mutation { effect: Write, cells: 0..2, ticks: 1..2, is_saved: true });
        for (size, ticks) in calls {
            let mutation = Mutation { effect: SetSize, cells: *size..3, ticks: ticks.start..NEVER, is_saved: false };
            history.mutations.push(mutation);
            history.finish_mutation(history.mutations.len() - 1, ticks.end);
        }
        Vec::from_iter(history.mutations[2..].iter().map(|mutation| mutation.is_saved))
    };
    assert_eq!(finish_calls(&[(3, 3..4), (1, 5..6), (0, 7..8)]), [false, true, true]);
    assert_eq!(finish_calls(&[(0, 3..4), (1, 5..6)]), [true, false]);
}
