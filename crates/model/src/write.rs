//! Writes: the clients' attempts, ordering by the primary, replication, and the two watermarks.

use crate::checks::Violation;
use crate::map::Row;
use crate::rule::{Rule, require_condition};
use crate::state::{BYTE_COUNT, EVICTABLE_SESSION, REPLICA_COUNT, State};
use crate::version::{SEQUENCE_COUNT, Version};

/// What a client knows about one of its writes.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub(crate) enum Stage {
    #[default]
    Unacknowledged,
    Acknowledged,
    Saved,
    /// Every member lost the write after its acknowledgement, and the client reported an error.
    Failed,
}

/// A shared write or a truncation. Its index is its request ID.
#[derive(Clone, Copy, Default)]
pub(crate) struct Write {
    pub session: usize,
    pub bytes: [bool; BYTE_COUNT],
    pub is_truncation: bool,
    pub stage: Stage,
    /// The client ignores the replies to all but its last attempt.
    pub last_attempt: Option<Request>,
    /// The version whose watermarks the primary waits for, on behalf of the last attempt.
    pub awaited_version: Option<Version>,
}

/// One attempt of a write.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Request {
    pub write_index: usize,
    pub epoch: u32,
    primary_index: usize,
    lowest_unsaved_index: usize,
    has_payload: bool,
    /// Whether the client had the generation that the truncation issued.
    pub has_new_generation: bool,
}

impl State {
    pub fn send_write(&mut self, write_index: usize) -> Option<()> {
        let write = *self.writes.get(write_index).filter(|write| write.stage < Stage::Saved)?;
        let row = &self.rows[self.client_revisions[write.session]];
        let is_unsaved = |other: &Write| other.session == write.session && other.stage < Stage::Saved;
        let request = Request {
            write_index,
            epoch: row.epoch,
            primary_index: row.configuration.members[0].server_index,
            lowest_unsaved_index: self.writes.iter().position(is_unsaved)?,
            has_payload: write.stage == Stage::Unacknowledged
                || write.is_truncation
                || !self.rules.contains(Rule::AcknowledgedWithoutPayload),
            has_new_generation: self.writes.iter().any(|other| other.is_truncation && other.stage == Stage::Saved),
        };
        require_condition(write.last_attempt != Some(request))?;
        self.writes[write_index] = Write { last_attempt: Some(request), awaited_version: None, ..write };
        self.requests.push(request);
        Some(())
    }

    /// A primary queues a request that is current on its arrival.
    pub fn deliver_request(&mut self, request_index: usize) -> Option<()> {
        let request = *self.requests.get(request_index)?;
        self.advance_to_epoch(request.primary_index, request.epoch)?;
        require_condition(request.epoch == self.get_view(request.primary_index).epoch)?;
        let queued_requests = &mut self.servers[request.primary_index].queued_requests;
        require_condition(!queued_requests.contains(&request))?;
        queued_requests.push(request);
        Some(())
    }

    /// A primary takes a request from its queue. A later epoch refuses it only if that has changed its own group.
    pub fn order_request(&mut self, primary_index: usize, queue_index: usize) -> Option<()> {
        let queued_requests = &mut self.servers[primary_index].queued_requests;
        require_condition(queue_index < queued_requests.len())?;
        let request = queued_requests.remove(queue_index);
        let write = self.writes[request.write_index];
        let active = self.get_serving_configuration(primary_index)?;
        let Row { epoch, has_eviction, .. } = *self.get_view(primary_index);
        require_condition(active.members[0].server_index == primary_index)?;
        self.rules.enforce_rule(Rule::EpochCheck, request.epoch >= self.find_activation(active.number).epoch)?;
        self.rules.enforce_rule(Rule::EvictionCheck, !(has_eviction && self.is_evictable(request)))?;
        self.outdated_request_count += u64::from(request.epoch < epoch);
        let version = match self.find_existing_version(request)? {
            // A record of an earlier configuration is saved once all members have installed this one.
            Some(version) => Some(version.max(Version::get_start(active.number))),
            None if request.has_payload => Some(self.assign_version(request)?),
            None => None,
        };
        if write.last_attempt == Some(request) && write.stage < Stage::Saved {
            let stage = if version.is_some() { write.stage } else { Stage::Failed };
            self.writes[request.write_index] = Write { awaited_version: version, stage, ..write };
        }
        Some(())
    }

    fn is_evictable(&self, request: Request) -> bool {
        let write = self.writes[request.write_index];
        write.session == EVICTABLE_SESSION && !write.is_truncation
    }

