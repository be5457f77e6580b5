//! Checks that an observed size is one that the file can have had during the observation.

use super::{Effect, FileHistory, Mutation, SizeObservation, precedes};

pub(super) fn check_size(history: &FileHistory, observation: &SizeObservation) -> Result<(), String> {
    let SizeObservation { min_cell_count, max_cell_count, ticks } = observation;
    let started_mutations = || history.mutations.iter().filter(|mutation| !precedes(ticks, &mutation.ticks));
    let is_complete = |mutation: &Mutation| mutation.is_saved && precedes(&mutation.ticks, ticks);
    let truncations_below = |size| {
        started_mutations().filter(move |mutation| mutation.effect == Effect::SetSize && mutation.cells.start < size)
    };

    let last_truncation = truncations_below(*min_cell_count).filter(|mutation| is_complete(mutation));
    if let Some(truncation) = last_truncation.max_by_key(|mutation| mutation.ticks.start)
        && !started_mutations().any(|extension| {
            extension.get_resulting_size() >= *min_cell_count && !precedes(&extension.ticks, &truncation.ticks)
        })
    {
        return Err(format!("size too large: {observation:?} follows {truncation:?}"));
    }

    let extensions = started_mutations().filter(|mutation| mutation.get_resulting_size() > *max_cell_count);
    if let Some(extension) =
        extensions.filter(|mutation| is_complete(mutation)).max_by_key(|mutation| mutation.ticks.start)
        && truncations_below(max_cell_count + 1).all(|truncation| precedes(&truncation.ticks, &extension.ticks))
    {
        return Err(format!("size too small: {observation:?} follows {extension:?}"));
    }
    Ok(())
}
