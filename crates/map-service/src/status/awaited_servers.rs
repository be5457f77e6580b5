//! Names the servers for which groups wait after all of their members have restarted.

use std::collections::BTreeSet;

use epochfs_protocol::admin::{Diagnosis, DiagnosisKind};

use crate::state::MapState;
use crate::text::{join_arguments, join_names};

pub fn diagnose_awaited_servers(state: &MapState) -> Option<Diagnosis> {
    let (mut names, mut group_count, mut old_disk_group_count) = (BTreeSet::new(), 0, 0);
    for index in 0..state.map.groups.len() {
        let server_ids = state.list_awaited_servers(index);
        if !server_ids.is_empty() {
            names.extend(server_ids.iter().map(|server_id| &state.map.servers[server_id].name));
            group_count += 1;
            old_disk_group_count += u32::from(state.has_only_old_disks(index));
        }
    }
    if names.is_empty() {
        return None;
    }
    let server_names = Vec::from_iter(names.into_iter().cloned());
    let arguments = join_arguments(&server_names);
    let risk = match old_disk_group_count {
        0 => "If the other members have old disks, saved writes are then lost".to_owned(),
        count => {
            format!("In {count} groups the other members are known to have old disks, so expect to lose saved writes")
        }
    };
    let names = join_names(&server_names);
    Some(Diagnosis {
        kind: DiagnosisKind::DataUnreadable,
        message: format!(
            "{group_count} groups wait for {names}: their other members have restarted, and may lack saved writes."
        ),
        remedy: format!(
            "Start {names}. If that is not possible, run `epochfs server continue-without {arguments}`. {risk}. \
             Lost writes read as older data or as zeros."
        ),
        server_names,
    })
}
