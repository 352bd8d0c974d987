//! Runs pacers on a model of the link's queue, and of machines that delay their probes.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::SmallRng};
use twinlog_consensus::MonotonicTime;

use super::RackLinkPacer;
use crate::catch_up::probes::TransitTimes;

const STEP: Duration = Duration::from_micros(100);
const STEP_COUNT: u32 = 30_000;
const PEER_COUNT: usize = 4;
const MAX_STALL_MS: f64 = 40.0;

/// The typical durations of a loop iteration and of a packet's transit, and the share of the time without a CPU.
#[derive(Clone, Copy, Debug)]
struct Machine {
    iteration_ms: f64,
    network_ms: f64,
    stalled_share: f64,
    /// The largest further delay of a probe and of an echo. Most are far smaller.
    noise_ms: f64,
}

const QUIET: Machine = Machine { iteration_ms: 0.05, network_ms: 0.1, stalled_share: 0.0, noise_ms: 0.0 };
const NOISY: Machine = Machine { noise_ms: 4.0, ..QUIET };
const BUSY: Machine = Machine { iteration_ms: 0.3, network_ms: 0.3, stalled_share: 0.01, ..QUIET };
const SHARED: Machine = Machine { iteration_ms: 0.5, network_ms: 1.1, stalled_share: 0.05, ..QUIET };
const STARVED: Machine = Machine { iteration_ms: 0.3, network_ms: 1.1, stalled_share: 0.4, ..QUIET };
const SATURATED: Machine = Machine { iteration_ms: 4.0, network_ms: 1.1, stalled_share: 0.1, ..QUIET };

fn convert_ms(ms: f64) -> Duration {
    Duration::from_secs_f64(ms / 1e3)
}

fn draw_latency(random: &mut SmallRng, typical_ms: f64) -> Duration {
    convert_ms(typical_ms * (0.5 + random.random::<f64>() * if random.random_ratio(1, 50) { 10.0 } else { 1.0 }))
}

fn draw_stall(random: &mut SmallRng, probability: f64) -> Duration {
    convert_ms(if random.random_bool(probability) { MAX_STALL_MS * random.random::<f64>() } else { 0.0 })
}

#[derive(Clone, Copy)]
struct Probe {
    sent_at: MonotonicTime,
    /// When the peer has handled it, and when the echo arrives. They are known once it has entered the queue.
    times: Option<(MonotonicTime, MonotonicTime)>,
}

#[derive(Default)]
struct Sender {
    pacer: RackLinkPacer,
    next_iteration_at: MonotonicTime,
    peers: [(TransitTimes, Option<Probe>); PEER_COUNT],
    last_peer_index: usize,
    sent_bytes: usize,
    last_send_at: MonotonicTime,
}

impl Sender {
    /// Runs an iteration. Returns the peer that it has probed, and the bytes that it has sent, of at most about `max_bytes`.
    fn run_iteration(&mut self, now: MonotonicTime, max_bytes: usize) -> (Option<usize>, usize) {
        for (transit_times, slot) in &mut self.peers {
            if let Some(Probe { sent_at, times: Some((received_at, _)) }) =
                slot.take_if(|probe| probe.times.is_some_and(|(_, echo_at)| echo_at <= now))
            {
                self.pacer.handle_echo(now, sent_at, transit_times.measure_delay(now, sent_at, received_at));
            }
        }
        let mut peer_indexes = (1..=PEER_COUNT).map(|offset| (self.last_peer_index + offset) % PEER_COUNT);
        let peer_index =
            peer_indexes.find(|index| self.peers[*index].1.is_none() && self.pacer.get_probe_time() <= now);
        if let Some(index) = peer_index {
            (self.last_peer_index, self.peers[index].1) = (index, Some(Probe { sent_at: now, times: None }));
            self.pacer.record_probe(now);
        }
        let mut byte_count = 0;
        while byte_count < max_bytes && self.pacer.find_send_time().is_some_and(|time| time <= now) {
            let send_bytes = self.pacer.get_send_bytes(now).min(1 << 20);
            self.pacer.record_send(now, send_bytes);
            (byte_count, self.last_send_at) = (byte_count + send_bytes, now);
        }
        self.sent_bytes += byte_count;
        (peer_index, byte_count)
    }
}

struct Outcome {
    utilization: f64,
    /// The delay of the queue at each step, and the time that each sender has taken. Both are sorted.
    delays: Vec<Duration>,
    durations: Vec<Duration>,
}

