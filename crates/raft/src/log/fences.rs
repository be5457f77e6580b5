//! The terms of other members that this one refuses. See [`crate::recovery::fence`].

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::types::MemberId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Fence {
    /// Every term is refused until the fenced member has told its current one. The number identifies this fence.
    AllTerms(u64),
    /// This term and lower ones are refused.
    UpToTerm(u64),
}

pub(crate) type Fences = BTreeMap<MemberId, Fence>;

/// Makes `fences` refuse every term that `other_fences` refuse.
pub(crate) fn merge_fences(fences: &mut Fences, other_fences: &Fences) {
    let get_last_term = |fence| if let Fence::UpToTerm(term) = fence { term } else { u64::MAX };
    for (&member_id, &other_fence) in other_fences {
        if fences.get(&member_id).is_none_or(|&fence| get_last_term(fence) < get_last_term(other_fence)) {
            fences.insert(member_id, other_fence);
        }
    }
}
