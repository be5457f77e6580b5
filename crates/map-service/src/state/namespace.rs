//! Records which namespace the cluster has, and ends the sessions of its predecessors.

use epochfs_protocol::namespace::{
    ABANDONED_NAMESPACE_ID, AbandonNamespace, NamespaceIdentity, NamespaceRecord, RecordMemberIncarnation,
    RecordNamespacePosition,
};

use super::{Change, MapState};

#[derive(Clone, Copy, Debug)]
pub enum NamespaceOperation {
    Register(NamespaceIdentity),
    Fence(NamespaceIdentity),
    RecordPosition(RecordNamespacePosition),
    Abandon(AbandonNamespace),
    RecordIncarnation(RecordMemberIncarnation),
}

impl MapState {
    pub fn create_namespace_record(&self) -> NamespaceRecord {
        let record = NamespaceRecord::from_map(&self.map);
        let has_data = self.server_records.values().any(|record| record.statistics.stored_bytes > 0);
        NamespaceRecord {
            has_history: has_data || record.has_history,
            log_position: self.namespace_position.max(record.log_position),
            ..record
        }
    }

    pub(super) fn change_namespace(&mut self, operation: NamespaceOperation, change: &mut Change) {
        let record = self.create_namespace_record();
        match operation {
            _ if !record.has_servers => {}
            NamespaceOperation::Register(identity) if record.excludes(&identity) => {}
            NamespaceOperation::Register(identity) => self.store_namespace_id(identity.namespace_id, change),
            NamespaceOperation::Fence(identity) if record.first_unended_session_id > identity.last_session_id => {}
            NamespaceOperation::Fence(identity) => {
                change.start_epoch("evicted the clients of the previous namespace".to_owned());
                self.map.ended_sessions.insert(0..identity.last_session_id.0.saturating_add(1));
                self.map.ended_sessions_revision = change.use_revision();
                self.store_namespace_id(identity.namespace_id, change);
                (self.namespace_position, self.map.namespace_position) = (None, None);
            }
            NamespaceOperation::RecordPosition(RecordNamespacePosition { identity, position, is_published }) => {
                if record.namespace_id.is_some() && !record.excludes(&identity) {
                    self.namespace_position = self.namespace_position.max(Some(position));
                    if is_published && self.map.namespace_position < Some(position) {
                        change.use_revision();
                        self.map.namespace_position = Some(position);
                    }
                }
            }
            NamespaceOperation::RecordIncarnation(request) => self.record_member_incarnation(request),
            NamespaceOperation::Abandon(request) => {
                if request == record.into() {
                    change.use_revision();
                    (self.namespace_position, self.map.namespace_position) = (None, None);
                    self.store_namespace_id(ABANDONED_NAMESPACE_ID, change);
                }
            }
        }
    }

    fn store_namespace_id(&mut self, namespace_id: u64, change: &mut Change) {
        if self.map.namespace_id != Some(namespace_id) {
            change.use_revision();
            self.map.namespace_id = Some(namespace_id);
        }
    }
}

#[cfg(test)]
mod tests {
    use epochfs_types::{LogPosition, SessionId};

    use super::NamespaceOperation::{Abandon, Fence, RecordPosition, Register};
    use super::*;
    use crate::state::Operation;
    use crate::state::tests::Cluster;

    fn create_identity(namespace_id: u64, last_session_id: u64) -> NamespaceIdentity {
        NamespaceIdentity { namespace_id, last_session_id: SessionId(last_session_id), is_unused: false }
    }

    fn apply_operations<const COUNT: usize>(
        cluster: &mut Cluster,
        operations: [NamespaceOperation; COUNT],
    ) -> NamespaceRecord {
        operations.into_iter().for_each(|operation| drop(cluster.apply(Operation::ChangeNamespace(operation))));
        cluster.state.create_namespace_record()
    }

    #[test]
    fn delayed_requests_do_not_undo_a_later_restore() {
        let mut cluster = Cluster::new(3, 4);
        let [lost, first, second] =
            [(7, 10), (8, 100), (7, 200)].map(|(id, session_id)| create_identity(id, session_id));
        let position = LogPosition { term: 9, leader_id: 1, index: 50 };
        let report = RecordPosition(RecordNamespacePosition { identity: lost, position, is_published: true });
        let record = apply_operations(&mut cluster, [Register(lost), Register(first), report]);
        assert_eq!(
            (record.excludes(&lost), record.excludes(&first), record.log_position),
            (false, true, Some(position))
        );

        let restored = apply_operations(&mut cluster, [Fence(first), Fence(second)]);
        assert_eq!([lost, first, second].map(|identity| restored.excludes(&identity)), [true, true, false]);
        assert_eq!((restored.epoch.0, restored.log_position), (record.epoch.0 + 2, None));
        let delayed = [Fence(first), Fence(second), Register(lost), report, Abandon(record.into())];
        assert_eq!(apply_operations(&mut cluster, delayed), restored);
    }
}
