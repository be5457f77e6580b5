//! Structured logs, with a limit on the rate of each message.

use std::io::IsTerminal;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result};
use epochfs_config::LogFormat;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use syslog_tracing::{Facility, Options, Syslog};
use tracing::callsite::Identifier;
use tracing::{Event, Level, Metadata, Subscriber};
use tracing_subscriber::fmt::writer::BoxMakeWriter;
use tracing_subscriber::layer::{Context, SubscriberExt};
use tracing_subscriber::util::SubscriberInitExt;
use tracing_subscriber::{EnvFilter, Layer};

/// The default filter of servers and mounts. The Raft library logs every failed message to a member that is down.
pub const NODE_LOG_FILTER: &str = "info,openraft=off,fuser=error";
const FILTER_VARIABLE: &str = "EPOCHFS_LOG";
const WINDOW: Duration = Duration::from_secs(10);
const MAX_EVENTS_PER_WINDOW: u64 = 20;

/// The destination of a process's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogTarget {
    /// Standard error.
    StandardError,
    /// The system log, with the tag `epochfs`.
    Syslog,
}

/// Counts the events of each logging statement in the current window. It does not limit debug and trace events.
#[derive(Clone, Default)]
struct RateLimiter(Arc<Mutex<FxHashMap<Identifier, (&'static Metadata<'static>, u64)>>>);

impl RateLimiter {
    /// Starts a new window, and logs how many events of each statement the last one dropped.
    fn end_window(&self) {
        let counts = std::mem::take(&mut *self.0.lock());
        for (metadata, count) in counts.into_values().filter(|(_, count)| *count > MAX_EVENTS_PER_WINDOW) {
            let (source, line) = (metadata.target(), metadata.line());
            tracing::warn!(source, line, dropped_count = count - MAX_EVENTS_PER_WINDOW, "dropped repeated messages");
        }
    }
}

impl<S: Subscriber> Layer<S> for RateLimiter {
    fn event_enabled(&self, event: &Event<'_>, _: Context<'_, S>) -> bool {
        let metadata = event.metadata();
        if *metadata.level() > Level::INFO {
            return true;
        }
        let mut counts = self.0.lock();
        let (_, count) = counts.entry(metadata.callsite()).or_insert((metadata, 0));
        *count += 1;
        *count <= MAX_EVENTS_PER_WINDOW
    }
}

/// Installs the process's logger. The variable `EPOCHFS_LOG` replaces `default_filter`.
pub fn initialize_logging(target: LogTarget, format: LogFormat, default_filter: &str) -> Result<()> {
    let directives = std::env::var(FILTER_VARIABLE).unwrap_or_else(|_| default_filter.to_owned());
    let filter =
        EnvFilter::try_new(&directives).with_context(|| format!("invalid {FILTER_VARIABLE} {directives:?}"))?;
    let writer = match target {
        LogTarget::StandardError => BoxMakeWriter::new(std::io::stderr),
        LogTarget::Syslog => {
            // Standard error is closed, so the default report of a panic would be lost.
            std::panic::set_hook(Box::new(|panic| tracing::error!("{panic}")));
            BoxMakeWriter::new(
                Syslog::new(c"epochfs", Options::LOG_PID, Facility::Daemon).context("cannot open syslog")?,
            )
        }
    };
    let is_terminal = target == LogTarget::StandardError && std::io::stderr().is_terminal();
    let layer = tracing_subscriber::fmt::layer().with_writer(writer).with_ansi(is_terminal).log_internal_errors(false);
    let layer = match format {
        LogFormat::Text => layer.boxed(),
        LogFormat::Json => layer.json().flatten_event(true).boxed(),
    };
    let limiter = RateLimiter::default();
    tracing_subscriber::registry().with(layer).with(limiter.clone()).with(filter).try_init()?;
    std::thread::Builder::new().name("log-limiter".to_owned()).spawn(move || {
        loop {
            std::thread::sleep(WINDOW);
            limiter.end_window();
        }
    })?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::io::{Read, pipe};

    use super::*;

    #[test]
    fn repeated_message_is_limited_and_counted_without_hiding_others() {
        let (mut reader, writer) = pipe().unwrap();
        let limiter = RateLimiter::default();
        let layer = tracing_subscriber::fmt::layer().with_writer(Arc::new(writer)).with_ansi(false);
        tracing::subscriber::with_default(tracing_subscriber::registry().with(layer).with(limiter.clone()), || {
            for _ in 0..2 {
                (0..100).for_each(|_| tracing::warn!("frequent"));
                tracing::warn!("rare");
                limiter.end_window();
            }
        });
        let mut log = String::new();
        reader.read_to_string(&mut log).unwrap();
        assert_eq!(["frequent", "rare", "dropped_count=80"].map(|text| log.matches(text).count()), [40, 2, 2]);
    }
}
