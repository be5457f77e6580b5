//! Answers a session's concurrent lookups with one confirmation of the leadership, and one grant of leases.

use epochfs_protocol::metadata::{
    Attributes, InodeId, LeaseGrant, LookupBatch, LookupStep, MAX_LOOKUP_STEP_COUNT, MetadataError, WithLeases,
};
use epochfs_types::SessionId;

use super::{Leader, LeaseScope, RequestResult};
use crate::state::{State, StateResult, split_failure};

type StepResults = Vec<Result<Attributes, MetadataError>>;

/// Returns the result of each of `steps`, and the inode in which it has started.
fn run_steps(state: &State, session_id: SessionId, steps: &[LookupStep]) -> StateResult<(StepResults, Vec<InodeId>)> {
    let (mut results, mut start_ids) = (StepResults::with_capacity(steps.len()), Vec::with_capacity(steps.len()));
    for step in steps {
        let (start_id, result) = match step {
            LookupStep::Inode(inode_id) => (*inode_id, state.get_committed_attributes(*inode_id)),
            LookupStep::Entry(parent_id, name) => (*parent_id, state.lookup(*parent_id, name)),
            LookupStep::NextEntry(index, name) => match results.get(*index) {
                Some(Ok(parent)) => (parent.inode_id, state.lookup(parent.inode_id, name)),
                _ => (InodeId::ROOT, Err(MetadataError::NotDirectory.into())),
            },
        };
        start_ids.push(start_id);
        results.push(split_failure(result)?.and_then(|attributes| {
            let is_current = state.is_size_committed(attributes.inode_id, Some(session_id));
            is_current.then_some(attributes).ok_or(MetadataError::Pending)
        }));
    }
    Ok((results, start_ids))
}

impl Leader {
    pub async fn lookup_batch(
        &self,
        WithLeases { session_id, cursor, query: LookupBatch(steps) }: WithLeases<LookupBatch>,
    ) -> RequestResult<(Result<StepResults, MetadataError>, LeaseGrant)> {
        if steps.len() > MAX_LOOKUP_STEP_COUNT {
            let message = format!("the batch has {} steps; the limit is {MAX_LOOKUP_STEP_COUNT}", steps.len());
            return Err(MetadataError::Invalid(message).into());
        }
        let (results, start_ids) = self.query_state(|state| run_steps(state, session_id, &steps)).await?;
        let mut is_continued = vec![false; steps.len()];
        for step in &steps {
            if let LookupStep::NextEntry(index, _) = step
                && let Some(is_continued) = is_continued.get_mut(*index)
            {
                *is_continued = true;
            }
        }
        let scopes = itertools::izip!(steps, &results, start_ids, is_continued)
            .filter(|(_, result, ..)| matches!(result, Ok(_) | Err(MetadataError::NotFound)))
            .map(|(step, _, start_id, is_continued)| match step {
                LookupStep::Inode(_) => LeaseScope::Path(start_id, Vec::new()),
                LookupStep::Entry(_, name) | LookupStep::NextEntry(_, name) => match is_continued {
                    true => LeaseScope::Ancestor(start_id, name),
                    false => LeaseScope::Path(start_id, vec![name]),
                },
            });
        let grant = self.grant_leases(session_id, cursor, &Vec::from_iter(scopes))?;
        Ok((Ok(results), grant))
    }
}
