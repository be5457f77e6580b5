use super::*;

const PAYLOAD_BYTES: u64 = 512 << 10;
const STEP: Duration = Duration::from_millis(10);
const DEMAND: Demand = Demand { first_bytes: PAYLOAD_BYTES, total_bytes: PAYLOAD_BYTES };

/// Senders with one payload each, of which the first `frozen_count` never react. The others react after `delay`.
struct Senders {
    sender_count: u64,
    frozen_count: u64,
    delay: Duration,
    bytes_per_second: u64,
}

impl Senders {
    /// Returns the time of all transfers as a multiple of what the link needs, and the most bytes that were in transit.
    fn run_transfers(&self) -> (f64, u64) {
        let (start_time, signal) = (Instant::now(), Arc::default());
        let (mut scheduler, mut now) = (LinkScheduler::new(start_time), start_time);
        (0..self.sender_count).for_each(|flow_id| scheduler.add_demand(flow_id, DEMAND, &signal, now));
        // The start time and the remaining bytes of each granted transfer.
        let mut transfers = BTreeMap::<FlowId, (Instant, u64)>::new();
        let (mut remaining_count, mut max_bytes) = (self.sender_count - self.frozen_count, 0);
        while remaining_count > 0 {
            for flow_id in 0..self.sender_count {
                match scheduler.take_answer(flow_id, now) {
                    Some(0) if flow_id >= self.frozen_count => scheduler.add_demand(flow_id, DEMAND, &signal, now),
                    Some(bytes @ 1..) => _ = transfers.insert(flow_id, (now + self.delay, bytes)),
                    _ => {}
                }
            }
            now += STEP;
            let is_sending = |flow_id, time| flow_id >= self.frozen_count && time <= now;
            let sending_bytes = transfers.iter().filter(|(id, (time, _))| is_sending(**id, *time));
            max_bytes = max_bytes.max(sending_bytes.map(|(_, (_, bytes))| *bytes).sum());
            let mut link_bytes = self.bytes_per_second / 100;
            transfers.retain(|flow_id, (time, bytes)| {
                let delivered_bytes = if is_sending(*flow_id, *time) { link_bytes.min(*bytes) } else { 0 };
                (link_bytes, *bytes) = (link_bytes - delivered_bytes, *bytes - delivered_bytes);
                let bottleneck = if is_sending(*flow_id, *time) { Bottleneck::Network } else { Bottleneck::Sender };
                scheduler.record_progress(*flow_id, delivered_bytes, bottleneck, now);
                remaining_count -= u64::from(*bytes == 0);
                *bytes > 0
            });
        }
        let link_seconds =
            ((self.sender_count - self.frozen_count) * PAYLOAD_BYTES) as f64 / self.bytes_per_second as f64;
        ((now - start_time).as_secs_f64() / link_seconds, max_bytes)
    }
}

#[test]
fn link_is_full_and_its_queue_is_short_for_any_number_of_senders() {
    for (sender_count, bytes_per_second) in [(20, 2_500_000), (400, 2_500_000), (400, 25_000_000), (3000, 250_000_000)]
    {
        let (time_ratio, max_bytes) =
            Senders { sender_count, frozen_count: 0, delay: Duration::ZERO, bytes_per_second }.run_transfers();
        assert!(time_ratio < 1.05 && max_bytes <= 2 * bytes_per_second, "{sender_count}: {time_ratio}, {max_bytes}");
    }
}

#[test]
fn late_senders_do_not_leave_the_link_idle() {
    let load = Senders {
        sender_count: 3000,
        frozen_count: 0,
        delay: Duration::from_millis(400),
        bytes_per_second: 100_000_000,
    };
    let (time_ratio, _) = load.run_transfers();
    assert!(time_ratio < 1.2, "the transfers take {time_ratio} times the link's time");
}

#[test]
fn frozen_senders_neither_starve_the_others_nor_raise_the_limit() {
    let bytes_per_second = 2_500_000;
    let (time_ratio, max_bytes) =
        Senders { sender_count: 1100, frozen_count: 1000, delay: Duration::ZERO, bytes_per_second }.run_transfers();
    assert!(time_ratio < 1.1 && max_bytes <= 2 * bytes_per_second, "{time_ratio}, {max_bytes}");
}

#[test]
fn credit_is_bounded_and_is_not_given_while_others_wait() {
    let (now, signal) = (Instant::now(), Arc::default());
    let mut scheduler = LinkScheduler::new(now);
    let amounts = (PAYLOAD_BYTES, PAYLOAD_BYTES);
    assert_eq!((0..100).filter(|flow_id| scheduler.renew_credit(*flow_id, amounts, now)).count(), 4);
    (0..4).for_each(|flow_id| scheduler.reset_flow(flow_id, false, now));
    (0..3).for_each(|flow_id| scheduler.add_demand(flow_id, DEMAND, &signal, now));
    assert!(!scheduler.renew_credit(9, amounts, now));
    (0..3).for_each(|flow_id| scheduler.reset_flow(flow_id, false, now));
    assert!(scheduler.flows.is_empty() && scheduler.load.committed_bytes == 0);
}

#[test]
fn only_a_transfer_that_is_slow_on_the_link_shows_saturation() {
    for bottleneck in [Bottleneck::Network, Bottleneck::Receiver] {
        let (start_time, signal) = (Instant::now(), Arc::default());
        let mut scheduler = LinkScheduler::new(start_time);
        (0..30).for_each(|flow_id| scheduler.add_demand(flow_id, DEMAND, &signal, start_time));
        scheduler.start_payload(0, PAYLOAD_BYTES, start_time);
        scheduler.record_progress(0, 0, bottleneck, start_time + 20 * STEP);
        scheduler.record_progress(0, PAYLOAD_BYTES, Bottleneck::Network, start_time + 21 * STEP);
        assert_eq!(scheduler.get_saturation_time().is_some(), bottleneck == Bottleneck::Network);
    }
}
