//! A cluster's credentials, test methods, and servers on the loopback interface.

use std::time::Duration;

use bytes::Bytes;
use epochfs_protocol::{LeaderResponse, Role, define_methods};
use epochfs_runtime::Task;
use epochfs_transport::{Authority, Endpoint, EndpointOptions, Request, Responder, Router, ServerOptions};
use epochfs_types::ClusterId;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

pub const TIMEOUT: Duration = Duration::from_secs(60);

/// The reply repeats the text and the payload.
#[derive(Serialize, Deserialize)]
pub struct Echo(pub String);
/// The test receives the request and its responder.
#[derive(Serialize, Deserialize)]
pub struct Hold(pub u32);
#[derive(Serialize, Deserialize)]
pub struct Join;
#[derive(Serialize, Deserialize)]
pub struct Drain;
#[derive(Serialize, Deserialize)]
pub struct GetLeaderName;

define_methods! {
    1, Client: Echo => String;
    2, Client: Hold => u32;
    3, Server: Join => ();
    4, Administrator: Drain => ();
    5, Client: GetLeaderName => LeaderResponse<String>;
}

pub struct Cluster {
    pub authority: Authority,
    pub options: EndpointOptions,
}

pub struct Server {
    pub address: String,
    pub held_requests: mpsc::UnboundedReceiver<(Request<Hold>, Responder<Hold>)>,
    pub task: Task,
}

impl Cluster {
    pub fn new(cluster_id: u64) -> Self {
        Self { authority: Authority::generate(ClusterId(cluster_id)).unwrap(), options: EndpointOptions::default() }
    }

    pub fn create_endpoint(&self, role: Role) -> Endpoint {
        Endpoint::new(self.authority.issue_credentials(role).unwrap(), self.options.clone())
    }

    pub async fn start_server(&self) -> Server {
        start_server(&self.create_endpoint(Role::Server), "127.0.0.1:0", Router::default()).await
    }
}

pub async fn start_server(endpoint: &Endpoint, address: &str, mut router: Router) -> Server {
    let (sender, held_requests) = mpsc::unbounded_channel();
    router.add_handler(async |request: Request<Echo>, responder| {
        responder.send_with_payload(&request.message.0, request.payload.into())
    });
    router.add_synchronous_handler(move |request, responder| drop(sender.send((request, responder))));
    router.add_method(async |Join| ());
    router.add_method(async |Drain| ());
    let listener = epochfs_runtime::listen(address).await.unwrap();
    let address = listener.get_local_address().unwrap();
    Server { address, held_requests, task: endpoint.serve(listener, router, ServerOptions::default()) }
}

pub fn create_data(length: usize) -> Bytes {
    (0..length).map(|index| ((index as u64 + length as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8).collect()
}
