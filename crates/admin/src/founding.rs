//! Gives a restore a service, if its emptied members do not create one by themselves.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use epochfs_protocol::raft::CreateService;
use tokio::time::sleep;

use crate::{AdminClient, Service};

/// Time in which members that have just started create the service, or an existing one takes them in.
const FOUNDING_TIMEOUT: Duration = Duration::from_secs(10);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);

impl AdminClient {
    /// Returns once `service` has a leader. If all configured members stay empty, it creates the service from them.
    pub async fn create_empty_service(&self, service: Service) -> Result<()> {
        tokio::select! {
            biased;
            result = self.list_members(service) => result.map(drop),
            Err(error) = self.create_after_timeout(service) => Err(error),
        }
    }

    async fn create_after_timeout(&self, service: Service) -> Result<()> {
        sleep(FOUNDING_TIMEOUT).await;
        let states = self.fetch_member_states(service).await.states;
        let Some(founder_address) = states.keys().next() else { return Ok(()) };
        if states.values().any(|state| !state.member_names.is_empty()) {
            return Ok(());
        }
        let mut silent_addresses = self.get_service_client(service).get_addresses();
        silent_addresses.retain(|address| !states.contains_key(address));
        ensure!(
            silent_addresses.is_empty(),
            "the members of the {service} service are empty, and no member answers at {}. Start each, or set \
             {service}_addresses in the file of --config to the current members. Their own files, including \
             join_existing, need no change",
            silent_addresses.join(", ")
        );
        let request = CreateService { addresses: states.keys().cloned().collect() };
        let result = self.endpoint.get_channel(founder_address, 0).call(&request, CALL_TIMEOUT).await;
        result.with_context(|| format!("cannot create the {service} service at {founder_address}"))?.map_err(|reason| {
            anyhow!("cannot create the {service} service: {reason}. Stop all members, empty their directories, and start them")
        })
    }
}
