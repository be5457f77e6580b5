//! Runs one simulation on a runtime with a virtual clock.

use std::cell::RefCell;
use std::panic;
use std::pin::pin;
use std::sync::{Arc, Once};
use std::time::Duration;

use epochfs_runtime::Safeguard;
use futures::future::select;
use tokio::runtime::{Builder, RngSeed};
use tokio::sync::Notify;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;

use super::{Coverage, Machine, World};

/// The result of one simulation.
#[derive(Debug, PartialEq, Eq)]
pub struct Outcome {
    /// The first failed check or panic.
    pub failure: Option<String>,
    /// How often each rare path was reached.
    pub coverage: Coverage,
    /// Hash of the time and size of every message and disk write.
    pub trace_hash: u64,
    /// Virtual time that passed.
    pub duration: Duration,
}

/// What the current thread simulates.
#[derive(Default)]
struct Context {
    is_simulating: bool,
    machine_name: Arc<str>,
    time: Duration,
    failure: Option<String>,
    failure_event: Arc<Notify>,
}

thread_local! {
    static CONTEXT: RefCell<Context> = RefCell::default();
}

/// Records which machine runs now, for log lines and failure messages.
pub(super) fn set_context(machine_name: &Arc<str>, time: Duration) {
    CONTEXT.with_borrow_mut(|context| (context.machine_name, context.time) = (machine_name.clone(), time));
}

fn describe_context() -> String {
    CONTEXT.with_borrow(|context| format!("{:.3} s {}", context.time.as_secs_f64(), context.machine_name))
}

/// Prints the log events that match `filter`, each with its virtual time and its machine.
pub fn enable_logging(filter: &str) {
    let write_context: fn(&mut Writer<'_>) -> std::fmt::Result = |writer| writer.write_str(&describe_context());
    tracing_subscriber::fmt().with_env_filter(EnvFilter::new(filter)).with_timer(write_context).with_ansi(false).init();
}

fn install_panic_hook() {
    static INSTALLATION: Once = Once::new();
    INSTALLATION.call_once(|| {
        let default_hook = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            if !CONTEXT.with_borrow(|context| context.is_simulating) {
                return default_hook(panic);
            }
            let location = panic.location().map(ToString::to_string).unwrap_or_default();
            let message = format!("{} ({}, {location})", panic.payload_as_str().unwrap_or("panic"), describe_context());
            tracing::error!("{message}");
            tracing::trace!("{}", std::backtrace::Backtrace::capture());
            CONTEXT.with_borrow_mut(|context| {
                context.failure.get_or_insert(message);
                context.failure_event.notify_one();
            });
        }));
    });
}

/// Runs `scenario` on a machine of its own, which no fault affects. A panic in any task fails the simulation.
pub fn run_simulation<F: Future<Output = ()> + Send + 'static>(
    seed: u64,
    disabled_safeguard: Option<Safeguard>,
    scenario: impl FnOnce(Arc<World>) -> F,
) -> Outcome {
    install_panic_hook();
    CONTEXT.set(Context { is_simulating: true, ..Context::default() });
    let runtime = Builder::new_current_thread()
        .enable_time()
        .start_paused(true)
        .rng_seed(RngSeed::from_bytes(&seed.to_le_bytes()))
        .build()
        .expect("a runtime without threads needs no resources");
    let world = runtime.block_on(async { World::new(seed, disabled_safeguard) });
    let controller = Machine::new(&world, "controller", 0);
    let failure_event = CONTEXT.with_borrow(|context| context.failure_event.clone());
    runtime.block_on(async {
        let task = controller.start_process().spawn(scenario(world.clone()));
        select(pin!(failure_event.notified()), task).await;
    });
    let (failure, duration) = CONTEXT.with_borrow_mut(|context| (context.failure.take(), context.time));
    let outcome =
        Outcome { failure, coverage: world.coverage.lock().clone(), trace_hash: world.get_trace_hash(), duration };
    world.network.shut_down();
    drop(runtime);
    CONTEXT.take();
    outcome
}
