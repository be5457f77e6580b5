//! Writes a checkpoint through the client library, publishes it with a rename, and verifies it.
//!
//! Usage: `cargo run --release -p epochfs-client --example library_checkpoint -- CLIENT_CONFIG_FILE`

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use epochfs_client::{Client, OpenOptions};
use epochfs_config::Config;
use futures::future::try_join_all;

const RANK_COUNT: u64 = 8;
const RANK_BYTES: u64 = 8 << 20;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(30);
const PARTIAL_PATH: &str = "/example/checkpoint.partial";
const FINAL_PATH: &str = "/example/checkpoint";

fn build_rank_state(rank: u64) -> Bytes {
    (0..RANK_BYTES / 8).flat_map(|index| (rank << 32 | index).to_le_bytes()).collect()
}

async fn write_checkpoint(client: &Client) -> Result<()> {
    client.create_directories("/example").await?;
    let file = client.open_path(PARTIAL_PATH, OpenOptions { truncate: true, ..OpenOptions::CREATE }).await?;
    try_join_all((0..RANK_COUNT).map(|rank| file.write(rank * RANK_BYTES, build_rank_state(rank)))).await?;
    // The data is on three servers once `close` returns, so the final name never refers to a partial checkpoint.
    file.close().await?;
    Ok(client.rename_path(PARTIAL_PATH, FINAL_PATH).await?)
}

async fn verify_checkpoint(client: &Client) -> Result<()> {
    let file = client.open_path(FINAL_PATH, OpenOptions::READ).await?;
    for rank in 0..RANK_COUNT {
        let chunks = file.read(rank * RANK_BYTES, RANK_BYTES).await?;
        ensure!(chunks.concat() == build_rank_state(rank), "the state of rank {rank} differs");
    }
    Ok(file.close().await?)
}

#[tokio::main]
async fn main() -> Result<()> {
    let config_path =
        PathBuf::from(std::env::args_os().nth(1).context("usage: library_checkpoint CLIENT_CONFIG_FILE")?);
    let config = Config::load(&config_path)?;
    let options = config.create_client_options("library_checkpoint example".to_owned());
    let client = config.connect_client(options, CONNECT_TIMEOUT).await?;
    write_checkpoint(&client).await?;
    verify_checkpoint(&client).await?;
    println!(
        "Wrote and verified {} MiB in {FINAL_PATH} at epoch {}.",
        (RANK_COUNT * RANK_BYTES) >> 20,
        client.get_epoch()
    );
    Ok(client.close().await?)
}
