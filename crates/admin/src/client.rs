//! Requests to the leaders of the map service and the metadata service.

use std::fmt;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use epochfs_config::Config;
use epochfs_map::ClusterMap;
use epochfs_protocol::admin::{AdminRefusal, ChangeReport, ChangeServers, GetMap, GetStatus, ServerChange, Status};
use epochfs_protocol::metadata::{ClientStatus, ListClients, MetadataError, MetadataResponse};
use epochfs_protocol::{LeaderResponse, Method};
use epochfs_transport::{Endpoint, ServiceClient, TransportError};

use crate::status::view::get_name_sort_key;

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(5);
/// For requests that wait for other nodes, and whose result a repeated attempt would not get sooner.
const LONG_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(20);
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// One of the two Raft services.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Service {
    /// The map service.
    Map,
    /// The metadata service.
    Metadata,
}

impl fmt::Display for Service {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Map => "map",
            Self::Metadata => "metadata",
        })
    }
}

/// A connection to a cluster's services.
#[derive(Clone)]
pub struct AdminClient {
    pub(crate) endpoint: Endpoint,
    map_service: ServiceClient,
    metadata_service: ServiceClient,
    timeout: Duration,
    attempt_timeout: Duration,
}

impl AdminClient {
    /// Creates a client. It connects at its first request.
    pub fn new(config: &Config) -> Result<Self> {
        let endpoint = config.create_endpoint()?;
        let map_service = ServiceClient::new(endpoint.clone(), config.cluster.get_map_addresses());
        let metadata_service = ServiceClient::new(endpoint.clone(), config.cluster.get_metadata_addresses());
        Ok(Self::from_services(endpoint, map_service, metadata_service))
    }

    /// Creates a client from existing connections.
    pub fn from_services(endpoint: Endpoint, map_service: ServiceClient, metadata_service: ServiceClient) -> Self {
        Self { endpoint, map_service, metadata_service, timeout: DEFAULT_TIMEOUT, attempt_timeout: ATTEMPT_TIMEOUT }
    }

    /// Sets the time for which each request waits for a leader's reply.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Lets the leader take up to [`LONG_ATTEMPT_TIMEOUT`] for each attempt.
    pub(crate) fn with_long_attempts(self) -> Self {
        Self { attempt_timeout: LONG_ATTEMPT_TIMEOUT, ..self }
    }

    pub(crate) fn get_service_client(&self, service: Service) -> &ServiceClient {
        match service {
            Service::Map => &self.map_service,
            Service::Metadata => &self.metadata_service,
        }
    }

    /// Sends `request` to the leader of `service`.
    pub async fn call_service<T, M>(&self, service: Service, request: &M) -> Result<T>
    where
        M: Method<Response = LeaderResponse<T>>,
    {
        let client = self.get_service_client(service);
        match tokio::time::timeout(self.timeout, client.call_leader(request, self.attempt_timeout)).await {
            Ok(Err(error @ (TransportError::NotCreated | TransportError::OversizedReply(_)))) => Err(error.into()),
            Ok(result) => result.with_context(|| {
                format!("the {service} service refused the request; check that --config is this cluster's admin.toml")
            }),
            Err(_) => Err(anyhow!(
                "no leader of the {service} service answered within {:?} at {}; check that a majority of its members run",
                self.timeout,
                client.get_addresses().join(", ")
            )),
        }
    }

    /// Sends `request` to the metadata service, and again for as long as it is pending.
    pub async fn call_metadata<T, M: Method<Response = MetadataResponse<T>>>(&self, request: &M) -> Result<T> {
        loop {
            match self.call_service(Service::Metadata, request).await? {
                Err(MetadataError::Pending) => {}
                result => return Ok(result?),
            }
        }
    }

    /// Returns the sessions of the metadata service.
    pub async fn list_clients(&self) -> Result<Vec<ClientStatus>> {
        self.call_metadata(&ListClients).await
    }

    /// Returns the state of the cluster.
    pub async fn get_status(&self) -> Result<Status> {
        let status = self.get_unchecked_status().await?;
        anyhow::ensure!(status.groups.total > 0, epochfs_transport::TransportError::NotCreated);
        Ok(status)
    }

    /// Like [`Self::get_status`], but an empty map service is no error. Only the diagnoses are meaningful then.
    pub async fn get_unchecked_status(&self) -> Result<Status> {
        self.call_service(Service::Map, &GetStatus).await
    }

    /// Returns the current map.
    pub async fn get_map(&self) -> Result<ClusterMap> {
        let delta = self.call_service(Service::Map, &GetMap).await?;
        Ok(ClusterMap::from_delta(std::sync::Arc::unwrap_or_clone(delta)))
    }

    /// Sends `request` to the map service, and repeats it after a transient refusal, for as long as a request waits
    /// for a leader.
    pub async fn request_approval<T, M>(&self, request: &M) -> Result<Result<T, AdminRefusal>>
    where
        M: Method<Response = LeaderResponse<Result<T, AdminRefusal>>>,
    {
        let start_time = tokio::time::Instant::now();
        loop {
            match self.call_service(Service::Map, request).await? {
                Err(refusal) if refusal.is_transient() && start_time.elapsed() < self.timeout => {
                    tokio::time::sleep(POLL_INTERVAL).await;
                }
                result => return Ok(result),
            }
        }
    }

    /// Applies `changes` in one epoch, or with `is_dry_run` only reports their effect.
    pub async fn change_servers(&self, changes: Vec<(String, ServerChange)>, is_dry_run: bool) -> Result<ChangeReport> {
        let mut report = self.request_approval(&ChangeServers { changes, is_dry_run }).await??;
        report.servers.sort_by_cached_key(|server| get_name_sort_key(&server.name));
        Ok(report)
    }

    /// Polls the status until `is_done` returns `true` or an error, and returns the last status.
    pub async fn wait_for_status(&self, mut is_done: impl FnMut(&Status) -> Result<bool>) -> Result<Status> {
        loop {
            let status = self.get_status().await?;
            if is_done(&status)? {
                return Ok(status);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
