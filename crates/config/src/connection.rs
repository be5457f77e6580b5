//! Connects to the cluster that a configuration names.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use epochfs_client::{Client, ClientOptions};
use epochfs_transport::{Credentials, Endpoint, EndpointOptions};

use crate::Config;

impl Config {
    /// Returns the file's credentials.
    pub fn load_credentials(&self) -> Result<Credentials> {
        Credentials::from_pem(&self.credentials.authority, &self.credentials.identity)
            .context("invalid [credentials] table; copy the file from the directory of `epochfs init` again")
    }

    /// Returns an endpoint that connects with the file's credentials.
    pub fn create_endpoint(&self) -> Result<Endpoint> {
        if self.credentials.authority.contains("PRIVATE KEY") {
            tracing::error!(
                "credentials.authority contains the authority's private key, which can issue every role. Delete its \
                 PRIVATE KEY section from the configuration file and from every copy; see the manual's page on security"
            );
        }
        let credentials = self.load_credentials()?;
        Ok(Endpoint::new(credentials, EndpointOptions { encrypt_file_data: self.cluster.encrypt_file_data }))
    }

    /// Returns the default options of a client of this cluster. Operators see `name` in `epochfs client list`.
    pub fn create_client_options(&self, name: String) -> ClientOptions {
        ClientOptions {
            map_addresses: self.cluster.get_map_addresses(),
            metadata_addresses: self.cluster.get_metadata_addresses(),
            name,
            ..Default::default()
        }
    }

    /// Opens a client session, or fails if the cluster does not answer within `timeout`.
    pub async fn connect_client(&self, options: ClientOptions, timeout: Duration) -> Result<Client> {
        let addresses = options.metadata_addresses.join(", ");
        let client = tokio::time::timeout(timeout, Client::connect(self.create_endpoint()?, options)).await;
        let client = client.map_err(|_| {
            anyhow!(
                "the cluster did not answer within {timeout:?} (metadata service: {addresses}); see `epochfs status`"
            )
        })?;
        client.context("cannot connect to the cluster")
    }
}
