//! What a storage server fetches from the others, and what it holds in memory for them.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochfs_client::OpenOptions;
use epochfs_protocol::Role;
use epochfs_protocol::peer::{FetchExtents, FetchPurpose, GroupFence, ListExtents, PeerRefusal};
use epochfs_types::{DataId, GroupIndex, MAX_EXTENT_BYTES, Version, VersionRange};
use futures::future::{join, join_all};
use tokio::time::sleep;

use super::{WARM_UP_TIME, run_without_error};
use crate::cluster::{Cluster, create_endpoint};
use crate::faults::Injector;
use crate::node::NodeKind;

async fn save_file(cluster: &Cluster, data: Bytes) -> DataId {
    run_without_error(&cluster.draw_node(&[NodeKind::Client]), |client| async move {
        let file = client.open_path("/fetched", OpenOptions::CREATE).await?;
        file.write(0, data).await?;
        let data_id = file.get_layout().data_id;
        file.close().await.map(|()| data_id)
    })
    .await
}

/// A verification finds one corrupt block, which is then fetched and stored once.
pub(super) async fn repair_of_a_corrupt_block(injector: Arc<Injector>) {
    const MARKER: &[u8] = b"the contents of a corrupt block";
    let cluster = &injector.cluster;
    save_file(cluster, MARKER.repeat(1000).into()).await;
    injector.corrupt_bytes(&cluster.draw_node(&[NodeKind::Storage]), MARKER);
    cluster.create_admin_client().verify_copies(|_, _| {}).await.expect("the cluster is healthy");
    sleep(WARM_UP_TIME).await;
    assert_eq!(cluster.world.get_coverage_count("scrub: extent repaired"), 1, "wrong number of repairs of one block");
}

/// A server reads no more for a destination that receives nothing than its budget and the socket can hold.
pub(super) async fn stalled_backfill_replies(injector: Arc<Injector>) {
    const REQUEST_COUNT: usize = 64;
    const TIMEOUT: Duration = Duration::from_secs(30);
    let cluster = &injector.cluster;
    let extent_bytes = u64::from(cluster.settings.stripe_size_bytes);
    let data_id = save_file(cluster, vec![1; extent_bytes as usize].into()).await;
    let map = cluster.fetch_map().await;
    let configuration = map.groups[0].configuration.as_ref().expect("the cluster is clean");
    let server_id = configuration.members[0].server_id;
    let (server, destination) = (map.servers[&server_id].clone(), cluster.draw_node(&[NodeKind::Client]));
    let fence = GroupFence { server_id, group: GroupIndex(0), epoch: configuration.epoch };
    let link = (server.name.as_str().into(), destination.machine.name.clone());
    let (has_listed, listing_event) = tokio::sync::oneshot::channel();
    let fetch_extents = destination.run_client(|_| async move {
        let endpoint = create_endpoint(Role::Server);
        let (channel, versions) = (
            endpoint.get_channel(&server.address, 0),
            vec![VersionRange { after: Version::ZERO, until: Version::MAX }],
        );
        let listing =
            ListExtents { is_coded_only: false, fence, versions, file_range: Some((data_id, 0..extent_bytes)) };
        let extents = channel.call(&listing, TIMEOUT).await.expect("the server is up").expect("it is a member").extents;
        has_listed.send(()).expect("the scenario waits");
        let request = FetchExtents { fence, extents, purpose: FetchPurpose::UrgentBackfill };
        let replies = join_all((0..REQUEST_COUNT).map(|_| channel.call(&request, TIMEOUT))).await;
        let later_reply = channel.call(&request, TIMEOUT).await;
        assert!(matches!(later_reply, Ok(Ok(_))), "the budget was not returned: {later_reply:?}");
        replies.iter().filter(|reply| !matches!(reply, Ok(Err(PeerRefusal::Busy)))).count() as u64
    });
    let block_replies = async {
        listing_event.await.expect("the extents can be listed");
        injector.block_links(vec![link], sleep(Duration::from_secs(3))).await;
    };
    let reply_count = join(fetch_extents, block_replies).await.0.expect("no client crashes");
    // With the lowest memory limit, the budget is one extent of the largest size. The rest is for the socket's buffer.
    let max_reply_count = MAX_EXTENT_BYTES / extent_bytes + 2;
    assert!((1..=max_reply_count).contains(&reply_count), "{reply_count} of {REQUEST_COUNT} fetches were served");
}
