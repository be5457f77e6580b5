//! TCP between machines, with delays, limited links, one-way partitions and broken connections.
//!
//! A connection delivers bytes in order, or ends. Duplicates and reordering arise as they do in reality: a caller
//! abandons a connection and repeats a request, while the first copy is still on its way.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::{Buf, Bytes};
use epochfs_runtime::{Listener, SendQueue, Stream};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::mpsc;
use tokio::time::{Instant, Sleep, sleep, sleep_until};

use super::link_queue::{CongestionState, LinkQueue, MAX_PACKET_BYTES, MIN_RETRANSMISSION_TIMEOUT};
use super::{CrashTrigger, Process, World};

const SOCKET_BUFFER_BYTES: usize = 256 << 10;
const SYN_RETRANSMISSION_INTERVAL: Duration = Duration::from_secs(1);

type Name = Arc<str>;

struct Packet {
    /// `None` while a partition holds the packet back.
    arrival_time: Option<Instant>,
    /// Empty for the end of the stream.
    data: Bytes,
}

/// One end of a connection, with the packets that travel to it.
#[derive(Default)]
struct Socket {
    machine: Name,
    packets: VecDeque<Packet>,
    queued_bytes: usize,
    reader: Option<Waker>,
    writer: Option<Waker>,
    /// The process has dropped the socket.
    is_closed: bool,
    /// The machine has lost power, so the peer gets no end of stream.
    is_lost: bool,
    is_reset: bool,
    /// The kernel probes the peer every second.
    has_frequent_probes: bool,
    /// The next buffer of at least this length that is sent to the socket gets a wrong bit.
    min_corrupted_bytes: Option<usize>,
    /// Nothing that is sent to the socket arrives earlier.
    stall_end_time: Option<Instant>,
    congestion: CongestionState,
}

impl Socket {
    fn wake_tasks(&mut self) {
        [self.reader.take(), self.writer.take()].into_iter().flatten().for_each(Waker::wake);
    }

    /// Returns the packets that have not reached the socket's machine, the last one first.
    fn iter_packets_in_transit(&self) -> impl Iterator<Item = &Packet> {
        let now = Instant::now();
        self.packets.iter().rev().take_while(move |packet| packet.arrival_time.is_none_or(|time| time > now))
    }

    fn reset(&mut self) {
        self.is_reset = true;
        self.wake_tasks();
    }
}

/// The caller's socket, then the server's.
type Connection = [Socket; 2];

#[derive(Default)]
struct Links {
    /// The number of partitions that block each sender from each receiver.
    partition_counts: BTreeMap<(Name, Name), u32>,
    powered_off_machines: BTreeSet<Name>,
    max_extra_delay_milliseconds: u64,
    /// The time that each packet waits before a congested machine.
    input_delays: BTreeMap<Name, Duration>,
    /// The output and the input of the machines whose links have a rate.
    queues: BTreeMap<Name, [LinkQueue; 2]>,
}

impl Links {
    fn is_up(&self, sender: &Name, receiver: &Name) -> bool {
        let is_partitioned = self.partition_counts.get(&(sender.clone(), receiver.clone())).is_some_and(|&n| n > 0);
        !is_partitioned && !self.powered_off_machines.contains(receiver)
    }

    /// Resets `socket` if its probe reaches a machine that has lost the connection.
    fn deliver_probe(&self, socket: &mut Socket, peer: &Socket) {
        let is_reachable = || self.is_up(&socket.machine, &peer.machine) && self.is_up(&peer.machine, &socket.machine);
        if socket.has_frequent_probes && peer.is_lost && is_reachable() {
            socket.reset();
        }
    }

