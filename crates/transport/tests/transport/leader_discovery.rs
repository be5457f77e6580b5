//! `ServiceClient`.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::Duration;

use epochfs_protocol::{LeaderResponse, NotLeader, Role};
use epochfs_transport::{Request, Responder, Router, ServiceClient, TransportError};
use tokio::sync::mpsc;

use crate::fixture::*;

async fn start_member(
    cluster: &Cluster,
    get_response: impl Fn() -> LeaderResponse<String> + Send + Sync + 'static,
) -> Server {
    let mut router = Router::default();
    router.add_method(move |GetLeaderName| std::future::ready(get_response()));
    start_server(&cluster.create_endpoint(Role::Server), "127.0.0.1:0", router).await
}

#[tokio::test]
async fn client_skips_foreign_nodes_and_follows_a_redirect_to_an_unknown_member() {
    let cluster = Cluster::new(1);
    let leader = start_member(&cluster, || Ok("leader".into())).await;
    let redirect =
        NotLeader { leader_address: Some(leader.address.clone()), member_addresses: vec![leader.address.clone()] };
    let follower = start_member(&cluster, move || Err(redirect.clone())).await;
    let foreign_node = Cluster::new(2).start_server().await;
    let client = ServiceClient::new(
        cluster.create_endpoint(Role::Client),
        vec![foreign_node.address.clone(), follower.address.clone()],
    );
    assert_eq!(client.call_leader(&GetLeaderName, TIMEOUT).await.unwrap(), "leader");
    assert_eq!(client.get_addresses(), [leader.address, follower.address, foreign_node.address]);
}

#[tokio::test]
async fn client_retries_until_a_leader_is_elected() {
    let cluster = Cluster::new(1);
    let attempt_count = AtomicU32::new(0);
    let member = start_member(&cluster, move || match attempt_count.fetch_add(1, Ordering::Relaxed) {
        ..3 => Err(NotLeader::default()),
        _ => Ok("elected".into()),
    })
    .await;
    let client = ServiceClient::new(cluster.create_endpoint(Role::Client), vec![member.address.clone()]);
    assert_eq!(client.call_leader(&GetLeaderName, TIMEOUT).await.unwrap(), "elected");
}

#[tokio::test]
async fn client_fails_if_every_member_refuses_its_credentials() {
    let member = start_member(&Cluster::new(1), || Ok("leader".into())).await;
    let client = ServiceClient::new(Cluster::new(2).create_endpoint(Role::Client), vec![member.address.clone()]);
    assert_eq!(client.call_leader(&GetLeaderName, TIMEOUT).await, Err(TransportError::Unauthorized));
}

#[tokio::test]
async fn silent_member_does_not_delay_the_search_by_the_attempt_timeout() {
    let cluster = Cluster::new(1);
    let mut router = Router::default();
    router.add_method(|GetLeaderName| std::future::pending());
    let silent_member = start_server(&cluster.create_endpoint(Role::Server), "127.0.0.1:0", router).await;
    let leader = start_member(&cluster, || Ok("leader".into())).await;
    let addresses = vec![silent_member.address.clone(), leader.address.clone()];
    let client = ServiceClient::new(cluster.create_endpoint(Role::Client), addresses);
    let call = client.call_leader(&GetLeaderName, 100 * TIMEOUT);
    assert_eq!(tokio::time::timeout(TIMEOUT, call).await.unwrap().unwrap(), "leader");
}

#[tokio::test]
async fn client_reaches_a_configured_leader_that_the_other_members_do_not_know() {
    let cluster = Cluster::new(1);
    let leader = start_member(&cluster, || Ok("leader".into())).await;
    let isolated_member = start_member(&cluster, || Err(NotLeader::default())).await;
    let redirect = NotLeader { leader_address: None, member_addresses: vec![isolated_member.address.clone()] };
    let outdated_member = start_member(&cluster, move || Err(redirect.clone())).await;
    let addresses = vec![outdated_member.address.clone(), leader.address.clone()];
    let client = ServiceClient::new(cluster.create_endpoint(Role::Client), addresses);
    assert_eq!(
        tokio::time::timeout(TIMEOUT, client.call_leader(&GetLeaderName, TIMEOUT)).await.unwrap().unwrap(),
        "leader"
    );
}

#[tokio::test]
async fn former_member_does_not_hide_a_learned_one() {
    let cluster = Cluster::new(1);
    let attempt_count = AtomicU32::new(0);
    let current_member = start_member(&cluster, move || match attempt_count.fetch_add(1, Ordering::Relaxed) {
        ..3 => Err(NotLeader::default()),
        _ => Ok("elected".into()),
    })
    .await;
    let (current_address, is_first_reply) = (current_member.address.clone(), AtomicBool::new(true));
    let other_former_member = start_member(&cluster, || Err(NotLeader::default())).await;
    let former_address = other_former_member.address.clone();
    let former_member = start_member(&cluster, move || {
        let address = if is_first_reply.swap(false, Ordering::Relaxed) { &current_address } else { &former_address };
        Err(NotLeader { leader_address: None, member_addresses: vec![address.to_owned()] })
    })
    .await;
    let client = ServiceClient::new(cluster.create_endpoint(Role::Client), vec![former_member.address.clone()]);
    let call = client.call_leader(&GetLeaderName, TIMEOUT);
    assert_eq!(tokio::time::timeout(TIMEOUT, call).await.unwrap().unwrap(), "elected");
}

