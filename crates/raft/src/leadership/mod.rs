//! What a leader does beyond Raft.

pub(crate) mod confirmation;
pub(crate) mod quorum_loss;
pub(crate) mod witness_recorder;
