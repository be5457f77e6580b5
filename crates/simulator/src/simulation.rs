//! The course of every simulation: start, load with faults, recovery, and the final checks.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use epochfs_admin::Service;
use epochfs_client::Client;
use epochfs_client::metadata::FileType;
use epochfs_protocol::coding::CodingStatus;
use epochfs_protocol::map::ServerStatistics;
use epochfs_runtime::{Safeguard, spawn_owned};
use tokio::time::{sleep, timeout};

use crate::cluster::Cluster;
use crate::faults::Injector;
use crate::node::{Node, NodeKind};
use crate::observer::{check_domains, observe_maps};
use crate::reports::check_reports;
use crate::scenarios::Scenario;
use crate::settings::Settings;
use crate::workloads::Workloads;
use crate::workloads::markers::save_first_markers;
use crate::world::{Outcome, World, run_simulation};

/// Virtual time after which a phase counts as stuck. It exceeds the interval at which servers look for orphaned data.
const PHASE_TIMEOUT: Duration = Duration::from_secs(750);
/// Time in which nodes notice the last faults, so that the status reflects them.
const DETECTION_TIME: Duration = Duration::from_secs(5);

/// Runs `scenario` with `seed`.
pub fn run_scenario(scenario: &'static Scenario, seed: u64, disabled_safeguard: Option<Safeguard>) -> Outcome {
    run_simulation(seed, disabled_safeguard, |world| run_phases(world, scenario))
}

async fn run_phases(world: Arc<World>, scenario: &Scenario) {
    let mut settings = Settings::draw(&world);
    (scenario.adjust_settings)(&mut settings);
    tracing::info!("{settings:?}");
    world.initial_version.get_or_init(|| settings.initial_version);
    let cluster = Cluster::start(world, settings);
    let authority = cluster.create_admin_client_as(epochfs_protocol::Role::Authority);
    assert!(authority.create_cluster().await.expect("no fault has started"));
    drop(authority);
    let injector = Injector::new(&cluster);
    let operator = &injector.operator;
    let _tasks = [spawn_owned(operator.clone().maintain_servers()), spawn_owned(observe_maps(cluster.clone()))];
    run_phase(&cluster, "start", async {
        operator.set_migration(&cluster.settings.migration).await;
        operator.set_coding(cluster.settings.coding).await;
        operator.wait_until_clean().await;
        save_first_markers(&cluster).await;
    })
    .await;

    let mut workloads = Workloads::start(&cluster);
    let copy_checks = workloads.start_copy_checks();
    let report_checks = spawn_owned(check_reports(cluster.clone()));
    run_phase(&cluster, "faults", (scenario.inject_faults)(injector.clone())).await;
    run_phase(&cluster, "pending calls", workloads.stop()).await;
    sleep(DETECTION_TIME).await;
    run_phase(&cluster, "migration", operator.wait_until_clean()).await;
    cluster.check_full_servers();
    cluster.forbid_errors();
    run_phase(&cluster, "comparison of the copies", compare_copies(&cluster)).await;
    run_phase(&cluster, "comparison of the members", compare_members(&cluster)).await;
    run_phase(&cluster, "final reads", workloads.check_final_state()).await;
    run_phase(&cluster, "migration", operator.wait_until_clean()).await;
    if cluster.world.draw_bool(0.25) {
        run_phase(&cluster, "conversion", operator.provide_space(convert_all_data(&injector))).await;
    }
    drop(copy_checks);
    if cluster.world.draw_bool(0.75) {
        run_phase(&cluster, "reads after two losses", read_after_two_losses(&cluster, &workloads)).await;
    } else {
        drop(report_checks);
        run_phase(&cluster, "reclamation", delete_all_files(&cluster)).await;
    }
}

/// Promise 1: what is saved survives the loss of any two failure domains, also without a replacement.
async fn read_after_two_losses(cluster: &Cluster, workloads: &Workloads) {
    // A file of which a crashed client is still a writer needs three servers to determine its size.
    while cluster.list_sessions().await.iter().any(|session| session.open_file_count > 0) {
        sleep(Duration::from_secs(1)).await;
    }
    sleep(DETECTION_TIME).await;
    let nodes = cluster.draw_domains::<2>();
    let _holds: Vec<_> = nodes.iter().map(Node::hold_restart).collect();
    cluster.record_damage(nodes.len());
    nodes.iter().for_each(|node| node.machine.erase_disks());
    workloads.check_files().await;
}

