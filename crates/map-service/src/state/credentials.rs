//! Records who holds each credential, and revokes credentials.

use epochfs_map::{Credential, CredentialKind, CredentialTable, Member, Revocation, ServerState};
use epochfs_protocol::admin::ServerChange;
use epochfs_protocol::credentials::CredentialDescription;
use epochfs_types::CredentialId;

use super::{Change, MapState};

#[derive(Clone, Debug)]
pub enum CredentialOperation {
    Record(Vec<CredentialDescription>),
    /// A storage server has connected with the credential.
    AssignToServer(Member, CredentialId),
    Revoke(CredentialDescription),
}

impl MapState {
    /// Returns whether [`CredentialOperation::AssignToServer`] would change the state.
    pub fn needs_credential_assignment(&self, member: Member, id: CredentialId) -> bool {
        let is_assigned = self.map.credentials.get(id).is_some_and(|row| row.server_ids.contains(&member.server_id));
        !is_assigned && self.is_current(member)
    }

    pub(super) fn change_credentials(&mut self, operation: CredentialOperation, change: &mut Change) {
        match operation {
            CredentialOperation::Record(descriptions) => {
                descriptions.into_iter().for_each(|description| self.record_credential(description, change));
            }
            CredentialOperation::AssignToServer(member, id) => self.assign_credential(member, id, change),
            CredentialOperation::Revoke(description) => {
                let id = description.id;
                self.record_credential(description, change);
                self.revoke_credential(id, change);
            }
        }
    }

    fn edit_credential(&mut self, id: CredentialId, change: &mut Change, edit: impl FnOnce(&mut Credential)) {
        let Some(mut row) = self.map.credentials.get(id).cloned() else { return };
        edit(&mut row);
        self.map.credentials.insert(id, Credential { changed_revision: change.use_revision(), ..row });
    }

    fn record_credential(
        &mut self,
        CredentialDescription { id, name, kind }: CredentialDescription,
        change: &mut Change,
    ) {
        let Some(row) = self.map.credentials.get(id) else {
            let (server_ids, changed_revision) = (Default::default(), change.use_revision());
            self.map.credentials.insert(id, Credential { name, kind, server_ids, revocation: None, changed_revision });
            return;
        };
        // The removal of a storage server must not revoke a credential that a service member shares with it.
        let is_shared_with_member = row.kind == CredentialKind::Storage && kind != row.kind;
        if is_shared_with_member || (row.name.is_empty() && !name.is_empty()) {
            self.edit_credential(id, change, |row| (row.name, row.kind) = (name, kind));
        }
    }

    fn list_credential_ids(&self, is_included: impl Fn(&Credential) -> bool) -> Vec<CredentialId> {
        self.map.credentials.iter().filter(|(_, row)| is_included(row)).map(|(id, _)| id).collect()
    }

    fn assign_credential(&mut self, member: Member, id: CredentialId, change: &mut Change) {
        if !self.needs_credential_assignment(member, id) {
            return;
        }
        let server_id = member.server_id;
        for previous_id in self.list_credential_ids(|row| row.server_ids.contains(&server_id)) {
            self.edit_credential(previous_id, change, |row| _ = row.server_ids.remove(&server_id));
        }
        let (name, kind) = (self.map.servers[&server_id].name.clone(), CredentialKind::Storage);
        self.record_credential(CredentialDescription { id, name, kind }, change);
        self.edit_credential(id, change, |row| _ = row.server_ids.insert(server_id));
    }

    fn revoke_credential(&mut self, id: CredentialId, change: &mut Change) {
        let Some(row) = self.map.credentials.get(id).filter(|row| row.revocation.is_none()) else { return };
        let revocation = Revocation { time: change.time, epoch: row.kind.is_node().then_some(change.epoch) };
        if row.kind.is_node() {
            change.start_epoch(format!("the credential of {} is revoked", row.name));
        }
        self.edit_credential(id, change, |row| row.revocation = Some(revocation));
    }

    /// Revokes the present and earlier credentials of the servers that `changes` have removed from `previous`.
    pub(super) fn revoke_removed_servers(
        &mut self,
        changes: &[(String, ServerChange)],
        previous: &MapState,
        change: &mut Change,
    ) {
        let removals = changes.iter().filter(|(_, kind)| *kind == ServerChange::Remove || kind.declares_loss());
        for (name, _) in removals.filter(|(name, _)| !previous.map.is_removal_finished(name)) {
            let server_id = previous.find_server(name);
            let ids = self.list_credential_ids(|row| {
                let is_held =
                    row.name == *name || server_id.is_some_and(|server_id| row.server_ids.contains(&server_id));
                row.kind == CredentialKind::Storage && is_held && !self.is_credential_needed(row)
            });
            ids.into_iter().for_each(|id| self.revoke_credential(id, change));
        }
    }

    /// Returns whether a remaining server uses `credential`, such as the removed one's successor with new disks.
    fn is_credential_needed(&self, credential: &Credential) -> bool {
        let is_unassigned =
            |server_id| !self.map.credentials.iter().any(|(_, row)| row.server_ids.contains(&server_id));
        self.iter_servers().any(|(server_id, server, record)| {
            let is_holder = credential.server_ids.contains(&server_id)
                || (server.name == credential.name && is_unassigned(server_id));
            is_holder && server.state != ServerState::Lost && !record.is_superseded
        })
    }

    /// Adds to a restored table what the empty service has recorded in `interim_table`.
    pub(super) fn merge_restored_credentials(&mut self, interim_table: &CredentialTable, change: &mut Change) {
        for (id, row) in interim_table.iter() {
            let description = CredentialDescription { id, name: row.name.clone(), kind: row.kind };
            let operation = match row.revocation {
                Some(_) => CredentialOperation::Revoke(description),
                None => CredentialOperation::Record(vec![description]),
            };
            self.change_credentials(operation, change);
        }
        // The revisions that the members know are those of the empty service, so every row must count as changed.
        self.list_credential_ids(|_| true).into_iter().for_each(|id| self.edit_credential(id, change, |_| {}));
    }
}
