//! What operators observe: logs and Prometheus metrics.

mod logging;
mod metrics;

pub use logging::{LogTarget, NODE_LOG_FILTER, initialize_logging};
pub use metrics::{SharedRegistry, create_registry, serve_metrics};
