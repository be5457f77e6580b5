//! A scenario in which appends race with the other calls that change or show the size of a file.

use std::sync::Arc;
use std::time::Duration;

use epochfs_client::{Error, File, OpenOptions};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::FAULT_PERIOD;
use super::lost_writes::{ClientFile, use_five_servers};
use crate::faults::{Fault, Injector};
use crate::node::NodeKind;
use crate::settings::Settings;
use crate::world::World;

const ROUND_COUNT: usize = 60;
const RECORD_BYTES: usize = 100;
const WRITE_BYTES: usize = 10;
/// Reads and hole punches end here, within the first block, so that they are atomic.
const HEAD_BYTES: usize = 2000;
const LATER_STRIPE_OFFSET: usize = 70_000;

/// Each write consists of one repeated byte.
#[derive(Clone, Copy, Debug)]
enum Call {
    Append(u8),
    Write(usize, u8),
    SetSize(usize),
    Allocate(usize),
    PunchHead,
    /// Reads this many bytes from the offset 0.
    Read(usize),
    /// The size, up to `HEAD_BYTES`.
    GetHeadSize,
    GetSize,
}

#[derive(Debug, PartialEq, Eq)]
enum Reply {
    Empty,
    Offset(u64),
    /// Each byte with the number of its repetitions.
    Runs(Vec<(u8, usize)>),
}

fn encode_runs(data: &[u8]) -> Reply {
    Reply::Runs(data.chunk_by(PartialEq::eq).map(|run| (run[0], run.len())).collect())
}

impl Call {
    fn draw(world: &World, calls: &[fn(usize, u8) -> Self]) -> Self {
        let offset = world.draw_option([0, 50, 100, 150, 250, 1000, LATER_STRIPE_OFFSET, LATER_STRIPE_OFFSET]);
        world.draw_item(calls).expect("`calls` is not empty")(offset, world.draw_value(1..=255))
    }

    async fn run_on_file(self, file: Arc<File>) -> Result<Reply, Error> {
        match self {
            Self::Append(byte) => return file.append(vec![byte; RECORD_BYTES].into()).await.map(Reply::Offset),
            Self::Write(offset, byte) => file.write(offset as u64, vec![byte; WRITE_BYTES].into()).await?,
            Self::SetSize(size) => file.set_size(size as u64).await?,
            Self::Allocate(size) => file.allocate(0, size as u64).await?,
            Self::PunchHead => file.punch_hole(0, HEAD_BYTES as u64).await?,
            Self::Read(length) => return Ok(encode_runs(&file.read(0, length as u64).await?.concat())),
            Self::GetHeadSize => return Ok(Reply::Offset(file.get_size().await?.min(HEAD_BYTES as u64))),
            Self::GetSize => return file.get_size().await.map(Reply::Offset),
        }
        Ok(Reply::Empty)
    }

    fn run_on_model(self, data: &mut Vec<u8>) -> Reply {
        let old_size = data.len();
        match self {
            Self::Append(byte) => data.resize(old_size + RECORD_BYTES, byte),
            Self::Write(offset, byte) => {
                data.resize(old_size.max(offset + WRITE_BYTES), 0);
                data[offset..][..WRITE_BYTES].fill(byte);
            }
            Self::SetSize(size) => data.resize(size, 0),
            Self::Allocate(size) => data.resize(old_size.max(size), 0),
            Self::PunchHead => data[..old_size.min(HEAD_BYTES)].fill(0),
            Self::Read(length) => return encode_runs(&data[..old_size.min(length)]),
            Self::GetHeadSize => return Reply::Offset(old_size.min(HEAD_BYTES) as u64),
            Self::GetSize => {}
        }
        if matches!(self, Self::Append(_) | Self::GetSize) { Reply::Offset(old_size as u64) } else { Reply::Empty }
    }
}

#[derive(Debug)]
struct Event {
    start_tick: u64,
    end_tick: u64,
    call: Call,
    reply: Reply,
}

/// Returns whether `events` have an order that agrees with their ticks, and gives their replies on `data`.
fn is_linearizable(events: &[&Event], data: &[u8]) -> bool {
    let Some(first_end_tick) = events.iter().map(|event| event.end_tick).min() else { return true };
    events.iter().enumerate().filter(|(_, event)| event.start_tick < first_end_tick).any(|(index, event)| {
        let mut data = data.to_vec();
        event.call.run_on_model(&mut data) == event.reply
            && is_linearizable(&[&events[..index], &events[index + 1..]].concat(), &data)
    })
}

/// Returns `None` after a permitted error.
async fn record_calls(injector: &Injector, file: &ClientFile, calls: Vec<Call>) -> Option<Vec<Event>> {
    let (cluster, mut events) = (&injector.cluster, Vec::new());
    for mut call in calls {
        sleep(cluster.world.draw_value(Duration::ZERO..Duration::from_millis(10))).await;
        let start_tick = cluster.take_tick();
        let reply = cluster.check_result(file.run_call(|file| call.run_on_file(file)).await)?;
        let end_tick = cluster.take_tick();
        // As on a local file system, a read takes the size and the bytes at two moments.
        if let Reply::Runs(runs) = &reply {
            let length = runs.iter().map(|(_, count)| count).sum();
            call = Call::Read(length);
            events.push(Event { start_tick, end_tick, call: Call::GetHeadSize, reply: Reply::Offset(length as u64) });
        }
        events.push(Event { start_tick, end_tick, call, reply });
    }
    Some(events)
}

