//! Saves unique byte strings that are never overwritten, so that a search of the disks shows who holds each group's data.
//!
//! Every group gets one before the faults start. Later ones are rare, so that groups also stay idle. Half of the
//! markers are written with padding, so that they can be coded.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use epochfs_client::{Client, OpenOptions};
use epochfs_map::Layout;
use futures::future::BoxFuture;

use super::{Workload, open_or_create, read_bytes};
use crate::cluster::Cluster;
use crate::node::NodeKind;

/// The file of all markers. It is sparse.
pub const MARKER_PATH: &str = "/markers";
/// The first half of every marker. The second half is its ID.
pub const MARKER_PREFIX: [u8; 8] = *b"\xf7marker\xfb";
const MARKER_BYTES: u64 = 16;
/// The length of a marker with its padding.
pub const LONG_MARKER_BYTES: u64 = 64;
/// In a larger map, only this many groups get markers.
const MAX_STRIPE_COUNT: u32 = 32;
const WRITE_PROBABILITY: f64 = 0.1;

/// A saved marker.
#[derive(Clone, Copy, Debug)]
pub struct Marker {
    /// Unique in the simulation.
    pub id: u64,
    /// The layout of [`MARKER_PATH`].
    pub layout: Layout,
    /// Its offset in that file.
    pub offset: u64,
    /// Whether its write had padding. Otherwise it is too short to be coded.
    pub is_long: bool,
}

impl Marker {
    /// Returns the bytes that are stored at its offset.
    pub fn to_bytes(self) -> Bytes {
        [MARKER_PREFIX, self.id.to_le_bytes()].concat().into()
    }
}

pub(super) struct MarkerWorkload(pub Arc<Cluster>);

fn get_stripe_count(cluster: &Cluster) -> u64 {
    cluster.settings.group_count.min(MAX_STRIPE_COUNT).into()
}

/// Saves a short marker in every group, and then a long one. No fault may be active.
pub async fn save_first_markers(cluster: &Arc<Cluster>) {
    for is_long in [false, true] {
        let (node, stripes) = (cluster.draw_node(&[NodeKind::Client]), 0..get_stripe_count(cluster));
        let result = node.run_client(|client| save_markers(cluster.clone(), client, stripes, is_long)).await;
        result.flatten().expect("no fault is active");
    }
}

async fn save_markers(cluster: Arc<Cluster>, client: Client, stripes: Range<u64>, is_long: bool) -> Option<()> {
    let file = open_or_create(&cluster, &client, MARKER_PATH).await?;
    let (layout, mut markers) = (file.get_layout(), Vec::new());
    // A write that has failed may still take effect, so its offset is not used again.
    let stripe_offset = cluster.take_marker_index() * LONG_MARKER_BYTES;
    for stripe_index in stripes {
        let offset = stripe_index * u64::from(layout.stripe_size_bytes) + stripe_offset;
        let marker = Marker { id: cluster.take_tick(), layout, offset, is_long };
        let mut data = marker.to_bytes().to_vec();
        data.resize(if is_long { LONG_MARKER_BYTES } else { MARKER_BYTES } as usize, 1);
        markers.extend(cluster.check_result(file.write(offset, data.into()).await).map(|()| marker));
    }
    cluster.check_result(file.close().await)?;
    cluster.markers.lock().extend(markers);
    Some(())
}

/// Reads every saved marker.
pub async fn check_markers(cluster: Arc<Cluster>, client: Client) {
    let markers = cluster.markers.lock().clone();
    let Some(file) = cluster.check_result(client.open_path(MARKER_PATH, OpenOptions::READ).await) else { return };
    for marker in markers {
        if let Some(data) = read_bytes(&cluster, &file, marker.offset, MARKER_BYTES).await {
            assert_eq!(data, marker.to_bytes(), "lost write: {marker:?} was saved");
        }
    }
    cluster.check_result(file.close().await);
}

/// Saves a marker in a random group.
pub async fn save_random_marker(cluster: Arc<Cluster>, client: Client) {
    let stripe_index = cluster.world.draw_value(0..get_stripe_count(&cluster));
    let is_long = cluster.world.draw_bool(0.5);
    save_markers(cluster, client, stripe_index..stripe_index + 1, is_long).await;
}

impl Workload for MarkerWorkload {
    fn run_step(self: Arc<Self>, client: Client) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            if self.0.world.draw_bool(WRITE_PROBABILITY) {
                save_random_marker(self.0.clone(), client).await;
            }
        })
    }

    fn check_final_state(self: Arc<Self>, client: Client) -> BoxFuture<'static, ()> {
        Box::pin(check_markers(self.0.clone(), client))
    }
}
