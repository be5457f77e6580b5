//! The requests that store one fragment on one holder.

use epochfs_codec::EncodedFragment;
use epochfs_protocol::coding::PutFragment;
use epochfs_protocol::storage::Refusal;
use epochfs_transport::Payload;
use epochfs_types::{FragmentKey, Receipt, ServerId};

use crate::StorageClient;
use crate::client::{Destination, REPLY_TIMEOUT};
use crate::error::Failure;

/// One fragment and its holder.
pub(super) struct Put<'a> {
    pub client: &'a StorageClient,
    pub holder_id: ServerId,
    pub key: FragmentKey,
    pub fragment: &'a EncodedFragment,
}

impl Put<'_> {
    /// Returns a new receipt. With `is_renewal`, it never sends the payload.
    pub async fn obtain_receipt(self, is_renewal: bool) -> Result<Receipt, Failure> {
        let (mut has_payload, mut has_reconnected) = (!is_renewal, false);
        loop {
            match self.make_attempt(has_payload).await {
                // The holder has retained the payload.
                Err(Failure::Refused(Refusal::StaleEpoch { .. })) => has_payload = false,
                Err(Failure::Refused(Refusal::FragmentMissing)) if !has_payload && !is_renewal => has_payload = true,
                Err(Failure::Transport(_)) if !has_reconnected => (has_payload, has_reconnected) = (false, true),
                result => return result,
            }
            if has_payload {
                let byte_count: usize = self.fragment.chunks.iter().map(|chunk| chunk.len()).sum();
                self.client.update_statistics(|statistics| statistics.resent_bytes += byte_count as u64);
            }
        }
    }

    async fn make_attempt(&self, has_payload: bool) -> Result<Receipt, Failure> {
        let Self { client, holder_id: server_id, key, fragment } = *self;
        let (checksums, payload) = match has_payload {
            true => (fragment.checksums.clone(), Payload::from_iter(fragment.chunks.iter().cloned())),
            false => Default::default(),
        };
        let (load, payload_bytes) = (client.get_load(server_id), payload.len() as u64);
        let _window = load.acquire_put_window(payload_bytes).await;
        let _relay_window = client.shared.links.get_link(server_id).acquire_relay_window(payload_bytes).await;
        // A renewal must not wait behind payloads, or its epoch could be stale again.
        let reservation = if has_payload { load.reserve_put_lane(payload_bytes) } else { load.reserve_lane(0) };
        let mut call = {
            let destination = Destination { map: &client.shared.routing.get_map(), server_id };
            let request = PutFragment { fence: destination.build_fence(Some(key.session_id)), key, checksums };
            client.start_call(destination, reservation.lane, &request, payload)?
        };
        let result = client.receive_reply(&mut call, REPLY_TIMEOUT).await;
        if !matches!(result, Err(Failure::Transport(_))) {
            load.record_put_reply();
        }
        Ok(result?.response)
    }
}
