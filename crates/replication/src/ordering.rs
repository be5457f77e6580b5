//! The assignment of versions by the primary, their acceptance by the other members, and the two watermarks.

use std::collections::BTreeMap;

use epochfs_instrumentation::{Safeguard, is_safeguard_enabled, record_coverage};
use epochfs_map::Server;
use epochfs_protocol::peer::{PeerRefusal, Record, RecordOrigin};
use epochfs_protocol::storage::{Refusal, Truncate, Write, WriteContent};
use epochfs_types::{Epoch, Extent, ExtentKind, MAX_FILE_SIZE_BYTES, ServerId, SessionId, Version};

use crate::coded_commit::check_coded_commit;
use crate::{Replica, SessionState, Update};

/// The primary's decision about a request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Assignment {
    /// Append this record, and send it to the other members.
    New(Record),
    /// The request has taken effect before. It is saved once this version of the active configuration is.
    Existing(Version),
}

/// A member's decision about a version that the primary sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Acceptance {
    /// It follows the last record.
    Next,
    /// The member already has it.
    Present,
}

impl Replica {
    /// Orders `write`, which is valid, and whose fence the caller has checked while holding this replica's lock.
    ///
    /// `has_space` says whether all members can store its data. The caller has read `servers` under the same lock.
    pub fn assign_write(
        &self,
        write: &Write,
        (session_id, session): (SessionId, &mut SessionState),
        servers: &BTreeMap<ServerId, Server>,
        has_space: bool,
    ) -> Result<Assignment, Refusal> {
        self.check_primary(write.fence.epoch)?;
        let Write { request_id, lowest_unsaved_request_id, shared_write_time, .. } = *write;
        let data_id = write.layout.data_id;
        session.raise_bound(lowest_unsaved_request_id);
        let is_query = matches!(write.content, WriteContent::Acknowledged | WriteContent::Resent);
        if is_safeguard_enabled(Safeguard::Deduplication) || is_query {
            if session.is_finished(request_id) {
                record_coverage("write: delayed duplicate refused");
                return Err(Refusal::Duplicate);
            }
            if let Some(version) = self.history.tables.requests.get(&(session_id, request_id)) {
                record_coverage("write: deduplicated");
                return Ok(self.refer_to_version(*version));
            }
        }
        let (kind, length) = match &write.content {
            WriteContent::Data(ranges) => (ExtentKind::Data, ranges.get_span().map_or(0, |span| span.end - span.start)),
            WriteContent::Coded(descriptor) => {
                check_coded_commit(descriptor, self.get_phase().epoch, session, servers)?;
                (ExtentKind::Coded, descriptor.ranges.get_span().map_or(0, |span| span.end - span.start))
            }
            WriteContent::Zeros { length } => (ExtentKind::Tombstone, *length),
            WriteContent::Resent => return Err(Refusal::WriteLost),
            WriteContent::Acknowledged => {
                record_coverage("write: acknowledged write lost");
                return Err(Refusal::WriteLost);
            }
        };
        let generation = self.get_file_state(data_id).generation.max(self.get_row().get_lost_generation(data_id));
        if write.generation < generation && is_safeguard_enabled(Safeguard::TruncateGeneration) {
            record_coverage("write: stale generation refused");
            return Err(Refusal::StaleGeneration { generation });
        }
        if !has_space || session.no_space_request_ids.contains(&request_id) {
            record_coverage("write: no space");
            session.no_space_request_ids.insert(request_id);
            return Err(Refusal::NoSpace);
        }
        let version = self.history.log_end.get_successor();
        Ok(Assignment::New(Record {
            extent: Extent { version, data_id, offset: write.offset, length, kind },
            origin: RecordOrigin::Write { session_id, request_id, lowest_unsaved_request_id, shared_write_time },
        }))
    }

    /// Orders `truncate` in this group. Its size must be below the largest file size.
    pub fn assign_truncate(&self, truncate: &Truncate) -> Result<Assignment, Refusal> {
        self.check_primary(truncate.fence.epoch)?;
        let Truncate { data_id, generation, size, .. } = *truncate;
        let file = self.get_file_state(data_id);
        if file.generation >= generation {
            record_coverage("truncate: repeated");
            return Ok(self.refer_to_version(file.version));
        }
        record_coverage("truncate: record written");
        let (version, length) = (self.history.log_end.get_successor(), MAX_FILE_SIZE_BYTES - size);
        Ok(Assignment::New(Record {
            extent: Extent { version, data_id, offset: size, length, kind: ExtentKind::Tombstone },
            origin: RecordOrigin::Truncate { generation },
        }))
    }

    /// A replica sees a new configuration just before its server publishes the epoch, so it compares the epoch too.
    fn check_primary(&self, request_epoch: Epoch) -> Result<(), Refusal> {
        let configuration = self.get_primary_configuration().ok_or(Refusal::Unavailable)?;
        if configuration.epoch > request_epoch && is_safeguard_enabled(Safeguard::EpochCheck) {
            return Err(Refusal::Unavailable);
        }
        Ok(())
    }

    /// A record of an earlier configuration is saved once all members have installed the active one.
    fn refer_to_version(&self, version: Version) -> Assignment {
        Assignment::Existing(version.max(Version { epoch: self.history.log_end.epoch, sequence: 0 }))
    }

    /// Decides whether this member accepts `version` from the primary.
    pub fn check_append(&self, version: Version) -> Result<Acceptance, PeerRefusal> {
        if !self.is_serving(version.epoch) {
            Err(PeerRefusal::WrongConfiguration)
        } else if version <= self.history.log_end {
            Ok(Acceptance::Present)
        } else if version == self.history.log_end.get_successor() {
            Ok(Acceptance::Next)
        } else {
            Err(PeerRefusal::OutOfSequence)
        }
    }

    /// Records, on the primary, that all members have received `version`.
    pub fn advance_replicated(&mut self, version: Version) {
        self.replicated_version = self.replicated_version.max(version);
    }

    /// Returns whether the primary knows that all members hold `version`. All have staged the earlier configurations'.
    pub fn is_replicated(&self, version: Version) -> bool {
        version.epoch < self.history.log_end.epoch || version <= self.replicated_version
    }

    /// Returns the update for the news that all members have synced `version`.
    ///
    /// A sealed replica keeps its watermark, so that every attempt to transfer its tail starts at the same version.
    pub fn advance_durable(&self, version: Version) -> Option<Update> {
        let is_new = self.history.durable_version < version && version <= self.history.log_end;
        (is_new && self.is_serving(version.epoch)).then_some(Update::AdvanceDurable(version))
    }
}
