//! The answer to `epochfs server ok-to-stop`.

use std::time::SystemTime;

use epochfs_protocol::admin::AdminRefusal;
use epochfs_types::{REPLICA_COUNT, ServerId};

use super::get_availability;
use crate::state::{Command, Liveness, MapState, Operation};
use crate::text::join_names;

/// Succeeds if every group stays readable and writable without `names`, and no group that is still recovering loses
/// a copy. `silent_ids` are about to be marked down, and count as down.
pub fn check_stop(state: &MapState, names: &[String], silent_ids: &[ServerId]) -> Result<(), AdminRefusal> {
    let find_server = |name: &String| {
        state.find_server(name).ok_or_else(|| AdminRefusal(format!("no server is named {name}. See `epochfs status`.")))
    };
    let server_ids = names.iter().map(find_server).collect::<Result<Vec<_>, _>>()?;
    let before = mark_servers_down(state, silent_ids);
    let after = mark_servers_down(&before, &server_ids);
    if before.map.epoch == after.map.epoch {
        return Ok(());
    }

    let (mut unreadable_count, mut unwritable_count, mut recovering_count) = (0, 0, 0);
    for (index, group) in before.map.iter_groups() {
        let (old, new) = (get_availability(&before, index), get_availability(&after, index));
        let is_affected = new.copy_count < old.copy_count || after.map.groups[index.to_usize()] != *group;
        let is_recovering = group.proposal.is_some() || old.copy_count < Some(REPLICA_COUNT);
        unreadable_count += u32::from(is_affected && new.copy_count == Some(0));
        unwritable_count += u32::from(!new.is_writable);
        recovering_count += u32::from(is_affected && is_recovering);
    }
    let reason = match (unreadable_count, unwritable_count, recovering_count) {
        (0, 0, 0) => return Ok(()),
        (1.., ..) => format!("{unreadable_count} groups would have unreadable data. Stop fewer servers at a time."),
        (_, 1.., _) => format!(
            "{unwritable_count} groups would not accept writes, which need {REPLICA_COUNT} servers. Add or restart servers first."
        ),
        _ => format!(
            "{recovering_count} of the affected groups are still changing or have fewer than {REPLICA_COUNT} copies. Run \
             `epochfs migration wait`, and retry."
        ),
    };
    Err(AdminRefusal(format!("cannot stop {}: {reason}", join_names(names))))
}

fn mark_servers_down(state: &MapState, server_ids: &[ServerId]) -> MapState {
    let members = server_ids.iter().filter_map(|server_id| state.get_live_member(*server_id));
    let operation = Operation::SetLiveness(members.map(|member| (member, Liveness::Down)).collect());
    let mut state = state.clone();
    state.apply_command(Command { time: SystemTime::UNIX_EPOCH, reports: Vec::new(), operation });
    state
}