#[tokio::test]
async fn member_without_a_leader_does_not_cancel_a_long_poll() {
    let (cluster, mut router) = (Cluster::new(1), Router::default());
    router.add_method(|GetLeaderName| async {
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        Ok("leader".to_owned())
    });
    let leader = start_server(&cluster.create_endpoint(Role::Server), "127.0.0.1:0", router).await;
    let redirect = NotLeader { leader_address: Some(leader.address.clone()), member_addresses: Vec::new() };
    let follower = start_member(&cluster, move || Err(redirect.clone())).await;
    let former_member = start_member(&cluster, || Err(NotLeader::default())).await;
    let addresses = [&leader, &follower, &former_member].map(|member| member.address.clone());
    let client = ServiceClient::new(cluster.create_endpoint(Role::Client), addresses.to_vec());
    let call = client.call_leader(&GetLeaderName, TIMEOUT);
    assert_eq!(tokio::time::timeout(TIMEOUT, call).await.unwrap().unwrap(), "leader");
}

#[tokio::test]
async fn client_gets_past_a_member_that_redirects_to_a_deposed_leader() {
    let cluster = Cluster::new(1);
    let leader = start_member(&cluster, || Ok("leader".into())).await;
    let deposed_leader = start_member(&cluster, || Err(NotLeader::default())).await;
    let redirect = NotLeader { leader_address: Some(deposed_leader.address.clone()), member_addresses: Vec::new() };
    let outdated_member = start_member(&cluster, move || Err(redirect.clone())).await;
    let addresses = [&outdated_member, &deposed_leader, &leader].map(|member| member.address.clone());
    let client = ServiceClient::new(cluster.create_endpoint(Role::Client), addresses.to_vec());
    let call = client.call_leader(&GetLeaderName, TIMEOUT);
    assert_eq!(tokio::time::timeout(TIMEOUT, call).await.unwrap().unwrap(), "leader");
}

#[tokio::test]
async fn operator_learns_that_the_reply_of_the_leader_is_too_large() {
    let cluster = Cluster::new(1);
    let leader = start_member(&cluster, || Ok("x".repeat(epochfs_transport::MAX_BODY_BYTES))).await;
    let redirect = NotLeader { leader_address: Some(leader.address.clone()), member_addresses: Vec::new() };
    let follower = start_member(&cluster, move || Err(redirect.clone())).await;
    let addresses = vec![follower.address.clone(), leader.address.clone()];
    let client = ServiceClient::new(cluster.create_endpoint(Role::Administrator), addresses);
    let result = tokio::time::timeout(10 * TIMEOUT, client.call_leader(&GetLeaderName, TIMEOUT)).await.unwrap();
    assert!(matches!(result, Err(TransportError::OversizedReply(_))), "the result is {result:?}");
}

const SHORT_TIMEOUT: Duration = Duration::from_millis(20);

/// Starts a leader that passes the responder of each request to the receiver.
async fn start_slow_leader(cluster: &Cluster) -> (Server, mpsc::UnboundedReceiver<Responder<GetLeaderName>>) {
    let ((sender, responders), mut router) = (mpsc::unbounded_channel(), Router::default());
    router.add_synchronous_handler(move |_: Request<GetLeaderName>, responder| drop(sender.send(responder)));
    (start_server(&cluster.create_endpoint(Role::Server), "127.0.0.1:0", router).await, responders)
}

#[tokio::test]
async fn slow_leader_gets_one_request_and_its_late_reply_is_used() {
    let cluster = Cluster::new(1);
    let (leader, mut responders) = start_slow_leader(&cluster).await;
    let client = ServiceClient::new(cluster.create_endpoint(Role::Client), vec![leader.address.clone()]);
    let reply_late = async {
        let responder = responders.recv().await.unwrap();
        tokio::time::sleep(20 * SHORT_TIMEOUT).await;
        responder.send(&Ok("late".into()));
    };
    let call = tokio::time::timeout(TIMEOUT, client.call_leader(&GetLeaderName, SHORT_TIMEOUT));
    assert_eq!(tokio::join!(call, reply_late).0.unwrap().unwrap(), "late");
    assert!(responders.is_empty());
}

#[tokio::test]
async fn unanswered_attempt_does_not_hide_a_new_leader() {
    let cluster = Cluster::new(1);
    let (old_leader, mut responders) = start_slow_leader(&cluster).await;
    let new_leader = start_member(&cluster, || Ok("new".into())).await;
    let addresses = vec![old_leader.address.clone(), new_leader.address.clone()];
    let client = ServiceClient::new(cluster.create_endpoint(Role::Client), addresses);
    let call = tokio::time::timeout(TIMEOUT, client.call_leader(&GetLeaderName, SHORT_TIMEOUT));
    assert_eq!(call.await.unwrap().unwrap(), "new");
    responders.try_recv().ok();
    assert!(responders.is_empty());
}