/// Converts all coded data, and waits until the only fragments are those of the extents that stay coded by policy.
async fn convert_all_data(injector: &Injector) {
    injector.operator.request_conversion().await;
    let cluster = &injector.cluster;
    let is_finished = |status: CodingStatus| {
        status.is_conversion_complete
            && status.coded_bytes == status.permanent_bytes
            && (status.fragment_bytes == 0) == (status.permanent_bytes == 0)
    };
    while !is_finished(cluster.fetch_status().await.coding) || has_unreferenced_fragment(cluster).await {
        sleep(Duration::from_secs(1)).await;
    }
    cluster.world.record_coverage("check: all fragments released");
}

/// Returns whether a server has a fragment for which no live descriptor of the group's primary names it.
async fn has_unreferenced_fragment(cluster: &Cluster) -> bool {
    let map = cluster.fetch_map().await;
    map.iter_groups().any(|(index, group)| {
        let primary_id = group.configuration.as_ref().map(|active| active.members[0].server_id);
        let primary = primary_id.and_then(|server_id| cluster.find_server(&map, server_id));
        let references = primary.map(|node| node.list_fragment_references(index)).unwrap_or_default();
        map.servers.keys().any(|&server_id| {
            let keys = cluster.find_server(&map, server_id).map(|node| node.list_fragment_keys(index));
            keys.into_iter().flatten().any(|key| !references.contains(&(server_id, key)))
        })
    })
}

/// Deletes every file, and waits until the servers store nothing, not even what crashed clients have left.
async fn delete_all_files(cluster: &Cluster) {
    let node = cluster.draw_node(&[NodeKind::Client]);
    let result = node.run_client(|client| async move { remove_entries(&client, "").await }).await;
    cluster.check_result(result.expect("no client crashes after the faults"));
    let is_empty = |statistics: &ServerStatistics| statistics.stored_bytes + statistics.coding.fragment_bytes == 0;
    while !cluster.fetch_status().await.servers.iter().all(|server| is_empty(&server.statistics)) {
        sleep(Duration::from_secs(2)).await;
    }
    cluster.world.record_coverage("check: all data reclaimed");
}

async fn remove_entries(client: &Client, directory_path: &str) -> Result<(), epochfs_client::Error> {
    for entry in client.list_path(&format!("{directory_path}/")).await? {
        let path = format!("{directory_path}/{}", String::from_utf8_lossy(&entry.name));
        if entry.attributes.file_type == FileType::Directory {
            Box::pin(remove_entries(client, &path)).await?;
        }
        client.remove_path(&path).await?;
    }
    Ok(())
}

async fn run_phase(cluster: &Cluster, name: &str, phase: impl Future<Output = ()>) {
    tracing::info!("phase: {name}");
    if timeout(PHASE_TIMEOUT, phase).await.is_err() {
        let status = timeout(DETECTION_TIME, cluster.fetch_status()).await;
        tracing::info!("{:#?}", timeout(DETECTION_TIME, cluster.fetch_map()).await);
        let summary = status.map(|status| (status.groups, status.diagnoses));
        panic!("stuck: the phase \"{name}\" did not end within {PHASE_TIMEOUT:?}; the status is {summary:?}");
    }
}

async fn compare_copies(cluster: &Cluster) {
    check_domains(&cluster.fetch_map().await);
    let report = cluster.create_admin_client().verify_copies(|_, _| {}).await.expect("the cluster is healthy");
    assert!(report.problems.is_empty(), "unequal copies: {:?}", report.problems);
}

/// The members have restarted and installed snapshots at different log entries.
async fn compare_members(cluster: &Cluster) {
    for service in [Service::Map, Service::Metadata] {
        let Err(error) = cluster.create_admin_client().compare_member_states(service).await else { continue };
        // A flipped bit lies unnoticed until something reads its page.
        let is_corrupt = |node: &Arc<Node>| {
            node.has_corrupt_disk.load(Ordering::Relaxed)
                && error.to_string().starts_with(&format!("{} cannot read its state", node.machine.name))
        };
        assert!(cluster.list_nodes(&[NodeKind::Map, NodeKind::Metadata]).iter().any(is_corrupt), "{error}");
    }
}