    /// Passes a packet of `length` bytes through the limited links between the machines of `socket` and `peer`.
    ///
    /// Returns the time at which it has left them, or as an error that at which the sender tries again.
    fn queue_packet(&mut self, socket: &mut Socket, peer: &Socket, length: usize) -> Result<Instant, Instant> {
        let now = Instant::now();
        if let Some(retry_time) = socket.congestion.retry_time.filter(|retry_time| *retry_time > now) {
            return Err(retry_time);
        }
        let transit_bytes: usize = peer.iter_packets_in_transit().map(|packet| packet.data.len()).sum();
        if transit_bytes + length > socket.congestion.window_bytes {
            let arrival_time = peer.iter_packets_in_transit().last().and_then(|packet| packet.arrival_time);
            return Err(arrival_time.unwrap_or(now + MIN_RETRANSMISSION_TIMEOUT));
        }
        let mut end_time = now;
        for (direction, machine) in [&socket.machine, &peer.machine].into_iter().enumerate() {
            let Some(queues) = self.queues.get_mut(machine) else { continue };
            let Some(time) = queues[direction].add_packet(length) else {
                let arrival_time = peer.iter_packets_in_transit().next().and_then(|packet| packet.arrival_time);
                return Err(socket.congestion.record_loss(arrival_time));
            };
            end_time = end_time.max(time);
        }
        socket.congestion.record_delivery(length);
        socket.congestion.acknowledgement_time =
            self.queues.get(&socket.machine).map(|[_, input]| end_time + input.get_delay());
        Ok(end_time)
    }

    /// Returns when a packet that is sent now arrives, unless the link is down.
    fn draw_arrival_time(&self, world: &World, sender: &Name, receiver: &Name) -> Option<Instant> {
        let max_milliseconds = if world.draw_bool(0.05) { 20 + self.max_extra_delay_milliseconds } else { 3 };
        let input_delay = self.input_delays.get(receiver).copied().unwrap_or_default();
        self.is_up(sender, receiver).then(|| Instant::now() + input_delay + world.draw_duration(max_milliseconds))
    }
}

#[derive(Default)]
struct State {
    links: Links,
    listeners: BTreeMap<String, mpsc::UnboundedSender<SimulatedStream>>,
    connections: BTreeMap<u64, Connection>,
    next_connection_id: u64,
}

/// The links and connections between all machines.
#[derive(Default)]
pub struct Network(Mutex<State>);

impl Network {
    /// Holds back everything that the first machine of each pair sends to the second, until [`Network::heal_links`].
    pub fn block_links(&self, links: &[(Name, Name)]) {
        let mut state = self.0.lock();
        links.iter().for_each(|link| *state.links.partition_counts.entry(link.clone()).or_default() += 1);
    }

    /// Undoes one call of [`Network::block_links`]. Packets that were held back are retransmitted.
    pub fn heal_links(&self, world: &World, healed_links: &[(Name, Name)]) {
        let State { links, connections, .. } = &mut *self.0.lock();
        healed_links.iter().for_each(|link| *links.partition_counts.get_mut(link).expect("the link is blocked") -= 1);
        for connection in connections.values_mut() {
            for side in 0..2 {
                let sender = connection[1 - side].machine.clone();
                let socket = &mut connection[side];
                if socket.packets.back().is_some_and(|packet| packet.arrival_time.is_none()) {
                    let arrival_time = links.draw_arrival_time(world, &sender, &socket.machine);
                    let arrival_time = arrival_time.map(|time| time + world.draw_duration(500));
                    for packet in &mut socket.packets {
                        packet.arrival_time = packet.arrival_time.or(arrival_time);
                    }
                    socket.wake_tasks();
                }
            }
        }
    }

    /// Delays one packet in twenty by up to `max_milliseconds` more.
    pub fn set_extra_delay(&self, max_milliseconds: u64) {
        self.0.lock().links.max_extra_delay_milliseconds = max_milliseconds;
    }

    /// Delays every packet to the machine `receiver`.
    pub fn set_input_delay(&self, receiver: &Name, delay: Duration) {
        self.0.lock().links.input_delays.insert(receiver.clone(), delay);
    }

    /// Limits each direction of the link of `machine`. Packets that exceed `queue_bytes` are lost, and sent again later.
    pub fn set_link_rate(&self, machine: &Name, bytes_per_second: u64, queue_bytes: usize) {
        self.0.lock().links.queues.insert(machine.clone(), [LinkQueue::new(bytes_per_second, queue_bytes); 2]);
    }

