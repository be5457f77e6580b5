//! Measures the transport over loopback TCP, with the caller and the server in one process.
//!
//! Usage: `cargo run --release -p epochfs-transport --example measure_transport`

use std::time::{Duration, Instant};

use bytes::Bytes;
use epochfs_protocol::{Role, define_methods};
use epochfs_transport::{Authority, Channel, Endpoint, EndpointOptions, Router, ServerOptions};
use epochfs_types::ClusterId;
use futures::future::try_join_all;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

type Result<T> = std::result::Result<T, Box<dyn std::error::Error + Send + Sync>>;

const CASE_DURATION: Duration = Duration::from_secs(1);
const IDLE_CONNECTION_COUNT: usize = 6000;

#[derive(Serialize, Deserialize)]
struct Discard;

define_methods! { 1, Client: Discard => (); }

fn get_cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn get_resident_kib() -> Result<f64> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let fields = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).ok_or("VmRSS is missing")?;
    Ok(fields.trim_end_matches("kB").trim().parse()?)
}

/// Returns the number of calls that complete before `end_time`, one at a time.
async fn repeat_calls(channel: Channel, payload: Bytes, end_time: Instant) -> Result<u64> {
    let mut call_count = 0;
    while Instant::now() < end_time {
        channel.start_call(&Discard, payload.clone().into()).receive_reply().await?;
        call_count += 1;
    }
    Ok(call_count)
}

async fn measure_calls(
    endpoint: &Endpoint,
    address: &str,
    payload_bytes: usize,
    connection_count: u8,
    queue_depth: usize,
) -> Result<()> {
    let payload: Bytes = (0..payload_bytes).map(|_| epochfs_runtime::get_random_u64() as u8).collect();
    let (start_time, start_cpu_seconds) = (Instant::now(), get_cpu_seconds());
    let channels =
        (0..connection_count).flat_map(|channel_index| vec![endpoint.get_channel(address, channel_index); queue_depth]);
    let callers = channels.map(|channel| {
        epochfs_runtime::spawn_owned(repeat_calls(channel, payload.clone(), start_time + CASE_DURATION))
    });
    let call_count = try_join_all(callers).await?.iter().sum::<u64>() as f64;
    let (seconds, cpu_seconds) = (start_time.elapsed().as_secs_f64(), get_cpu_seconds() - start_cpu_seconds);
    println!(
        "  payload_bytes={payload_bytes} connections={connection_count} queue_depth={queue_depth} calls_per_s={:.0} cpu_us_per_call={:.1}",
        call_count / seconds,
        cpu_seconds * 1e6 / call_count
    );
    Ok(())
}

async fn measure_idle_connections(endpoint: &Endpoint, address: &str) -> Result<()> {
    let (start_time, start_cpu_seconds, start_kib) = (Instant::now(), get_cpu_seconds(), get_resident_kib()?);
    let channels: Vec<_> =
        (0..IDLE_CONNECTION_COUNT).map(|_| endpoint.new_isolated().get_channel(address, 0)).collect();
    try_join_all(channels.iter().map(|channel| channel.call(&Discard, Duration::from_secs(60)))).await?;
    println!(
        "connections={IDLE_CONNECTION_COUNT} open_seconds={:.2} for_both_ends: cpu_us_per_connection={:.0} kib_per_connection={:.1}",
        start_time.elapsed().as_secs_f64(),
        (get_cpu_seconds() - start_cpu_seconds) * 1e6 / IDLE_CONNECTION_COUNT as f64,
        (get_resident_kib()? - start_kib) / IDLE_CONNECTION_COUNT as f64
    );
    Ok(())
}

#[tokio::main]
async fn main() -> Result<()> {
    let authority = Authority::generate(ClusterId(1))?;
    let credentials = authority.issue_credentials(Role::Server)?;
    let endpoint = Endpoint::new(credentials.clone(), EndpointOptions::default());
    let mut router = Router::default();
    router.add_method(async |Discard| ());
    let listener = epochfs_runtime::listen("127.0.0.1:0").await?;
    let address = listener.get_local_address()?;
    let _server = endpoint.serve(listener, router, ServerOptions::default());
    measure_idle_connections(&endpoint, &address).await?;
    for encrypt_file_data in [false, true].repeat(3) {
        println!("encrypt_file_data={encrypt_file_data}");
        let endpoint = Endpoint::new(credentials.clone(), EndpointOptions { encrypt_file_data });
        for (payload_bytes, connection_count, queue_depth) in [(0, 1, 1), (0, 1, 64), (1 << 20, 1, 4), (1 << 20, 8, 4)]
        {
            measure_calls(&endpoint, &address, payload_bytes, connection_count, queue_depth).await?;
        }
    }
    Ok(())
}
