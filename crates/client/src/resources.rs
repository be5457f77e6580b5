//! The connections and memory that the successive sessions of a client share.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use epochfs_data_client::StorageClient;
use epochfs_protocol::Method;
use epochfs_protocol::metadata::{ATTEMPT_TIMEOUT, GetRoutingSources, MetadataError, MetadataResponse};
use epochfs_runtime::{Task, get_random_u64, get_read_executor, spawn_owned};
use epochfs_transport::{Endpoint, ServiceClient};
use epochfs_types::BLOCK_SIZE_BYTES;

use crate::call_token::CancelledCalls;
use crate::job_load::JobLoads;
use crate::read_cache::ReadCache;
use crate::write_budget::WriteBudget;
use crate::{ClientOptions, Error, ExternalCache};

const MAX_SEGMENT_BYTES: u64 = 16 << 20;
/// Least time between two [`GetRoutingSources`] requests.
const SOURCE_QUERY_INTERVAL: Duration = Duration::from_secs(5);

pub(crate) struct Resources {
    pub options: ClientOptions,
    metadata: ServiceClient,
    /// Opens the connections of the renewals, which must not wait behind the requests of `metadata`.
    renewal_endpoint: Endpoint,
    _connection_task: Task,
    _routing_source_task: Task,
    pub storage: StorageClient,
    pub cancelled_calls: CancelledCalls,
    /// Each [`crate::LeaseGuard`] has a clone.
    pub guard_token: Arc<()>,
    pub write_budget: WriteBudget,
    pub read_cache: ReadCache,
    /// Number of sessions that are being ended, and can have copies of this client's locks.
    pub peer_count: tokio::sync::watch::Sender<usize>,
    pub job_loads: parking_lot::Mutex<JobLoads>,
    pub external_cache: OnceLock<Arc<dyn ExternalCache>>,
}

impl Resources {
    pub fn new(endpoint: Endpoint, options: ClientOptions) -> Self {
        // The task of a request continues on that thread, so a reply wakes no worker.
        let executor = get_read_executor(get_random_u64() as usize);
        let metadata = ServiceClient::new(endpoint.new_on_executor(executor), options.metadata_addresses.clone());
        let renewal_endpoint = endpoint.new_isolated();
        let storage = StorageClient::new(endpoint, options.map_addresses.clone());
        Self {
            _routing_source_task: spawn_owned(replace_routing_sources(metadata.clone(), storage.clone())),
            _connection_task: spawn_owned(metadata.clone().maintain_standby_connections()),
            metadata,
            renewal_endpoint,
            storage,
            cancelled_calls: CancelledCalls::default(),
            guard_token: Arc::default(),
            write_budget: WriteBudget::new(options.write_buffer_bytes),
            read_cache: ReadCache::new(options.read_cache_bytes),
            job_loads: JobLoads::new(epochfs_runtime::get_boot_time()).into(),
            peer_count: Default::default(),
            external_cache: OnceLock::new(),
            options,
        }
    }

    /// Returns the size of the parts in which a large write takes its share of the write buffer.
    pub fn get_segment_bytes(&self) -> u64 {
        (self.options.write_buffer_bytes / 4).min(MAX_SEGMENT_BYTES) / BLOCK_SIZE_BYTES * BLOCK_SIZE_BYTES
    }

    /// Returns a client of the metadata service that shares no connection with [`Self::call_metadata`].
    pub fn create_renewal_client(&self) -> ServiceClient {
        ServiceClient::new(self.renewal_endpoint.clone(), self.metadata.get_addresses())
    }

    /// Sends `request` to the metadata service until it has a result.
    pub async fn call_metadata<T, M: Method<Response = MetadataResponse<T>>>(&self, request: &M) -> Result<T, Error> {
        loop {
            match self.attempt_metadata_call(request).await {
                // The leader has already held the request, so this is not a busy loop.
                Err(Error::Metadata(MetadataError::Pending)) => {}
                result => return result,
            }
        }
    }

    /// Sends `request` until a leader answers it, possibly with `Pending`.
    pub async fn attempt_metadata_call<T, M: Method<Response = MetadataResponse<T>>>(
        &self,
        request: &M,
    ) -> Result<T, Error> {
        Ok(self.metadata.call_leader(request, ATTEMPT_TIMEOUT).await??)
    }
}

/// Gets the addresses of nodes that have the map whenever the known ones fail, because they may have been replaced.
async fn replace_routing_sources(metadata: ServiceClient, storage: StorageClient) {
    loop {
        storage.wait_for_failed_routing_sources().await;
        let query = metadata.call_leader(&GetRoutingSources, ATTEMPT_TIMEOUT);
        if let Ok(Ok(sources)) = tokio::time::timeout(4 * ATTEMPT_TIMEOUT, query).await {
            storage.set_routing_sources(sources);
        }
        tokio::time::sleep(SOURCE_QUERY_INTERVAL).await;
    }
}
