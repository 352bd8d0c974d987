//! R9 on virtual time.

use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::SmallRng};
use twinlog_consensus::MonotonicTime;
use twinlog_witness_scheduler::{ProbeConfig, ProbeScheduler, ProbeSequence};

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
fn node_of_a_large_cluster_sends_no_second_probe_into_the_storm() {
    let mut scheduler = ProbeScheduler::new(ProbeConfig::default(), 2000);
    let is_probe_sent = |time_ms: &u64| {
        start_write(&mut scheduler);
        scheduler.poll_probe(convert_milliseconds(*time_ms)).is_some()
    };
    assert_eq!(Vec::from_iter((0..500).filter(is_probe_sent)), [0, 200, 400]);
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