/// Runs senders with `backlog_bytes` each for 3 s. Other traffic adds `standing_delay` to the queue after the first second.
fn run_senders(
    sender_count: usize,
    gbit_per_s: f64,
    machine: Machine,
    (backlog_bytes, standing_delay): (usize, Duration),
) -> Outcome {
    let (mut random, start_time) = (SmallRng::seed_from_u64(1), MonotonicTime(0) + Duration::from_secs(10));
    let mut senders = Vec::from_iter((0..sender_count).map(|_| Sender::default()));
    // The connections return within 20 ms.
    senders
        .iter_mut()
        .for_each(|sender| sender.next_iteration_at = start_time + convert_ms(20.0 * random.random::<f64>()));
    let (mut idle_at, mut busy_time, mut delays) = (start_time, Duration::ZERO, Vec::new());
    // What each iteration sends at its end.
    let mut outputs = BinaryHeap::<Reverse<(MonotonicTime, usize, Option<usize>, usize)>>::new();
    for step_index in 0..STEP_COUNT {
        let now = start_time + STEP * step_index;
        while let Some(&Reverse((_, index, peer_index, byte_count))) = outputs.peek().filter(|next| next.0.0 <= now) {
            outputs.pop();
            idle_at = idle_at.max(now);
            if let Some(probe) = peer_index.and_then(|peer_index| senders[index].peers[peer_index].1.as_mut()) {
                let loop_wait =
                    draw_latency(&mut random, machine.iteration_ms) + draw_stall(&mut random, machine.stalled_share);
                let [probe_noise, echo_noise] =
                    [(); 2].map(|()| convert_ms(machine.noise_ms * random.random::<f64>().powi(3)));
                let received_at = idle_at
                    + probe_noise
                    + if step_index >= STEP_COUNT / 3 { standing_delay } else { Duration::ZERO }
                    + (draw_latency(&mut random, machine.network_ms) + loop_wait.mul_f64(random.random()));
                let echo_at =
                    received_at + echo_noise + draw_latency(&mut random, machine.iteration_ms + machine.network_ms);
                probe.times = Some((received_at, echo_at));
            }
            let duration =
                Duration::from_secs_f64((byte_count + peer_index.map_or(0, |_| 70)) as f64 / (gbit_per_s * 125e6));
            (idle_at, busy_time) = (idle_at + duration, busy_time + duration);
        }
        let is_due = |sender: &Sender| sender.next_iteration_at <= now && sender.sent_bytes < backlog_bytes;
        for (index, sender) in senders.iter_mut().enumerate().filter(|(_, sender)| is_due(sender)) {
            let period_ms = machine.iteration_ms.max(0.5);
            let stall_probability =
                machine.stalled_share / (1.0 - machine.stalled_share) * period_ms / (MAX_STALL_MS / 2.0);
            let end_time =
                now + draw_latency(&mut random, machine.iteration_ms) + draw_stall(&mut random, stall_probability);
            sender.next_iteration_at = end_time.max(now + convert_ms(0.5));
            let (peer_index, byte_count) = sender.run_iteration(now, (period_ms * 50e3) as usize);
            outputs.extend(
                (peer_index.is_some() || byte_count > 0).then_some(Reverse((end_time, index, peer_index, byte_count))),
            );
        }
        delays.push(idle_at.duration_since(now));
    }
    let mut durations = Vec::from_iter(senders.iter().map(|sender| sender.last_send_at.duration_since(start_time)));
    delays.sort_unstable();
    durations.sort_unstable();
    Outcome { utilization: busy_time.div_duration_f64(STEP * STEP_COUNT), delays, durations }
}

const ENDLESS_BACKLOG: (usize, Duration) = (usize::MAX, Duration::ZERO);

#[test]
fn senders_fill_any_link_and_keep_its_queue_short() {
    for (sender_count, gbit_per_s) in
        [(1, 0.1), (1, 10.0), (20, 0.2), (300, 1.0), (300, 10.0), (300, 100.0), (1000, 10.0)]
    {
        for (machine, max_p95_ms, max_ms) in [(QUIET, 4, 30), (NOISY, 8, 30), (BUSY, 8, 30), (SHARED, 16, 40)] {
            let Outcome { utilization, delays, .. } = run_senders(sender_count, gbit_per_s, machine, ENDLESS_BACKLOG);
            let (p95, max) = (delays[delays.len() / 20 * 19], delays[delays.len() - 1]);
            let summary = format!(
                "{sender_count} senders, {gbit_per_s} Gbit/s, {machine:?}: {utilization:.2}, p95 {p95:?}, max {max:?}"
            );
            println!("{summary}");
            // Pings that wait for 40 ms start a failover.
            assert!(utilization >= 0.8 && p95.as_millis() < max_p95_ms && max.as_millis() < max_ms, "{summary}");
        }
    }
}

#[test]
fn slow_machines_do_not_keep_the_rate_low() {
    for machine in [SHARED, STARVED, SATURATED] {
        let durations = run_senders(1000, 1e6, machine, (8_000_000, Duration::ZERO)).durations;
        println!("{machine:?}: median {:?}, p99 {:?}, maximum {:?}", durations[500], durations[990], durations[999]);
        assert!(durations[990] < Duration::from_secs(1) && durations[999] < Duration::from_secs(2));
    }
}

#[test]
fn quiet_machines_reach_their_full_rate_within_100_ms() {
    assert!(run_senders(100, 1e6, QUIET, (8_000_000, Duration::ZERO)).durations[99] < Duration::from_millis(100));
}

#[test]
fn queue_of_other_traffic_stops_no_sender() {
    let outcome = run_senders(20, 0.2, QUIET, (usize::MAX, Duration::from_millis(30)));
    assert!(outcome.durations[0] > STEP * STEP_COUNT - Duration::from_millis(300));
}