    /// Undoes all calls of [`Network::set_link_rate`].
    pub fn remove_link_rates(&self) {
        self.0.lock().links.queues.clear();
    }

    /// Returns the IDs of the open connections that the machine `caller` has made.
    pub fn list_connections(&self, caller: &str) -> Vec<u64> {
        let is_open = |connection: &Connection| connection.iter().all(|socket| !socket.is_closed && !socket.is_reset);
        let state = self.0.lock();
        let connections = state.connections.iter().filter(|(_, ends)| *ends[0].machine == *caller && is_open(ends));
        connections.map(|(&connection_id, _)| connection_id).collect()
    }

    /// Returns those of [`Self::list_connections`] that lead to the machine `server`.
    pub fn list_connections_to(&self, caller: &str, server: &str) -> Vec<u64> {
        let (mut connection_ids, state) = (self.list_connections(caller), self.0.lock());
        connection_ids.retain(|connection_id| *state.connections[connection_id][1].machine == *server);
        connection_ids
    }

    /// Delays the requests, or else the replies, that are sent during the next `duration` until its end.
    pub fn stall_connection(&self, connection_id: u64, affects_requests: bool, duration: Duration) {
        if let Some(connection) = self.0.lock().connections.get_mut(&connection_id) {
            connection[usize::from(affects_requests)].stall_end_time = Some(Instant::now() + duration);
        }
    }

    /// Changes one bit in the next buffer of at least `min_bytes` in each direction, between `caller` and `server`.
    pub fn corrupt_buffers(&self, caller: &str, server: &str, min_bytes: usize) {
        for connection in self.0.lock().connections.values_mut() {
            if *connection[0].machine == *caller && *connection[1].machine == *server {
                connection.iter_mut().for_each(|socket| socket.min_corrupted_bytes = Some(min_bytes));
            }
        }
    }

    /// Makes the connection fail for its caller. The server still receives what is on its way.
    pub fn reset_connection(&self, connection_id: u64) {
        if let Some(connection) = self.0.lock().connections.get_mut(&connection_id) {
            connection[0].reset();
        }
    }

    pub(super) fn power_off(&self, machine: &Name) {
        let mut state = self.0.lock();
        state.links.powered_off_machines.insert(machine.clone());
        let sockets = state.connections.values_mut().flatten();
        sockets.filter(|socket| socket.machine == *machine).for_each(|socket| socket.is_lost = true);
    }

    pub(super) fn power_on(&self, world: &World, machine: &Name) {
        let State { links, connections, .. } = &mut *self.0.lock();
        links.powered_off_machines.remove(machine);
        for connection in connections.values_mut() {
            let [caller, server] = connection;
            links.deliver_probe(caller, server);
            for side in 0..2 {
                // The machine answers the peer's next retransmission with a reset.
                let socket = &connection[side];
                if socket.machine == *machine && socket.is_lost && !socket.packets.is_empty() && world.draw_bool(0.8) {
                    connection[1 - side].reset();
                }
            }
        }
    }

    /// Drops the listeners' queues, whose streams refer to the world.
    pub(super) fn shut_down(&self) {
        let listeners = std::mem::take(&mut self.0.lock().listeners);
        drop(listeners);
    }
}

