//! Roles, foreign clusters and the loading of credentials.

use epochfs_protocol::Role;
use epochfs_transport::{Authority, Credentials, Endpoint, EndpointOptions, Router, TransportError};
use epochfs_types::ClusterId;

use crate::fixture::*;

#[tokio::test]
async fn each_role_may_call_only_its_methods() {
    let cluster = Cluster::new(1);
    let server = cluster.start_server().await;
    for role in [Role::Client, Role::Server, Role::Administrator] {
        let channel = cluster.create_endpoint(role).get_channel(&server.address, 0);
        let get_expected =
            |required_role| if role == required_role { Ok(()) } else { Err(TransportError::Unauthorized) };
        assert_eq!(channel.call(&Join, TIMEOUT).await, get_expected(Role::Server));
        assert_eq!(channel.call(&Drain, TIMEOUT).await, get_expected(Role::Administrator));
        assert_eq!(channel.call(&Echo("a".into()), TIMEOUT).await.unwrap(), "a");
    }
}

#[tokio::test]
async fn node_of_another_authority_is_refused_even_with_the_same_cluster_id() {
    let server = Cluster::new(1).start_server().await;
    for cluster_id in [1, 2] {
        let channel = Cluster::new(cluster_id).create_endpoint(Role::Server).get_channel(&server.address, 0);
        assert_eq!(channel.call(&Join, TIMEOUT).await, Err(TransportError::Unauthorized));
    }
}

#[tokio::test]
async fn client_certificate_cannot_impersonate_a_node() {
    let cluster = Cluster::new(1);
    let server = start_server(&cluster.create_endpoint(Role::Client), "127.0.0.1:0", Router::default()).await;
    let channel = cluster.create_endpoint(Role::Client).get_channel(&server.address, 0);
    assert_eq!(channel.call(&Echo("a".into()), TIMEOUT).await, Err(TransportError::Unauthorized));
}

#[tokio::test]
async fn authority_loaded_from_pem_with_crlf_issues_valid_credentials() {
    let cluster = Cluster::new(u64::MAX);
    let server = cluster.start_server().await;
    let convert = |pem: &str| pem.replace('\n', "\r\n");
    let certificate_pem = convert(cluster.authority.get_certificate_pem());
    let authority = Authority::from_pem(&certificate_pem, &convert(&cluster.authority.get_key_pem())).unwrap();
    let credentials =
        Credentials::from_pem(certificate_pem, convert(&authority.issue(Role::Administrator).unwrap())).unwrap();
    assert_eq!((credentials.get_role(), credentials.get_cluster_id()), (Role::Administrator, ClusterId(u64::MAX)));
    let channel = Endpoint::new(credentials, EndpointOptions::default()).get_channel(&server.address, 0);
    assert_eq!(channel.call(&Drain, TIMEOUT).await, Ok(()));
}

#[test]
fn mismatched_files_are_refused_when_they_are_loaded() {
    let [authority, same_id_authority, other_authority] =
        [1, 1, 2].map(|cluster_id| Cluster::new(cluster_id).authority);
    let certificate_pem = authority.get_certificate_pem();
    let identity_pem = authority.issue(Role::Client).unwrap();
    let cases = [
        (
            certificate_pem,
            other_authority.issue(Role::Client).unwrap(),
            "its cluster_id is 2, but the authority's is 1",
        ),
        (certificate_pem, same_id_authority.issue(Role::Client).unwrap(), "not valid for this authority"),
        (certificate_pem, certificate_pem.to_owned(), "grants no epochfs role"),
        (certificate_pem, String::new(), "cannot load the identity's certificate"),
        (&identity_pem, identity_pem.clone(), "not the certificate of an epochfs authority"),
    ];
    for (authority_pem, identity_pem, expected_text) in cases {
        let message = Credentials::from_pem(authority_pem, identity_pem).unwrap_err().to_string();
        assert!(message.contains(expected_text), "{message}");
    }
    assert!(Authority::from_pem(certificate_pem, &same_id_authority.get_key_pem()).is_err());
}

#[tokio::test]
async fn revocation_closes_and_refuses_only_the_connections_of_that_caller() {
    let cluster = Cluster::new(1);
    let [endpoint, revoked, valid] =
        [Role::Server, Role::Client, Role::Client].map(|role| cluster.create_endpoint(role));
    let mut server = start_server(&endpoint, "127.0.0.1:0", Router::default()).await;
    let [revoked_channel, valid_channel] = [&revoked, &valid].map(|caller| caller.get_channel(&server.address, 0));
    let mut revoked_call = revoked_channel.start_call(&Hold(1), Default::default());
    let (_, revoked_responder) = server.held_requests.recv().await.unwrap();
    let mut valid_call = valid_channel.start_call(&Hold(2), Default::default());
    let (_, valid_responder) = server.held_requests.recv().await.unwrap();
    assert_eq!(revoked_responder.get_caller_credential_id(), revoked.get_credentials().get_id());

    endpoint.new_isolated().revoke_credentials(revoked.get_credentials().get_id());
    assert_eq!(revoked_call.receive_reply().await.unwrap_err(), TransportError::Disconnected);
    assert_eq!(revoked_channel.call(&Echo("a".into()), TIMEOUT).await, Err(TransportError::Revoked));
    valid_responder.send(&2);
    assert_eq!(valid_call.receive_reply().await.unwrap().response, 2);
    assert_eq!(endpoint.list_peer_credentials(), [(valid.get_credentials().get_id().unwrap(), Role::Client)]);
}

#[tokio::test]
async fn caller_closes_and_refuses_connections_to_a_revoked_node() {
    let cluster = Cluster::new(1);
    let [endpoint, caller] = [Role::Server, Role::Client].map(|role| cluster.create_endpoint(role));
    let mut server = start_server(&endpoint, "127.0.0.1:0", Router::default()).await;
    let channel = caller.get_channel(&server.address, 0);
    let mut call = channel.start_call(&Hold(1), Default::default());
    let _held_request = server.held_requests.recv().await.unwrap();

    caller.revoke_credentials(endpoint.get_credentials().get_id());
    assert_eq!(call.receive_reply().await.unwrap_err(), TransportError::Disconnected);
    let error = channel.call(&Echo("a".into()), TIMEOUT).await.unwrap_err();
    assert!(!error.is_permanent() && error.to_string().contains("has a revoked credential"), "{error}");
}
