//! What operators observe: logs, Prometheus metrics and the status page.

mod http_server;
mod logging;
mod metrics;
mod status_page;

pub use logging::{LogTarget, NODE_LOG_FILTER, initialize_logging};
pub use metrics::{SharedRegistry, create_registry, serve_metrics};
pub use status_page::serve_status_page;
