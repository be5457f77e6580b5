//! Requests about credentials, of operators and service members to the map service.

use epochfs_map::{CredentialKind, CredentialTable};
use epochfs_types::{CredentialId, Revision};
use serde::{Deserialize, Serialize};

use crate::LeaderResponse;
use crate::admin::AdminRefusal;

crate::define_methods! {
    370, Server: WatchCredentials => LeaderResponse<CredentialTable>;
    470, Administrator: RecordCredential => LeaderResponse<()>;
    471, Administrator: RevokeCredential => LeaderResponse<Result<(), AdminRefusal>>;
}

/// The fields of a new [`epochfs_map::Credential`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CredentialDescription {
    /// Identifies the credential.
    pub id: CredentialId,
    /// Empty if the sender does not know it.
    pub name: String,
    /// The kind of its holder.
    pub kind: CredentialKind,
}

/// Returns the rows that changed after `known_revision`. It waits up to 2 s for one.
///
/// The members of both services send it. Storage servers get the rows with the map.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WatchCredentials {
    /// The revision of the sender's table.
    pub known_revision: Revision,
    /// The credentials of the sender and of its callers that its table lacks.
    pub unrecorded: Vec<CredentialDescription>,
}

/// Adds a credential to the map's table, so that operators can list it and revoke it by name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordCredential(pub CredentialDescription);

/// Makes every node refuse a credential, which need not be in the map's table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RevokeCredential(pub CredentialDescription);
