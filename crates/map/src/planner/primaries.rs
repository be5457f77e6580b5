//! The choice of each group's primary. A new primary costs a configuration change, but moves no data.

use epochfs_types::REPLICA_COUNT;

use super::assignment::{Assignment, PathCost};

/// Returns each group's members, primary first, so that each server is the primary of a third of its groups.
pub(super) fn order_members(replicas: &Assignment, replica_quotas: &[usize]) -> Vec<[usize; REPLICA_COUNT]> {
    let get_members = |holders: &[Option<usize>; REPLICA_COUNT]| {
        holders.map(|holder| holder.expect("quotas of at most one replica per group and domain are always feasible"))
    };
    let mut groups: Vec<_> = replicas.get_holders().as_chunks().0.iter().map(get_members).collect();
    let is_changed = |group: usize| (0..REPLICA_COUNT).any(|index| replicas.is_changed(group * REPLICA_COUNT + index));
    let kept_primaries = (0..groups.len()).map(|group| (!is_changed(group)).then_some(groups[group][0]));
    let mut primaries = Assignment::new(kept_primaries.collect(), replica_quotas.len());

    for group in (0..groups.len()).filter(|group| is_changed(*group)) {
        let holders = primaries.get_holders();
        let neighbors = [group + 1, group + groups.len() - 1].map(|neighbor| holders[neighbor % groups.len()]);
        let get_rank = |server: &usize| {
            (neighbors.contains(&Some(*server)), (primaries.get_count(*server) << 20) / replica_quotas[*server])
        };
        let primary = groups[group].into_iter().min_by_key(get_rank).expect("a group has members");
        primaries.assign_slot(group, primary);
    }

    let upper_limits: Vec<_> = replica_quotas.iter().map(|quota| quota.div_ceil(REPLICA_COUNT)).collect();
    let lower_limits: Vec<_> = replica_quotas.iter().map(|quota| quota / REPLICA_COUNT).collect();
    for limits in [upper_limits, lower_limits] {
        primaries.balance(&limits, PathCost::Any, |_, group, receivers| receivers.extend(groups[group]));
    }
    for (members, primary) in groups.iter_mut().zip(primaries.get_holders()) {
        let position = members.iter().position(|member| Some(*member) == *primary);
        members.swap(0, position.expect("a primary is chosen among the members"));
    }
    groups
}
