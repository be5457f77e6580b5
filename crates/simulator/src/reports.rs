//! Compares what the administrative commands report and approve with what the disks hold.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use epochfs_protocol::admin::{ChangeServers, CheckStop, Health, ServerChange};
use epochfs_types::{PARITY_COUNT, REPLICA_COUNT, ServerId};
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::disk_survey::DiskSurvey;
use crate::node::NodeKind;
use crate::workloads::markers::MARKER_PATH;

/// Asks questions that change nothing, and checks the answers. Never returns.
pub async fn check_reports(cluster: Arc<Cluster>) {
    let wait = || sleep(Duration::from_millis(cluster.world.draw_value(100..1200)));
    let check_statuses = async {
        loop {
            wait().await;
            let Some(survey) = check_status(&cluster).await else { continue };
            if !survey.list_unreadable_groups(&[]).is_empty() {
                check_damaged_files(&cluster).await;
            }
            let down_servers = survey.map.servers.values().filter(|server| server.down_since.is_some());
            let names =
                Vec::from_iter(down_servers.filter(|_| cluster.world.draw_bool(0.7)).map(|server| server.name.clone()));
            if !names.is_empty() {
                remove_lost_servers(&cluster, &names, true).await;
            }
        }
    };
    // Each answer takes more than a second.
    let check_stops = async {
        loop {
            wait().await;
            let nodes = cluster.list_nodes(&[NodeKind::Storage]);
            let nodes = (0..cluster.world.draw_value(1..=3)).filter_map(|_| cluster.world.draw_item(&nodes));
            let names = Vec::from_iter(nodes.map(|node| node.machine.name.to_string()));
            request_stop(&cluster, &names).await;
        }
    };
    futures::join!(check_statuses, check_stops);
}

/// Checks the health and the group counts, unless the map changes meanwhile.
pub async fn check_status(cluster: &Cluster) -> Option<DiskSurvey> {
    let (status, survey) = DiskSurvey::take_with(cluster, cluster.fetch_status()).await;
    let (survey, health, counts) = (survey?, status.health, status.groups);
    for (copy_count, reported_count, expected_health) in
        [(REPLICA_COUNT, counts.degraded, Health::Degraded), (1, counts.unreadable, Health::Unavailable)]
    {
        let groups = survey.list_groups_below(copy_count, &[]);
        assert!(
            groups.is_empty() || (reported_count as usize >= groups.len() && health >= expected_health),
            "false status: {health:?} with {counts:?}, but {groups:?} have fewer than {copy_count} copies: {:?}",
            Vec::from_iter(groups.iter().map(|group| &survey.map.groups[group.to_usize()]))
        );
    }
    for marker in survey.markers.iter().filter(|_| health == Health::Ok) {
        let list_domains = |server_ids: &_| {
            BTreeSet::from_iter(survey.list_live_servers(server_ids, &[]).iter().map(|server| &server.failure_domain))
        };
        let domains = list_domains(&marker.holder_ids);
        assert!(
            domains.len() >= REPLICA_COUNT,
            "unreported shared domain: health is ok, but {marker:?} is only in {domains:?}"
        );
        let redundancy = marker.compute_redundancy(|server_ids| list_domains(server_ids).len());
        assert!(redundancy >= REPLICA_COUNT, "false health: it is ok, but {marker:?} lacks fragments");
    }
    // Until a group has reported from a complete primary, the map service knows only that the health is not `ok`.
    for marker in survey.markers.iter().filter(|_| status.coding.unreported_group_count == 0) {
        let holder_ids = &marker.fragment_holder_ids;
        let down_count = holder_ids.len() - survey.list_live_servers(holder_ids, &[]).len();
        let configuration = survey.map.groups[marker.group.to_usize()].configuration.as_ref();
        let is_damaged = marker.payload_holder_ids.is_empty() && down_count > PARITY_COUNT;
        if is_damaged && configuration.is_some_and(|active| active.is_complete[0]) {
            assert!(health == Health::Unavailable, "unreported damage: the health is {health:?} with {marker:?}");
        }
    }
    cluster.world.record_coverage(match health {
        Health::Ok => "check: status ok",
        Health::Degraded => "check: status degraded",
        Health::Unavailable => "check: status unavailable",
    });
    Some(survey)
}

