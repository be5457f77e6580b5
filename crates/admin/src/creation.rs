//! Creates a cluster, and the empty services that a new cluster or a restore needs.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use epochfs_config::ClusterDirectory;
use epochfs_protocol::admin::CreateCluster;
use epochfs_protocol::raft::{CreateService, MIN_BOOTSTRAP_MEMBER_COUNT};
use tokio::time::sleep;

use crate::{AdminClient, Service};

/// Time in which members that have just started create the service, or an existing one takes them in.
const BOOTSTRAP_TIMEOUT: Duration = Duration::from_secs(10);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl AdminClient {
    /// Creates a client that proves possession of the authority in `directory`, as [`Self::create_cluster`] requires.
    pub fn from_authority(directory: &Path) -> Result<Self> {
        Self::new(&ClusterDirectory::issue_authority_config(directory)?)
    }

    /// Creates the cluster on the running members of both services. Returns `false` if it exists.
    pub async fn create_cluster(&self) -> Result<bool> {
        let get_delay = |service| match self.get_service_client(service).get_addresses().len() {
            ..MIN_BOOTSTRAP_MEMBER_COUNT => Duration::ZERO,
            _ => BOOTSTRAP_TIMEOUT,
        };
        self.create_service(Service::Map, get_delay(Service::Map)).await?;
        let is_new = self.call_service(Service::Map, &CreateCluster).await??;
        self.create_service(Service::Metadata, get_delay(Service::Metadata)).await?;
        Ok(is_new)
    }

    /// Returns once `service` has a leader. If all configured members stay empty, it creates the service from them.
    pub async fn create_empty_service(&self, service: Service) -> Result<()> {
        self.create_service(service, BOOTSTRAP_TIMEOUT).await
    }

    async fn create_service(&self, service: Service, delay: Duration) -> Result<()> {
        let mut last_result = Ok(());
        let repeat_attempts = async {
            sleep(delay).await;
            loop {
                last_result = self.join_empty_members(service).await;
                sleep(POLL_INTERVAL).await;
            }
        };
        let result = tokio::select! {
            biased;
            result = self.list_members(service) => result,
            never = repeat_attempts => never,
        };
        result.map(drop).or_else(|error| last_result.and(Err(error)))
    }

    /// Does nothing if no member answers, or one of them belongs to a service.
    async fn join_empty_members(&self, service: Service) -> Result<()> {
        let states = self.fetch_member_states(service).await.states;
        let Some(first_address) = states.keys().next() else { return Ok(()) };
        if states.values().any(|state| !state.member_names.is_empty()) {
            return Ok(());
        }
        let mut silent_addresses = self.get_service_client(service).get_addresses();
        silent_addresses.retain(|address| !states.contains_key(address));
        ensure!(
            silent_addresses.is_empty(),
            "the members of the {service} service are empty, and no member answers at {}. Start each, or set \
             {service}_addresses in the administrator's file to the current members. Their own files, including \
             join_existing, need no change",
            silent_addresses.join(", ")
        );
        let request = CreateService { addresses: states.keys().cloned().collect() };
        let result = self.endpoint.get_channel(first_address, 0).call(&request, CALL_TIMEOUT).await;
        result.with_context(|| format!("cannot create the {service} service at {first_address}"))?.map_err(|reason| {
            anyhow!("cannot create the {service} service: {reason}. Stop all members, empty their directories, and start them")
        })
    }
}
