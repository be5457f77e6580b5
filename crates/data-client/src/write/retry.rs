//! The decision what each attempt of one write carries.

use epochfs_protocol::storage::{MIN_RETAINED_BYTES, Refusal, WriteContent};
use epochfs_runtime::record_coverage;

use crate::DataError;
use crate::error::Failure;

/// A payload that fails its checksums this often has changed in the client's memory.
const MAX_CHECKSUM_MISMATCH_COUNT: u32 = 16;

/// What the client knows about a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Knowledge {
    /// The next attempt carries the payload.
    Absent,
    /// The group or its primary may have the write. The next attempt finds out without sending the payload.
    Uncertain,
    /// The write was visible, so applying it again could overwrite a later write of another client.
    Acknowledged,
}

/// When to make the next attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Retry {
    Immediately,
    AfterBackoff,
}

/// The state of one write between its attempts.
pub(super) struct RetryState {
    knowledge: Knowledge,
    is_shared: bool,
    payload_bytes: u64,
    checksum_mismatch_count: u32,
}

impl RetryState {
    pub fn new(is_shared: bool, payload_bytes: u64) -> Self {
        Self { knowledge: Knowledge::Absent, is_shared, payload_bytes, checksum_mismatch_count: 0 }
    }

    pub fn needs_payload(&self) -> bool {
        self.knowledge == Knowledge::Absent
    }

    /// Returns the content of the next attempt, if that does not carry the payload.
    pub fn get_query(&self) -> Option<WriteContent> {
        match self.knowledge {
            Knowledge::Absent => None,
            Knowledge::Uncertain => Some(WriteContent::Resent),
            Knowledge::Acknowledged => Some(WriteContent::Acknowledged),
        }
    }

    pub fn record_acknowledgement(&mut self) {
        self.knowledge = Knowledge::Acknowledged;
    }

    /// Records that an attempt ended without telling whether it took effect.
    pub fn record_interruption(&mut self) {
        if self.knowledge == Knowledge::Absent && self.payload_bytes >= MIN_RETAINED_BYTES {
            self.knowledge = Knowledge::Uncertain;
        }
    }

    pub fn apply_failure(&mut self, failure: &Failure) -> Result<Retry, DataError> {
        match (failure, self.knowledge) {
            (Failure::Refused(Refusal::StaleEpoch { .. } | Refusal::Expired(_)), _) => {
                self.record_interruption();
                return Ok(Retry::Immediately);
            }
            // The primary may have the write, and wait for another member.
            (Failure::SlowConnection, Knowledge::Absent) => {
                self.knowledge = Knowledge::Uncertain;
                return Ok(Retry::Immediately);
            }
            (Failure::Refused(Refusal::WriteLost), Knowledge::Acknowledged) if self.is_shared => {
                record_coverage("write: lost shared write reported");
                return Err(DataError::WriteLost);
            }
            (Failure::Refused(Refusal::WriteLost), Knowledge::Acknowledged | Knowledge::Uncertain) => {
                if self.knowledge == Knowledge::Acknowledged {
                    record_coverage("write: lost exclusive write reapplied");
                }
                self.knowledge = Knowledge::Absent;
                return Ok(Retry::Immediately);
            }
            (Failure::Refused(refusal @ Refusal::ChecksumMismatch), _) => {
                self.checksum_mismatch_count += 1;
                if self.checksum_mismatch_count == MAX_CHECKSUM_MISMATCH_COUNT {
                    return Err(DataError::Rejected(refusal.to_string()));
                }
            }
            _ => failure.check_retryable()?,
        }
        self.record_interruption();
        Ok(Retry::AfterBackoff)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const UNAVAILABLE: Failure = Failure::Refused(Refusal::Unavailable);
    const WRITE_LOST: Failure = Failure::Refused(Refusal::WriteLost);

    #[test]
    fn lost_write_is_reapplied_only_under_an_exclusive_lease() {
        for (is_shared, expected_result) in [(false, Ok(Retry::Immediately)), (true, Err(DataError::WriteLost))] {
            let mut state = RetryState::new(is_shared, 1);
            state.record_acknowledgement();
            assert_eq!(state.apply_failure(&UNAVAILABLE), Ok(Retry::AfterBackoff));
            assert!(!state.needs_payload());
            assert_eq!(state.apply_failure(&WRITE_LOST), expected_result);
            assert_eq!(state.needs_payload(), !is_shared);
        }
    }

    #[test]
    fn large_payload_is_resent_only_when_the_group_lacks_it() {
        let mut state = RetryState::new(true, MIN_RETAINED_BYTES);
        assert_eq!(state.apply_failure(&UNAVAILABLE), Ok(Retry::AfterBackoff));
        assert!(!state.needs_payload());
        assert_eq!(state.apply_failure(&WRITE_LOST), Ok(Retry::Immediately));
        assert!(state.needs_payload());
    }

    #[test]
    fn repeated_checksum_mismatch_fails_the_write() {
        let mut state = RetryState::new(false, 1);
        let mismatch = Failure::Refused(Refusal::ChecksumMismatch);
        let retry_count = (0..100).take_while(|_| state.apply_failure(&mismatch).is_ok()).count();
        assert_eq!(retry_count as u32, MAX_CHECKSUM_MISMATCH_COUNT - 1);
    }
}