pub(super) async fn connect(process: Arc<Process>, address: String) -> io::Result<Box<dyn Stream>> {
    let world = &process.machine.world;
    let machines: [Name; 2] = [process.machine.name.clone(), address.split(':').next().unwrap_or_default().into()];
    for side in 0..2 {
        loop {
            let arrival_time =
                world.network.0.lock().links.draw_arrival_time(world, &machines[side], &machines[1 - side]);
            match arrival_time {
                Some(time) => break sleep_until(time).await,
                None => sleep(SYN_RETRANSMISSION_INTERVAL).await,
            }
        }
    }
    let mut state = world.network.0.lock();
    let listener = state.listeners.get(&address).filter(|listener| !listener.is_closed()).cloned();
    let listener = listener.ok_or(io::ErrorKind::ConnectionRefused)?;
    let connection_id = state.next_connection_id;
    state.next_connection_id += 1;
    state.connections.insert(connection_id, machines.map(|machine| Socket { machine, ..Socket::default() }));
    drop(state);
    let create_stream = |side| {
        let timer = Box::pin(sleep(Duration::ZERO));
        SimulatedStream { process: process.clone(), connection_id, side, timer, write_timer: None }
    };
    // If the listener has just closed, the server's stream is dropped, and the caller reads the end of the stream.
    let _ = listener.send(create_stream(1));
    Ok(Box::new(create_stream(0)))
}

pub(super) fn listen(process: Arc<Process>, address: &str) -> Box<dyn Listener> {
    let (sender, receiver) = mpsc::unbounded_channel();
    let old_listener = process.machine.world.network.0.lock().listeners.insert(address.to_owned(), sender);
    drop(old_listener);
    Box::new(SimulatedListener { process, address: address.to_owned(), streams: receiver.into() })
}

struct SimulatedListener {
    process: Arc<Process>,
    address: String,
    streams: tokio::sync::Mutex<mpsc::UnboundedReceiver<SimulatedStream>>,
}

impl Listener for SimulatedListener {
    fn accept(&self) -> BoxFuture<'_, io::Result<Box<dyn Stream>>> {
        Box::pin(async {
            let mut stream = self.streams.lock().await.recv().await.ok_or(io::ErrorKind::ConnectionAborted)?;
            stream.process = self.process.clone();
            Ok(Box::new(stream) as Box<dyn Stream>)
        })
    }

    fn get_local_address(&self) -> io::Result<String> {
        Ok(self.address.clone())
    }
}

struct SimulatedStream {
    process: Arc<Process>,
    connection_id: u64,
    /// Index of this stream's socket in the connection.
    side: usize,
    timer: Pin<Box<Sleep>>,
    write_timer: Option<Pin<Box<Sleep>>>,
}

impl State {
    /// Returns the links, the socket of `stream` and its peer's socket.
    fn get_sockets(&mut self, connection_id: u64, side: usize) -> (&mut Links, &mut Socket, &mut Socket) {
        let [caller, server] = self.connections.get_mut(&connection_id).expect("a stream keeps its connection");
        if side == 0 { (&mut self.links, caller, server) } else { (&mut self.links, server, caller) }
    }
}

fn send_packet(world: &World, links: &Links, socket: &mut Socket, peer: &mut Socket, data: Bytes) {
    let arrival_time = links.draw_arrival_time(world, &socket.machine, &peer.machine);
    if peer.is_lost && arrival_time.is_some() {
        return socket.reset();
    }
    let is_behind_held_packet = peer.packets.back().is_some_and(|packet| packet.arrival_time.is_none());
    let arrival_time =
        arrival_time.filter(|_| !is_behind_held_packet).and_then(|time| Some(time).max(peer.stall_end_time));
    peer.queued_bytes += data.len();
    peer.packets.push_back(Packet { arrival_time, data });
    if peer.packets.len() == 1
        && let Some(reader) = peer.reader.take()
    {
        reader.wake();
    }
}

impl AsyncRead for SimulatedStream {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let Self { process, connection_id, side, timer, .. } = self.get_mut();
        let mut state = process.machine.world.network.0.lock();
        let (_, socket, peer) = state.get_sockets(*connection_id, *side);
        if socket.is_reset {
            return Poll::Ready(Err(io::ErrorKind::ConnectionReset.into()));
        }
        socket.reader = Some(context.waker().clone());
        let Some(Packet { arrival_time: Some(arrival_time), data }) = socket.packets.front_mut() else {
            return Poll::Pending;
        };
        if *arrival_time > Instant::now() {
            timer.as_mut().reset(*arrival_time);
            ready!(timer.as_mut().poll(context));
        }
        let length = data.len().min(buffer.remaining());
        buffer.put_slice(&data[..length]);
        data.advance(length);
        if data.is_empty() && length > 0 {
            socket.packets.pop_front();
        }
        socket.queued_bytes -= length;
        peer.writer.take().into_iter().for_each(Waker::wake);
        Poll::Ready(Ok(()))
    }
}

