//! The properties that every reachable state must have.

use crate::state::{BYTE_COUNT, MAX_FAULT_COUNT, REPLICA_COUNT, SERVER_COUNT, State};
use crate::version::{CONFIGURATION_COUNT, Version, VersionSet};
use crate::write::Stage;

/// A property that a walk has violated. The messages describe the variants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Violation {
    #[error("a saved write is not in the history")]
    SavedWriteLost,
    #[error("a write that was acknowledged or read is not in the history, although no server lost power")]
    VisibleWriteLost,
    #[error("a saved byte has fewer than 3 - fault_count synced copies")]
    TooFewCopies,
    #[error("a write took effect twice")]
    WriteRepeated,
    #[error("one version was assigned twice")]
    VersionReused,
    #[error("a write of the old generation follows the truncation")]
    TruncatedWriteApplied,
    #[error("a write of the evicted session follows a read of its successor")]
    EvictedWriteApplied,
    #[error("a read returned an older version than was promised when it started")]
    StaleRead,
    #[error("the group does not reach three complete members after the faults end")]
    RecoveryStuck,
    #[error("a complete member differs from the history")]
    CopiesDiffer,
}

fn check_property(is_satisfied: bool, violation: Violation) -> Result<(), Violation> {
    if is_satisfied { Ok(()) } else { Err(violation) }
}

impl State {
    /// Returns the records of the history that write `byte`.
    fn get_byte_history(&self, byte: usize) -> VersionSet {
        self.history.iter().filter(|version| self.writes[self.log[version].write_index].bytes[byte]).collect()
    }

    /// Returns the last version of `byte` whose write the client has seen reach `stage`.
    pub fn get_promised_version(&self, byte: usize, stage: Stage) -> Version {
        let is_promised =
            |version: &Version| (stage..=Stage::Saved).contains(&self.writes[self.log[version].write_index].stage);
        self.get_byte_history(byte).iter().filter(is_promised).last().unwrap_or(Version::ZERO)
    }

    pub fn check_invariants(&self) -> Result<(), Violation> {
        self.violation.map_or(Ok(()), Err)?;
        self.check_history()?;
        (0..BYTE_COUNT).try_for_each(|byte| self.check_copy_count(byte))
    }

    fn check_history(&self) -> Result<(), Violation> {
        let requests: Vec<_> = self.history.iter().map(|version| self.log[&version]).collect();
        for (index, write) in self.writes.iter().enumerate() {
            let record_count = requests.iter().filter(|request| request.write_index == index).count();
            check_property(record_count <= 1, Violation::WriteRepeated)?;
            check_property(record_count == 1 || write.stage != Stage::Saved, Violation::SavedWriteLost)?;
            let may_be_absent = self.has_lost_power || write.stage == Stage::Unacknowledged;
            check_property(record_count == 1 || may_be_absent, Violation::VisibleWriteLost)?;
        }
        let is_read_kept = (self.returned_versions - self.history).get_highest() == Version::ZERO;
        check_property(is_read_kept || self.has_lost_power, Violation::VisibleWriteLost)?;
        let mut later_requests =
            requests.iter().skip_while(|request| !self.writes[request.write_index].is_truncation).skip(1);
        check_property(later_requests.all(|request| request.has_new_generation), Violation::TruncatedWriteApplied)
    }

    fn check_copy_count(&self, byte: usize) -> Result<(), Violation> {
        let saved_version = self.get_promised_version(byte, Stage::Saved);
        let acceptable_versions = self.get_byte_history(byte).select_from(saved_version);
        let holders = self.servers.iter().map(|server| &server.disk.copy).filter(|copy| {
            let staged_versions = copy.staging.map_or(VersionSet::default(), |staging| staging.extents[byte]);
            !((copy.extents[byte] & copy.get_coverage() | staged_versions) & acceptable_versions).is_empty()
        });
        let has_enough_copies = holders.count() + self.fault_count >= REPLICA_COUNT;
        check_property(has_enough_copies || saved_version == Version::ZERO, Violation::TooFewCopies)
    }

    /// Destroys the first servers of `server_order` that the fault limit allows, if `destroys_servers`. Then ends the
    /// faults, moves the group to the last three servers that run, and compares their copies with the history.
    pub fn check_recovery(mut self, mut server_order: Vec<usize>, destroys_servers: bool) -> Result<(), Violation> {
        if self.get_current_row().configuration.number + 1 == CONFIGURATION_COUNT {
            return Ok(());
        }
        for &server_index in &server_order {
            if destroys_servers {
                self.destroy_server(server_index);
            }
            self.declare_lost(server_index);
        }
        server_order.retain(|&index| !self.servers[index].is_destroyed);
        const { assert!(SERVER_COUNT - MAX_FAULT_COUNT >= REPLICA_COUNT) };
        let members = *server_order.last_chunk().expect("three servers remain");
        self.recover_group(members).ok_or(Violation::RecoveryStuck)?;
        for (server_index, byte) in members.into_iter().flat_map(|index| (0..BYTE_COUNT).map(move |byte| (index, byte)))
        {
            let stored_version = self.servers[server_index].copy.extents[byte].get_highest();
            check_property(stored_version == self.get_byte_history(byte).get_highest(), Violation::CopiesDiffer)?;
        }
        self.check_invariants()
    }

    fn recover_group(&mut self, members: [usize; REPLICA_COUNT]) -> Option<()> {
        self.propose_members(Some(members), &[])?;
        self.advance_server(members[0], self.rows.len() - 1)?;
        self.elect_coordinator(members[0])?;
        let transfer_index = self.transfers.len() - 1;
        (0..REPLICA_COUNT).try_for_each(|position| self.stage_tail(transfer_index, position))?;
        self.activate_proposal(transfer_index)?;
        members.into_iter().try_for_each(|server_index| {
            self.advance_server(server_index, self.rows.len() - 1)?;
            for source_index in 0..SERVER_COUNT {
                self.backfill_gaps(server_index, source_index, false);
            }
            self.send_completeness_report(server_index)
        })
    }
}
