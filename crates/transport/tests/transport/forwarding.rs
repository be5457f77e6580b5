//! Requests that a follower forwards, and the members that a `ServiceClient` learns from a stable leader.

use std::time::Duration;

use epochfs_protocol::service::DispatchForwarded;
use epochfs_protocol::{LeaderResponse, Method, NotLeader, Role, define_methods};
use epochfs_transport::{Endpoint, Request, Router, ServiceClient, TransportError};
use epochfs_types::{CredentialId, FeatureVersion};
use serde::{Deserialize, Serialize};

use crate::fixture::*;

#[derive(Serialize, Deserialize)]
struct GetCaller;
#[derive(Serialize, Deserialize)]
struct GetServerSecret;

define_methods! {
    6, Client: GetCaller => LeaderResponse<(Role, Option<CredentialId>)>;
    7, Server: GetServerSecret => LeaderResponse<()>;
}

/// Starts a leader that abandons the first `GetCaller`, which to its caller is like a failed link.
async fn start_leader(endpoint: &Endpoint, members: NotLeader) -> Server {
    let mut router = Router::default();
    router.add_service_handlers(endpoint, move || members.clone());
    let is_reachable = std::sync::atomic::AtomicBool::new(false);
    router.add_synchronous_handler(move |request: Request<GetCaller>, responder| {
        if is_reachable.swap(true, std::sync::atomic::Ordering::Relaxed) {
            let caller = (request.role, responder.get_caller_credential_id());
            responder.send(&Ok(caller));
        }
    });
    router.add_method(async |GetServerSecret| Ok(()));
    router.add_method(async |GetLeaderName| Ok("leader".to_owned()));
    start_server(endpoint, "127.0.0.1:0", router).await
}

async fn start_follower(cluster: &Cluster, leader: &Server) -> Server {
    let (endpoint, mut router) = (cluster.create_endpoint(Role::Server), Router::default());
    let redirect = NotLeader { leader_address: Some(leader.address.clone()), member_addresses: Vec::new() };
    let members = redirect.clone();
    router.add_service_handlers(&endpoint, move || members.clone());
    router.add_method(move |GetCaller| std::future::ready(Err(redirect.clone())));
    start_server(&endpoint, "127.0.0.1:0", router).await
}

/// Sends `M` with the flag that asks for forwarding.
#[derive(Serialize, Deserialize)]
struct Flagged<M>(M);

impl<M: Method> Method for Flagged<M> {
    const ID: u16 = M::ID | epochfs_protocol::service::FORWARDING_FLAG;
    const ROLE: Role = M::ROLE;
    type Response = M::Response;
}

#[tokio::test]
async fn forwarded_request_keeps_the_callers_role_and_credential() {
    let cluster = Cluster::new(1);
    let leader = start_leader(&cluster.create_endpoint(Role::Server), NotLeader::default()).await;
    let follower = start_follower(&cluster, &leader).await;
    let endpoint = cluster.create_endpoint(Role::Client);
    let client = ServiceClient::new(endpoint.clone(), vec![leader.address.clone(), follower.address.clone()]);
    let caller = client.call_leader(&GetCaller, TIMEOUT).await;
    assert_eq!(caller, Ok((Role::Client, endpoint.get_credentials().get_id())));
    let result = endpoint.get_channel(&follower.address, 0).call(&Flagged(GetServerSecret), TIMEOUT).await;
    assert_eq!(result, Err(TransportError::Unauthorized));
}

#[tokio::test]
async fn leader_refuses_a_revoked_caller_that_the_follower_admits() {
    let cluster = Cluster::new(1);
    let (leader_endpoint, endpoint) = (cluster.create_endpoint(Role::Server), cluster.create_endpoint(Role::Client));
    let leader = start_leader(&leader_endpoint, NotLeader::default()).await;
    let follower = start_follower(&cluster, &leader).await;
    let channel = endpoint.get_channel(&follower.address, 0);
    assert_eq!(channel.call(&Flagged(GetLeaderName), TIMEOUT).await, Ok(Ok("leader".to_owned())));
    leader_endpoint.revoke_credentials(endpoint.get_credentials().get_id());
    assert_eq!(channel.call(&Flagged(GetLeaderName), TIMEOUT).await, Err(TransportError::Revoked));
}

#[tokio::test]
async fn sender_cannot_confer_a_role_that_it_lacks() {
    let cluster = Cluster::new(1);
    let leader = start_leader(&cluster.create_endpoint(Role::Server), NotLeader::default()).await;
    for (sender_role, role, method_id) in
        [(Role::Client, Role::Server, Join::ID), (Role::Server, Role::Administrator, Drain::ID)]
    {
        let request = DispatchForwarded {
            method_id,
            role,
            credential_id: None,
            version: FeatureVersion::LATEST,
            body: Vec::new(),
        };
        let result = cluster.create_endpoint(sender_role).get_channel(&leader.address, 0).call(&request, TIMEOUT).await;
        assert_eq!(result, Err(TransportError::Unauthorized));
    }
}

#[tokio::test]
async fn client_of_a_stable_leader_learns_the_other_members() {
    let (cluster, new_address) = (Cluster::new(1), "127.0.0.1:1".to_owned());
    let members = NotLeader { leader_address: None, member_addresses: vec![new_address.clone()] };
    let leader = start_leader(&cluster.create_endpoint(Role::Server), members).await;
    let client = ServiceClient::new(cluster.create_endpoint(Role::Client), vec![leader.address.clone()]);
    assert_eq!(client.call_leader(&GetLeaderName, TIMEOUT).await.unwrap(), "leader");
    let wait_for_address = async {
        while !client.get_addresses().contains(&new_address) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, wait_for_address).await.unwrap();
}
