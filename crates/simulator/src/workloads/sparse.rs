//! Writes single bytes far apart, and checks that `SEEK_DATA` skips none of the saved ones.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use epochfs_client::{Client, File};
use futures::future::BoxFuture;
use parking_lot::Mutex;

use super::{Workload, open_or_create};
use crate::cluster::Cluster;

const PATH: &str = "/sparse";
const STRIPE_COUNT: u64 = 1000;
/// With more bytes, most holes would be too short to be skipped.
const MAX_BYTE_COUNT: usize = 16;

pub(super) struct SparseWorkload {
    cluster: Arc<Cluster>,
    saved_offsets: Mutex<BTreeSet<u64>>,
}

impl SparseWorkload {
    pub fn new(cluster: &Arc<Cluster>) -> Self {
        Self { cluster: cluster.clone(), saved_offsets: Mutex::default() }
    }

    async fn check_seek(&self, file: &File, offset: u64) {
        let saved_offset = self.saved_offsets.lock().range(offset..).next().copied();
        if let Some(found) = self.cluster.check_result(file.seek_data(offset).await) {
            let is_valid =
                saved_offset.is_none_or(|saved| found.is_some_and(|found| (offset..=saved).contains(&found)));
            assert!(is_valid, "skipped data: SEEK_DATA from {offset} returns {found:?}, beyond {saved_offset:?}");
        }
    }

    async fn write_or_seek(&self, client: Client, may_write: bool) -> Option<()> {
        let (cluster, world) = (&*self.cluster, &self.cluster.world);
        let file = open_or_create(cluster, &client, PATH).await?;
        let size = STRIPE_COUNT * u64::from(file.get_layout().stripe_size_bytes);
        let (offset, mut is_written) = (world.draw_value(0..size), false);
        if may_write && self.saved_offsets.lock().len() < MAX_BYTE_COUNT && world.draw_bool(0.5) {
            is_written = cluster.check_result(file.write(offset, Bytes::from_static(b"x")).await).is_some();
        }
        for _ in 0..4 {
            self.check_seek(&file, world.draw_value(0..size)).await;
        }
        cluster.check_result(file.close().await)?;
        self.saved_offsets.lock().extend(is_written.then_some(offset));
        Some(())
    }
}

impl Workload for SparseWorkload {
    fn run_step(self: Arc<Self>, client: Client) -> BoxFuture<'static, ()> {
        Box::pin(async move { _ = self.write_or_seek(client, true).await })
    }

    fn check_final_state(self: Arc<Self>, client: Client) -> BoxFuture<'static, ()> {
        Box::pin(async move { _ = self.write_or_seek(client, false).await })
    }
}
