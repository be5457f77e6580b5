//! Numbers the runs of each member, so that the others can tell that a shutdown record is not from its last one.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::types::MemberId;

/// The highest known incarnation of each member. As a request, it asks the receiver to store them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Incarnations(BTreeMap<MemberId, u64>);

impl From<BTreeMap<MemberId, u64>> for Incarnations {
    fn from(numbers: BTreeMap<MemberId, u64>) -> Self {
        Self(numbers)
    }
}

impl Incarnations {
    pub fn get_number(&self, member_id: MemberId) -> u64 {
        self.0.get(&member_id).copied().unwrap_or(0)
    }

    pub fn increment_number(&mut self, member_id: MemberId) {
        self.0.insert(member_id, self.get_number(member_id).saturating_add(1));
    }

    pub fn remove_number(&mut self, member_id: MemberId) {
        self.0.remove(&member_id);
    }

    pub fn merge_numbers(&mut self, other: &Self) {
        for (&member_id, &number) in &other.0 {
            self.0.insert(member_id, number.max(self.get_number(member_id)));
        }
    }
}
