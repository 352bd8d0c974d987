//! R9 on virtual time.

use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::SmallRng};
use twinlog_consensus::MonotonicTime;
use twinlog_witness_scheduler::{ProbeConfig, ProbeQueue, ProbeRoute, ProbeScheduler, ProbeSequence};

fn convert_milliseconds(milliseconds: u64) -> MonotonicTime {
    MonotonicTime(milliseconds * 1_000_000)
}

fn start_write(scheduler: &mut ProbeScheduler) -> ProbeSequence {
    let sequence = scheduler.take_sequence();
    scheduler.request_contact(sequence);
    sequence
}

#[test]
fn earlier_probe_does_not_cover_a_later_write() {
    let mut scheduler = ProbeScheduler::new(ProbeConfig::default(), 8);
    scheduler.take_sequence();
    assert_eq!(scheduler.get_next_deadline(), None, "a paired write causes no probe");
    let first_sequence = start_write(&mut scheduler);
    let first_probe = scheduler.poll_probe(convert_milliseconds(0)).unwrap();
    let second_sequence = start_write(&mut scheduler);
    let second_probe = scheduler.poll_probe(convert_milliseconds(1)).expect("probes are pipelined");
    let now = convert_milliseconds(2);
    scheduler.complete_probe(now, first_probe, true);
    assert!((first_sequence..second_sequence).contains(&scheduler.get_proven_sequence()));
    scheduler.complete_probe(now, second_probe, true);
    assert!(scheduler.get_proven_sequence() >= second_sequence);
    assert_eq!(scheduler.get_next_deadline(), None);
}

#[test]
fn unanswered_probes_are_repeated_slowly_until_no_write_waits() {
    for is_failure_reported in [false, true] {
        let mut scheduler = ProbeScheduler::new(ProbeConfig::default(), 8);
        let sequence = start_write(&mut scheduler);
        let mut probe_count = 0;
        for now in (0..10_000).map(convert_milliseconds) {
            // A steady stream of writes must not keep the probe rate up.
            start_write(&mut scheduler);
            assert!(scheduler.get_proven_sequence() < sequence);
            if let Some(id) = scheduler.poll_probe(now) {
                probe_count += 1;
                if is_failure_reported {
                    scheduler.complete_probe(now, id, false);
                }
            }
        }
        assert!((40..400).contains(&probe_count), "{probe_count}");
        scheduler.cancel_requests();
        assert_eq!(scheduler.get_next_deadline(), None);
    }
}

struct RunResult {
    probe_count: u32,
    max_wait: Duration,
}

/// Runs 10,000 writes/s for 2 s, and checks each release against R9.
fn run_writes(config: ProbeConfig, node_count: usize, round_trip: Duration, loss_share: f64) -> RunResult {
    let mut scheduler = ProbeScheduler::new(config.clone(), node_count);
    let mut random = SmallRng::seed_from_u64(1);
    let (mut writes, mut probes) = (Vec::new(), Vec::new());
    let mut last_answer = None;
    let mut result = RunResult { probe_count: 0, max_wait: Duration::ZERO };
    for step in 0..30_000 {
        let now = MonotonicTime(step * 100_000);
        for (id, sent_step, _) in probes.extract_if(.., |(_, _, reply_time)| *reply_time <= now) {
            scheduler.complete_probe(now, id, true);
            last_answer = last_answer.max(Some((sent_step, now)));
        }
        if step < 20_000 {
            writes.push((start_write(&mut scheduler), step, now));
        }
        let proven_sequence = scheduler.get_proven_sequence();
        for (_, arrival_step, arrival_time) in writes.extract_if(.., |(sequence, _, _)| *sequence <= proven_sequence) {
            let (sent_step, _) = last_answer.expect("a write was released without any reply");
            assert!(sent_step >= arrival_step);
            if arrival_step >= 2000 {
                result.max_wait = result.max_wait.max(now.duration_since(arrival_time));
            }
        }
        if let Some(id) = scheduler.poll_probe(now) {
            result.probe_count += 1;
            if !random.random_bool(loss_share) {
                probes.push((id, step, now + round_trip.mul_f64(random.random_range(0.9..1.0))));
            }
        }
    }
    assert!(writes.is_empty(), "{} writes were never released", writes.len());
    result
}