    /// Returns `None` if the primary refuses `request`, and otherwise the version that it already has, if any.
    fn find_existing_version(&mut self, request: Request) -> Option<Option<Version>> {
        let (write, primary) = (self.writes[request.write_index], &mut self.servers[request.primary_index]);
        if write.is_truncation {
            return Some(primary.copy.tables.truncation);
        }
        let bound = &mut primary.session_bounds[write.session];
        *bound = request.lowest_unsaved_index.max(*bound);
        self.rules.enforce_rule(Rule::SessionBound, request.write_index >= *bound)?;
        let mut versions = primary.copy.tables.requests.iter();
        let version = versions.find(|version| self.log[version].write_index == request.write_index);
        Some(version.filter(|_| self.rules.contains(Rule::Deduplication)))
    }

    fn assign_version(&mut self, request: Request) -> Option<Version> {
        let (write, copy) = (self.writes[request.write_index], &self.servers[request.primary_index].copy);
        let version = copy.log_end.get_successor();
        require_condition(version.sequence < SEQUENCE_COUNT)?;
        let has_current_generation = request.has_new_generation || copy.tables.truncation.is_none();
        self.rules.enforce_rule(Rule::TruncateGeneration, has_current_generation)?;
        if self.log.insert(version, request).is_some() {
            self.violation = Some(Violation::VersionReused);
        }
        if version.configuration == self.get_current_row().configuration.number {
            self.history.insert(version);
            if self.has_successor_read && self.is_evictable(request) {
                self.violation = Some(Violation::EvictedWriteApplied);
            } else if write.stage != Stage::Unacknowledged && !write.is_truncation {
                self.violation = Some(Violation::WriteRepeated);
            }
        }
        self.receive_record(request.primary_index)?;
        Some(version)
    }

    /// A member stores the record that follows its last one.
    pub fn receive_record(&mut self, server_index: usize) -> Option<()> {
        self.get_serving_configuration(server_index)?;
        let copy = &mut self.servers[server_index].copy;
        let version = copy.log_end.get_successor();
        let request = *self.log.get(&version)?;
        let write = self.writes[request.write_index];
        copy.log_end = version;
        copy.add_extents(write.bytes.map(|is_written| is_written.then_some(version).into_iter().collect()), self.rules);
        if write.is_truncation {
            copy.tables.truncation = Some(version);
        } else {
            let is_needed = |old_version: &Version| {
                let old_index = self.log[old_version].write_index;
                self.writes[old_index].session != write.session || old_index >= request.lowest_unsaved_index
            };
            copy.tables.requests = copy.tables.requests.iter().filter(is_needed).chain([version]).collect();
        }
        self.report_progress(server_index)
    }

    /// A member tells the primary what it has received and what it has synced.
    pub fn report_progress(&mut self, server_index: usize) -> Option<()> {
        let number = usize::from(self.get_serving_configuration(server_index)?.number);
        let server = &self.servers[server_index];
        self.received_versions[number][server_index] = server.copy.log_end;
        self.synced_versions[number][server_index] = server.disk.copy.log_end;
        Some(())
    }

    /// Returns the row that activated a configuration.
    pub fn find_activation(&self, number: u8) -> &Row {
        &self.rows[self.rows.partition_point(|row| row.configuration.number < number)]
    }

    /// Returns the highest version that all members of a configuration have received.
    pub fn get_replicated_version(&self, number: u8) -> Version {
        let members = self.find_activation(number).configuration.members.iter();
        members.map(|member| self.received_versions[usize::from(number)][member.server_index]).min().unwrap_or_default()
    }

    /// Returns the highest version that all members of a configuration have synced.
    fn get_durable_version(&self, number: u8) -> Version {
        let member_count = if self.rules.contains(Rule::ThirdSync) { REPLICA_COUNT } else { REPLICA_COUNT - 1 };
        let members = self.find_activation(number).configuration.members[..member_count].iter();
        let versions = members.map(|member| self.synced_versions[usize::from(number)][member.server_index]);
        versions.min().unwrap_or_default().min(self.get_replicated_version(number))
    }

    pub fn learn_durable_version(&mut self, server_index: usize) -> Option<()> {
        let number = self.get_serving_configuration(server_index)?.number;
        let version = self.get_durable_version(number);
        let copy = &mut self.servers[server_index].copy;
        require_condition(
            version.configuration == number && version > copy.durable_version && version <= copy.log_end,
        )?;
        copy.durable_version = version;
        copy.reclaim_extents(self.rules);
        Some(())
    }

    /// The client receives the next of the two replies to its last attempt.
    pub fn receive_reply(&mut self, write_index: usize) -> Option<()> {
        let write = self.writes.get(write_index)?;
        let version = write.awaited_version?;
        self.writes[write_index].stage = match write.stage {
            Stage::Unacknowledged if version <= self.get_replicated_version(version.configuration) => {
                Stage::Acknowledged
            }
            Stage::Acknowledged if version <= self.get_durable_version(version.configuration) => Stage::Saved,
            _ => return None,
        };
        Some(())
    }
}
