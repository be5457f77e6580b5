//! Migrations between servers that are nearly full.

use std::sync::Arc;
use std::time::Duration;

use epochfs_client::{Error, OpenOptions};
use epochfs_protocol::admin::SetMigration;
use epochfs_runtime::spawn_owned;
use tokio::time::{Instant, sleep, timeout};

use super::run_without_error;
use super::stores::{CHUNK_BYTES, REPORT_TIME, count_available_chunks, remove_file, save_file, use_fillable_pool};
use crate::faults::Injector;
use crate::node::NodeKind;
use crate::settings::Settings;

/// The documented limit of a write's wait for space, plus the time to report the error.
const SPACE_TIMEOUT: Duration = Duration::from_secs(125);

/// Three small servers, without coded writes or workloads.
pub(super) fn use_idle_pool(settings: &mut Settings) {
    use_fillable_pool(settings);
    settings.disable_coding();
    (settings.server_count, settings.actor_counts) = (3, Default::default());
}

async fn set_migration_rate(injector: &Injector, max_bytes_per_second: Option<u64>) {
    let request = SetMigration { max_bytes_per_second: Some(max_bytes_per_second), ..SetMigration::default() };
    injector.operator.set_migration(&request).await;
}

/// Full servers keep gaining a few bytes, and wait for a migration that does not end. A write fails after 120 s.
pub(super) async fn write_that_waits_for_space(injector: Arc<Injector>) {
    const SMALL_FILE_COUNT: u32 = 12;
    let cluster = injector.cluster.clone();
    let node = cluster.draw_node(&[NodeKind::Client]);
    run_without_error(&node, |client| async move {
        for index in 0..SMALL_FILE_COUNT {
            let file = client.open_path(&format!("/small-{index}"), OpenOptions::CREATE).await?;
            file.write(0, vec![1; 100].into()).await?;
            file.close().await?;
        }
        Ok(())
    })
    .await;
    save_file(&cluster, "/archive", count_available_chunks(&cluster, 70).await).await;
    set_migration_rate(&injector, Some(1)).await;
    injector.operator.start_servers(1);
    sleep(REPORT_TIME).await;
    let _deletions = spawn_owned(async move {
        for index in 0..SMALL_FILE_COUNT {
            sleep(Duration::from_secs(20)).await;
            remove_file(&cluster, &format!("/small-{index}")).await;
        }
    });
    let wait_duration = run_without_error(&node, |client| async move {
        let file = client.open_path("/next", OpenOptions::CREATE).await?;
        for index in 0.. {
            let save = async {
                file.write(index * CHUNK_BYTES, vec![1; CHUNK_BYTES as usize].into()).await?;
                file.sync().await
            };
            let start_time = Instant::now();
            let result: Result<(), Error> = timeout(SPACE_TIMEOUT, save).await.expect("unbounded wait for space");
            if result.as_ref().is_err_and(|error| error.get_errno() == libc::ENOSPC) {
                let wait_duration = start_time.elapsed();
                // Closing can report the same error again.
                _ = file.close().await;
                return Ok(wait_duration);
            }
            result?;
        }
        unreachable!("the pool is finite")
    })
    .await;
    assert!(wait_duration > SPACE_TIMEOUT / 2, "the write failed after {wait_duration:?}, although groups were moving");
    remove_file(&injector.cluster, "/archive").await;
    remove_file(&injector.cluster, "/next").await;
    set_migration_rate(&injector, None).await;
}
