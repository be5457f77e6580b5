//! The Prometheus endpoint of a process.

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use parking_lot::Mutex;
use procfs::process::Process;
use procfs::{ProcResult, WithCurrentSystemInfo};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;

use crate::http_server::serve_http;

const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// A registry to which a node's components add their metrics.
pub type SharedRegistry = Arc<Mutex<Registry>>;

/// Returns a registry with the process's identity and resource use.
pub fn create_registry(name: &str, role: &str) -> SharedRegistry {
    let mut registry = Registry::with_prefix("epochfs");
    let labels = [("name", name), ("role", role), ("version", env!("CARGO_PKG_VERSION"))];
    let labels = labels.map(|(key, value)| (key, value.to_owned())).to_vec();
    registry.register("node", "Identity of the process", Info::new(labels));
    registry.register_collector(Box::new(ProcessCollector));
    Arc::new(Mutex::new(registry))
}

/// Serves `registry` at `/metrics`.
pub async fn serve_metrics(listener: TcpListener, registry: SharedRegistry) {
    let router = Router::new().route("/metrics", get(encode_metrics)).with_state(registry);
    serve_http(listener, router).await;
}

async fn encode_metrics(State(registry): State<SharedRegistry>) -> Result<impl IntoResponse, StatusCode> {
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry.lock())
        .map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)?;
    Ok(([(header::CONTENT_TYPE, CONTENT_TYPE)], text))
}

/// The process's resource use.
#[derive(Debug)]
struct ProcessCollector;

/// Returns the CPU time in seconds, the resident bytes and the number of open files.
fn read_process_usage() -> ProcResult<(f64, u64, usize)> {
    let process = Process::myself()?;
    let stat = process.stat()?;
    let cpu_seconds = (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64;
    Ok((cpu_seconds, stat.rss_bytes().get(), process.fd_count()?))
}

fn encode_metric(
    encoder: &mut DescriptorEncoder,
    name: &str,
    help: &str,
    metric: impl EncodeMetric,
) -> std::fmt::Result {
    metric.encode(encoder.encode_descriptor(name, help, None, metric.metric_type())?)
}

impl Collector for ProcessCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        let Ok((cpu_seconds, resident_bytes, file_count)) = read_process_usage() else { return Ok(()) };
        encode_metric(
            &mut encoder,
            "process_cpu_seconds",
            "User and system CPU time.",
            ConstCounter::new(cpu_seconds),
        )?;
        encode_metric(
            &mut encoder,
            "process_resident_memory_bytes",
            "Resident memory.",
            ConstGauge::new(resident_bytes as i64),
        )?;
        encode_metric(&mut encoder, "process_open_fds", "Open file descriptors.", ConstGauge::new(file_count as i64))
    }
}
