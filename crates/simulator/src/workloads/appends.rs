//! Appends from all clients to one file, while others read its end.

use std::collections::BTreeMap;
use std::sync::Arc;

use epochfs_client::{Client, File};
use futures::future::BoxFuture;
use parking_lot::Mutex;

use super::{Workload, open_or_create, read_bytes, wait_between_calls};
use crate::cluster::Cluster;

const PATH: &str = "/appends";
const TAIL_BYTES: u64 = 100_000;

#[derive(Default)]
struct Records {
    /// The saved records, by the offsets that their appends returned.
    saved: BTreeMap<u64, Vec<u8>>,
    /// The number of appends that have started and were not reported as saved.
    unsaved_count: usize,
}

pub(super) struct AppendWorkload {
    cluster: Arc<Cluster>,
    records: Mutex<Records>,
}

/// No record contains a zero, and a lost append leaves no hole.
fn check_no_zeros(offset: u64, data: &[u8]) {
    let zero_offset = data.iter().position(|&byte| byte == 0).map(|index| offset + index as u64);
    assert_eq!(zero_offset, None, "zeros were read from a file that only has appends");
}

impl AppendWorkload {
    pub fn new(cluster: &Arc<Cluster>) -> Self {
        Self { cluster: cluster.clone(), records: Mutex::default() }
    }

    async fn run_session(&self, client: &Client) -> Option<()> {
        let (cluster, world) = (&*self.cluster, &self.cluster.world);
        let file = open_or_create(cluster, client, PATH).await?;
        let mut unsaved_records = Vec::new();
        for _ in 0..world.draw_value(1..6) {
            wait_between_calls(cluster).await;
            if world.draw_bool(0.4) {
                self.read_tail(&file).await;
                continue;
            }
            let (tick, length) = (cluster.take_tick(), world.draw_option([20, 20, 3000, 3000, 70_000]));
            let record: Vec<u8> = format!("{tick},").bytes().cycle().take(length).collect();
            self.records.lock().unsaved_count += 1;
            let offset = cluster.check_result(file.append(record.clone().into()).await)?;
            tracing::info!("appended {length} bytes of record {tick} at offset {offset}");
            unsaved_records.push((offset, record));
        }
        cluster.check_result(file.close().await)?;
        let mut records = self.records.lock();
        for (offset, record) in unsaved_records {
            assert!(records.saved.insert(offset, record).is_none(), "two saved appends have the offset {offset}");
            records.unsaved_count -= 1;
            world.record_coverage("workload: append saved");
        }
        Some(())
    }

    async fn read_tail(&self, file: &File) -> Option<()> {
        let offset = self.cluster.check_result(file.get_size().await)?.saturating_sub(TAIL_BYTES / 2);
        let data = read_bytes(&self.cluster, file, offset, TAIL_BYTES).await?;
        check_no_zeros(offset, &data);
        Some(())
    }
}

impl Workload for AppendWorkload {
    fn run_step(self: Arc<Self>, client: Client) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            self.run_session(&client).await;
        })
    }

    fn check_final_state(self: Arc<Self>, client: Client) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            let file = open_or_create(&self.cluster, &client, PATH).await.expect("errors are forbidden");
            let Some(data) = read_bytes(&self.cluster, &file, 0, 1 << 30).await else { return };
            let records = self.records.lock();
            for (&offset, record) in &records.saved {
                let stored_record = data.get(offset as usize..offset as usize + record.len());
                assert!(stored_record == Some(record), "the saved append at offset {offset} is damaged or missing");
            }
            check_no_zeros(0, &data);
            // An append that was not reported as saved may be missing.
            if records.unsaved_count == 0 {
                assert_eq!(data.len(), records.saved.values().map(Vec::len).sum::<usize>(), "wrong size after appends");
            }
        })
    }
}
