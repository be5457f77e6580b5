//! Diagnoses of failed links to storage servers, and of clients for which others wait.

use std::collections::BTreeMap;

use epochfs_protocol::admin::{Diagnosis, DiagnosisKind, Status};
use epochfs_protocol::metadata::{ClientStatus, Connectivity};
use epochfs_types::ServerId;

use crate::MemberView;
use crate::status::view::SILENT_CLIENT_TIME;

/// Upper limit of the nodes that one diagnosis names.
const MAX_NAMED_NODE_COUNT: usize = 4;

/// Returns one diagnosis for each server with failed links and each consequence, and one for all awaited clients.
pub(crate) fn diagnose_connectivity(
    connectivity: &Connectivity,
    status: &Status,
    clients: &[ClientStatus],
    metadata_members: &[MemberView],
) -> Vec<Diagnosis> {
    let clients_by_id = BTreeMap::from_iter(clients.iter().map(|client| (client.session_id, client)));
    let leader = metadata_members.iter().find(|member| member.role == "leader");
    let leader_name = leader.map_or(String::new(), |member| format!(" {}", member.name));
    let leader_failures =
        connectivity.leader_failures.iter().map(|failure| (format!("the metadata leader{leader_name}"), failure));
    let client_failures = (connectivity.client_failures.iter())
        .filter_map(|(session_id, failure)| Some((describe_client(clients_by_id.get(session_id)?), failure)));
    let mut nodes_by_link = BTreeMap::<(bool, ServerId), Vec<String>>::new();
    for (node, failure) in leader_failures.chain(client_failures) {
        nodes_by_link.entry((failure.relay_id.is_some(), failure.server_id)).or_default().push(node);
    }
    let link_diagnoses = nodes_by_link.into_iter().filter_map(|((is_relayed, server_id), nodes)| {
        let server = &status.servers.iter().find(|server| server.server_id == server_id)?.server;
        // A server that is down has its own diagnosis.
        server.down_since.is_none().then(|| diagnose_links(server, &nodes, is_relayed))
    });
    let service_diagnoses =
        diagnose_silent_servers(connectivity, status).into_iter().chain(diagnose_silent_map_service(connectivity));
    link_diagnoses.chain(service_diagnoses).chain(diagnose_awaited_clients(connectivity, clients)).collect()
}

fn diagnose_silent_servers(connectivity: &Connectivity, status: &Status) -> Option<Diagnosis> {
    let servers = status
        .servers
        .iter()
        .filter(|entry| entry.server.down_since.is_none() && connectivity.silent_server_ids.contains(&entry.server_id));
    let server_names = Vec::from_iter(servers.map(|entry| entry.server.name.clone()));
    (!server_names.is_empty()).then(|| Diagnosis {
        kind: DiagnosisKind::LinkFailed,
        message: format!(
            "The metadata service is unreachable from {}; deleted files keep their space there, and drains can wait.",
            join_nodes(&server_names)
        ),
        remedy:
            "Repair the network path to the metadata members, or correct `metadata_addresses` and restart the server."
                .to_owned(),
        server_names,
    })
}

fn diagnose_silent_map_service(connectivity: &Connectivity) -> Option<Diagnosis> {
    connectivity.is_map_service_silent.then(|| Diagnosis {
        kind: DiagnosisKind::LinkFailed,
        server_names: Vec::new(),
        message: "The map service is unreachable from the metadata leader; dead clients keep their locks and files."
            .to_owned(),
        remedy: "Repair the network path or correct `map_addresses`, or stop that leader so that another is elected."
            .to_owned(),
    })
}

fn diagnose_links(server: &epochfs_map::Server, nodes: &[String], is_relayed: bool) -> Diagnosis {
    let (consequence, outlook) = match is_relayed {
        true => ("other servers relay the requests", "requests take the direct path again within seconds"),
        false => (
            "no relay was found, so the requests wait",
            "until then, a client that shares a written file is evicted after the session timeout",
        ),
    };
    let epochfs_map::Server { name, address, .. } = server;
    Diagnosis {
        kind: DiagnosisKind::LinkFailed,
        server_names: vec![name.clone()],
        message: format!("{name} is unreachable from {}; {consequence}.", join_nodes(nodes)),
        remedy: format!("Repair the network path to {address}; {outlook}."),
    }
}

fn diagnose_awaited_clients(connectivity: &Connectivity, clients: &[ClientStatus]) -> Option<Diagnosis> {
    let query_ages = BTreeMap::from_iter(connectivity.awaited_sessions.iter().copied());
    let mut awaited_clients = Vec::from_iter(clients.iter().filter_map(|client| {
        let ignores_recall = client.recalled_lease_count > 0 && client.idle_time >= SILENT_CLIENT_TIME;
        Some((query_ages.get(&client.session_id).copied().max(ignores_recall.then_some(client.idle_time))?, client))
    }));
    awaited_clients.sort_by_key(|(duration, _)| std::cmp::Reverse(*duration));
    let (duration, first_client) = awaited_clients.first()?;
    let nodes = Vec::from_iter(awaited_clients.iter().map(|(_, client)| describe_client(client)));
    let message = format!(
        "Calls on other clients wait for the open files of {}, without an answer for up to {} s.",
        join_nodes(&nodes),
        duration.as_secs()
    );
    let remedy = format!(
        "A dead client is evicted when its session times out; `epochfs client evict {}` does so sooner, and fails its \
         unsaved writes.",
        first_client.session_id
    );
    Some(Diagnosis { kind: DiagnosisKind::ClientAwaited, server_names: Vec::new(), message, remedy })
}

fn describe_client(client: &ClientStatus) -> String {
    format!("{} (session {})", client.client_name, client.session_id)
}

pub(crate) fn join_nodes(nodes: &[String]) -> String {
    match nodes.split_at(nodes.len().min(MAX_NAMED_NODE_COUNT)) {
        (named_nodes, []) => named_nodes.join(", "),
        (named_nodes, other_nodes) => format!("{} and {} more", named_nodes.join(", "), other_nodes.len()),
    }
}