impl Stream for SimulatedStream {
    fn set_frequent_probes(&self, is_enabled: bool) {
        let mut state = self.process.machine.world.network.0.lock();
        let (links, socket, peer) = state.get_sockets(self.connection_id, self.side);
        socket.has_frequent_probes = is_enabled;
        links.deliver_probe(socket, peer);
    }

    fn get_send_queue(&self) -> SendQueue {
        let mut state = self.process.machine.world.network.0.lock();
        let (_, socket, peer) = state.get_sockets(self.connection_id, self.side);
        let transit_bytes: usize = peer.iter_packets_in_transit().map(|packet| packet.data.len()).sum();
        let lost_bytes = socket.congestion.retry_time.map_or(0, |_| MAX_PACKET_BYTES);
        let awaits_acknowledgement = socket.congestion.acknowledgement_time > Some(Instant::now());
        SendQueue {
            unacknowledged_bytes: ((transit_bytes + lost_bytes) as u64).max(awaits_acknowledgement.into()),
            unsent_bytes: 0,
        }
    }
}

impl AsyncWrite for SimulatedStream {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(buffer)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let Self { process, connection_id, side, write_timer, .. } = self.get_mut();
        process.pass_trigger(CrashTrigger::Message)?;
        let world = &process.machine.world;
        let mut state = world.network.0.lock();
        let (links, socket, peer) = state.get_sockets(*connection_id, *side);
        if socket.is_reset {
            return Poll::Ready(Err(io::ErrorKind::ConnectionReset.into()));
        }
        let free_bytes = SOCKET_BUFFER_BYTES.saturating_sub(peer.queued_bytes);
        if free_bytes == 0 {
            socket.writer = Some(context.waker().clone());
            return Poll::Pending;
        }
        let (mut length, mut link_end_time) =
            (buffers.iter().map(|buffer| buffer.len()).sum::<usize>().min(free_bytes), None);
        if links.queues.contains_key(&socket.machine) || links.queues.contains_key(&peer.machine) {
            length = length.min(MAX_PACKET_BYTES);
            link_end_time = loop {
                match links.queue_packet(socket, peer, length) {
                    Ok(end_time) => break Some(end_time),
                    Err(retry_time) => {
                        ready!(write_timer.insert(Box::pin(sleep_until(retry_time))).as_mut().poll(context))
                    }
                }
            };
        }
        let mut data = Vec::with_capacity(length);
        for buffer in buffers {
            let (start, part) = (data.len(), &buffer[..buffer.len().min(length - data.len())]);
            data.extend_from_slice(part);
            if peer.min_corrupted_bytes.take_if(|min_bytes| part.len() >= *min_bytes).is_some() {
                world.record_coverage("fault: corrupt payload");
                data[start + world.draw_value(0..part.len())] ^= 1;
            }
        }
        world.record_trace((*connection_id, length));
        if length > 0 {
            send_packet(world, links, socket, peer, data.into());
            if let Some(Packet { arrival_time: Some(arrival_time), .. }) = peer.packets.back_mut() {
                *arrival_time += link_end_time.map_or(Duration::ZERO, |time| time - Instant::now());
            }
        }
        Poll::Ready(Ok(length))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

impl Drop for SimulatedStream {
    fn drop(&mut self) {
        let world = &self.process.machine.world;
        let mut state = world.network.0.lock();
        let (links, socket, peer) = state.get_sockets(self.connection_id, self.side);
        socket.is_closed = true;
        if peer.is_closed {
            state.connections.remove(&self.connection_id);
        } else if !socket.is_lost {
            send_packet(world, links, socket, peer, Bytes::new());
        }
    }
}
