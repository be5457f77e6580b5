//! Reports that the service has no map, or an older one than the storage servers.

use epochfs_protocol::admin::{Diagnosis, DiagnosisKind};

use crate::state::MapState;

pub fn diagnose_lost_state(state: &MapState) -> Diagnosis {
    let remedy = match state.map.is_in_use() {
        true => {
            "It takes over their map as soon as all but two storage servers run, and at least three. Start those that are down."
        }
        false => "Run `epochfs restore map FILE`. Keep the storage servers' directories.",
    };
    Diagnosis {
        kind: DiagnosisKind::WritesBlocked,
        server_names: Vec::new(),
        message: "The map service has lost its state: storage servers have a newer map.".to_owned(),
        remedy: remedy.to_owned(),
    }
}

pub fn diagnose_missing_creation() -> Diagnosis {
    Diagnosis {
        kind: DiagnosisKind::CreationAwaited,
        server_names: Vec::new(),
        message: "The map service is empty, and no storage server has offered it a map.".to_owned(),
        remedy: epochfs_protocol::admin::CREATION_REMEDY.to_owned(),
    }
}