/// Checks that `locate --damaged` counts every stripe with a marker that the servers that are up cannot return.
pub async fn check_damaged_files(cluster: &Cluster) {
    let admin = cluster.create_admin_client().with_timeout(Duration::from_secs(2));
    let (Ok(files), Some(survey)) = DiskSurvey::take_with(cluster, admin.list_damaged_files()).await else { return };
    let groups = survey.list_unreadable_groups(&[]);
    let stripe_count = files.iter().find(|file| file.path == MARKER_PATH).map_or(0, |file| file.damaged_stripe_count);
    assert!(
        stripe_count as usize >= groups.len(),
        "unlisted damage: {MARKER_PATH} has no copy in {groups:?}, but the list is {files:?}"
    );
    cluster.world.record_coverage("check: damaged files listed");
}

/// Runs `ok-to-stop`, checks an approval, and returns whether there was one.
pub async fn request_stop(cluster: &Cluster, names: &[String]) -> bool {
    let request = CheckStop { names: names.to_vec() };
    // The answer waits for silent servers and for reports. The command has the same timeout.
    let answer = cluster.call_map_service_with_timeout(&request, Duration::from_secs(5));
    let (result, survey) = DiskSurvey::take_with(cluster, answer).await;
    let Some(survey) = survey.filter(|_| result.is_ok()) else { return result.is_ok() };
    let servers = Vec::from_iter(
        survey.map.servers.values().filter(|server| server.is_in_service() && names.contains(&server.name)),
    );
    let groups = survey.list_unreadable_groups(names);
    assert!(servers.is_empty() || groups.is_empty(), "unsafe stop: {groups:?} have no copy without {names:?}");
    if servers.iter().any(|server| server.is_reachable()) {
        let groups = survey.list_groups_below(REPLICA_COUNT, &[]);
        assert!(groups.is_empty(), "early stop: {names:?} may stop while {groups:?} lack a copy");
    }
    cluster.world.record_coverage("check: stop approved");
    true
}

/// Runs `remove --lost` without `--accept-data-loss`, and returns whether it succeeded. A dry run precedes the change.
pub async fn remove_lost_servers(cluster: &Cluster, names: &[String], is_dry_run: bool) -> bool {
    let changes = Vec::from_iter(names.iter().map(|name| (name.clone(), ServerChange::RemoveLost)));
    let request = ChangeServers { changes, is_dry_run: true };
    let (result, survey) = DiskSurvey::take_with(cluster, cluster.call_map_service(&request)).await;
    cluster.world.record_coverage(if result.is_ok() { "check: removal approved" } else { "check: removal refused" });
    if let Some(survey) = survey.filter(|_| result.is_ok()) {
        let count_live_servers = |server_ids: &_| survey.list_live_servers(server_ids, &[]).len();
        for marker in survey.markers.iter().filter(|marker| marker.compute_redundancy(count_live_servers) == 0) {
            let (mut needed_ids, is_coded) = (BTreeSet::new(), marker.payload_holder_ids.is_empty());
            needed_ids.extend(&marker.payload_holder_ids);
            if is_coded && count_live_servers(&marker.holder_ids) == 0 {
                needed_ids.extend(&marker.holder_ids);
            }
            if is_coded && count_live_servers(&marker.fragment_holder_ids) + PARITY_COUNT < marker.width {
                needed_ids.extend(&marker.fragment_holder_ids);
            }
            let mut holders = needed_ids.iter().map(|server_id| &survey.map.servers[server_id]);
            let is_given_up = holders.any(|server| server.is_in_service() && names.contains(&server.name));
            assert!(!is_given_up, "unsafe removal: {names:?} may have the last copy of {marker:?}");
        }
    }
    result.is_ok() && (is_dry_run || cluster.call_map_service(&ChangeServers { is_dry_run, ..request }).await.is_ok())
}

/// Promise 5: when the drain of `name` has finished, all data has three copies or all of its fragments elsewhere, less
/// one for each damaged server.
pub async fn check_finished_drain(cluster: &Cluster, name: &str) {
    let ((), Some(survey)) = DiskSurvey::take_with(cluster, async {}).await else { return };
    let min_copy_count = REPLICA_COUNT.saturating_sub(cluster.damage_count.load(Ordering::Relaxed));
    for marker in &survey.markers {
        let is_other_server = |server_id: &&ServerId| survey.map.servers[server_id].name != name;
        let copy_count = marker.compute_redundancy(|server_ids| server_ids.iter().filter(is_other_server).count());
        assert!(copy_count >= min_copy_count, "early end of a drain: {name} is drained, but the copies are {marker:?}");
    }
}