async fn check_round(injector: &Injector, round_index: usize) -> Option<()> {
    let (cluster, world) = (&injector.cluster, &injector.cluster.world);
    let nodes: [_; 3] = world.take_items(cluster.list_nodes(&[NodeKind::Client]));
    let open_file = |node| ClientFile::open(node, format!("/resized-{round_index}"), OpenOptions::CREATE);
    let files = join_all(nodes.clone().map(open_file)).await;
    // Without this append, the files have `Range` leases.
    let mut events = record_calls(injector, &files[0], vec![Call::Append(1); world.draw_option([0, 1, 1])]).await?;
    let calls: [fn(usize, u8) -> Call; 8] = [
        |_, byte| Call::Append(byte),
        Call::Write,
        |size, _| Call::SetSize(size),
        |size, _| Call::Allocate(size),
        |_, _| Call::PunchHead,
        |_, _| Call::Read(HEAD_BYTES),
        |_, _| Call::Read(HEAD_BYTES),
        |_, _| Call::GetSize,
    ];
    let run_clients = join_all(files.iter().zip([&calls[..1], &calls, &calls]).map(|(file, calls)| {
        record_calls(injector, file, (0..world.draw_value(1..=3)).map(|_| Call::draw(world, calls)).collect())
    }));
    let (servers, delay) = (cluster.list_nodes(&[NodeKind::Storage]), world.draw_option([0, 30, 100, 300]));
    let delay_appends = injector.block_messages(&nodes[..1], &servers, sleep(Duration::from_millis(delay)));
    for client_events in futures::join!(run_clients, delay_appends).0 {
        events.extend(client_events?);
    }
    events.extend(record_calls(injector, &files[1], vec![Call::GetSize, Call::Read(HEAD_BYTES)]).await?);
    let history = Vec::from_iter(events.iter().map(|event| format!("{event:?}"))).join("\n");
    assert!(is_linearizable(&Vec::from_iter(&events), &[]), "no order of these calls gives their replies:\n{history}");
    world.record_coverage("workload: size changes checked");
    Some(())
}

pub(super) fn adjust_settings(settings: &mut Settings) {
    use_five_servers(settings);
    (settings.client_count, settings.session_timeout) = (3, Duration::from_secs(300));
}

/// Appends, writes, truncations, allocations, hole punches, reads and size queries of three clients are linearizable,
/// also while the groups change their configurations.
pub(super) async fn appends_beside_size_changes(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    let check_rounds = async {
        for round_index in 0..ROUND_COUNT {
            check_round(&injector, round_index).await;
        }
    };
    // One server at a time loses no unsaved write.
    let restart_servers = async {
        for _ in 0..2 {
            sleep(cluster.world.draw_duration(8000)).await;
            injector.operator.wait_until_clean().await;
            injector
                .power_off_nodes(&[cluster.draw_node(&[NodeKind::Storage])], cluster.world.draw_duration(300))
                .await;
        }
    };
    let faults = [Fault::ChangeWeight, Fault::ChangeWeight, Fault::BrokenConnections];
    futures::join!(check_rounds, restart_servers, injector.inject_faults(&faults, FAULT_PERIOD));
}

/// A call whose future is dropped while its requests are delayed keeps a later write of another client.
pub(super) async fn dropped_calls_before_later_writes(injector: Arc<Injector>) {
    // The drop does not block in the simulator. No request of the few calls below is valid for this long.
    const DROP_DURATION: Duration = Duration::from_secs(5);
    let (cluster, world) = (&injector.cluster, &injector.cluster.world);
    let (nodes, servers): ([_; 2], _) =
        (world.take_items(cluster.list_nodes(&[NodeKind::Client])), cluster.list_nodes(&[NodeKind::Storage]));
    for round_index in 0..16 {
        let open_file = |node| ClientFile::open(node, format!("/dropped-{round_index}"), OpenOptions::CREATE);
        let files = join_all(nodes.clone().map(open_file)).await;
        let run_call = async |index: usize, call: Call| {
            files[index].run_call(|file| call.run_on_file(file)).await.expect("no fault fails a call")
        };
        // The append ends the `Range` leases, and the write learns the primary's time.
        run_call(0, Call::Append(1)).await;
        run_call(0, Call::Write(0, 2)).await;
        // Each expired write doubles its server's timeout, and few truncations are delayed just after their commit.
        let dropped_call = *[Call::Write(0, 3), Call::PunchHead].get(round_index).unwrap_or(&Call::SetSize(1));
        let delay = world.draw_duration(20);
        let drop_call = async {
            files[0].run_call(|file| async move { timeout(delay, dropped_call.run_on_file(file)).await.ok() }).await;
            sleep(DROP_DURATION).await;
        };
        // The later write can wait for the dropped call's lease.
        let write_later = async {
            sleep(DROP_DURATION + delay * 2).await;
            run_call(1, Call::Write(0, 4)).await
        };
        let delay_requests = injector.block_messages(&nodes[..1], &servers, async {
            drop_call.await;
            sleep(Duration::from_secs(1)).await;
        });
        // A committed truncation then reaches neither the other client nor the servers.
        let delay_truncation = async {
            sleep(world.draw_value(Duration::ZERO..=delay)).await;
            let (members, receivers) = (cluster.list_nodes(&[NodeKind::Metadata]), [&servers, &nodes[1..]].concat());
            injector.block_messages(&members, &receivers, sleep(DROP_DURATION + Duration::from_secs(1))).await;
        };
        futures::join!(delay_requests, delay_truncation, write_later);
        files[0].run_call(|file| async move { file.sync().await }).await.expect("no write is lost");
        let reply = run_call(1, Call::Read(WRITE_BYTES)).await;
        assert_eq!(
            reply,
            Reply::Runs(vec![(4, WRITE_BYTES)]),
            "the dropped {dropped_call:?} has replaced a later write"
        );
    }
}