#[test]
fn probes_stay_within_the_budget() {
    let result = run_writes(ProbeConfig::default(), 600, Duration::from_millis(1), 0.0);
    assert!(result.probe_count <= 2 * 100_000 / 600 + 2, "{}", result.probe_count);
    assert!(result.max_wait <= Duration::from_millis(7), "{:?}", result.max_wait);
}

#[test]
fn distant_store_costs_little_more_than_one_round_trip() {
    let result = run_writes(ProbeConfig::default(), 8, Duration::from_millis(50), 0.0);
    assert!(result.max_wait <= Duration::from_millis(54), "{:?}", result.max_wait);
    assert!(result.probe_count < 800, "{}", result.probe_count);
}

#[test]
fn every_write_is_released_although_most_probes_are_lost() {
    assert!(run_writes(ProbeConfig::default(), 8, Duration::from_millis(5), 0.7).probe_count > 0);
}

#[test]
fn spacing_of_a_reply_replaces_the_budget() {
    for (spacing_ms, expected_ms) in [(None, 6), (Some(0), 0), (Some(20), 20)] {
        let (mut scheduler, now) = (ProbeScheduler::new(ProbeConfig::default(), 600), convert_milliseconds(0));
        start_write(&mut scheduler);
        let id = scheduler.poll_probe(now).unwrap();
        scheduler.set_requested_spacing(id.route, spacing_ms.map(Duration::from_millis));
        scheduler.complete_probe(now, id, true);
        start_write(&mut scheduler);
        assert_eq!(scheduler.get_next_deadline(), Some(convert_milliseconds(expected_ms)));
    }
}

#[test]
fn fallback_from_silent_relays_stays_within_the_budget_of_the_store() {
    let config = ProbeConfig { probe_budget: 5000, has_relays: true };
    let (mut scheduler, mut store_probe_times_ms) = (ProbeScheduler::new(config, 600), Vec::new());
    for time_ms in 0..400 {
        let now = convert_milliseconds(time_ms);
        start_write(&mut scheduler);
        while let Some(id) = scheduler.poll_probe(now) {
            if id.route == ProbeRoute::Store {
                store_probe_times_ms.push(time_ms);
                scheduler.complete_probe(now, id, true);
            }
        }
    }
    assert_eq!(store_probe_times_ms, [30, 150, 270, 390]);
}

#[test]
fn queue_answers_only_the_probes_that_arrived_before_its_own() {
    let mut queue = ProbeQueue::new(ProbeConfig::default(), 1, 1000);
    queue.add_probe(convert_milliseconds(0), "first");
    let first_id = queue.poll_upstream_probe(convert_milliseconds(0)).unwrap();
    queue.add_probe(convert_milliseconds(0), "second");
    queue.poll_upstream_probe(convert_milliseconds(1)).expect("upstream probes overlap");
    assert_eq!(queue.handle_reply(convert_milliseconds(2), first_id, None), ["first"]);
    assert!(queue.remove_expired_probes(convert_milliseconds(999)).is_empty());
    assert_eq!(queue.remove_expired_probes(convert_milliseconds(1000)), ["second"]);
    assert_eq!(queue.get_next_deadline(), None);
}

#[test]
fn queue_asks_for_a_spacing_only_above_its_capacity() {
    let mut queue = ProbeQueue::new(ProbeConfig::default(), 1, 50_000);
    let mut now = convert_milliseconds(0);
    for (node_count, expected_ms) in [(40, 0.0), (600, 12.0), (2000, 40.0), (40, 0.0)] {
        let end_time = now + Duration::from_secs(1);
        while now < end_time {
            // Each node has a write per millisecond, and obeys the spacing.
            now = now + queue.get_requested_spacing().max(Duration::from_millis(1)) / node_count;
            queue.add_probe(now, ());
        }
        let spacing_ms = queue.get_requested_spacing().as_secs_f64() * 1e3;
        assert!((spacing_ms - expected_ms).abs() <= expected_ms / 20.0, "{node_count} nodes: {spacing_ms} ms");
    }
}
