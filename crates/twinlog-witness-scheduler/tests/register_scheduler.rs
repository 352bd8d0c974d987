//! The register scheduler against a modelled store, on virtual time.

use std::{collections::BTreeMap, time::Duration};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use twinlog_consensus::{GroupId, MonotonicTime, RegisterReply, RegisterRequest};
use twinlog_witness_scheduler::{BatchResult, Priority, RegisterBatch, RegisterScheduler, SchedulerConfig};

const START: MonotonicTime = MonotonicTime(0);

fn answer_batch(batch: &RegisterBatch) -> BatchResult {
    BatchResult { id: batch.id, replies: vec![RegisterReply::Missing; batch.calls.len()] }
}

fn list_groups(batch: &RegisterBatch) -> Vec<u32> {
    batch.calls.iter().map(|(group_id, _)| group_id.0).collect()
}

fn drain_replies(scheduler: &mut RegisterScheduler) -> Vec<(GroupId, RegisterReply)> {
    std::iter::from_fn(|| scheduler.poll_reply()).collect()
}

#[test]
fn waiting_clients_go_first_and_background_calls_leave_room() {
    let mut scheduler =
        RegisterScheduler::new(SchedulerConfig { initial_window_calls: 32, ..SchedulerConfig::default() }, 0);
    for id in 0..10 {
        scheduler.submit(GroupId(id), RegisterRequest::Read, Priority::Background);
    }
    scheduler.submit(GroupId(10), RegisterRequest::Read, Priority::Idle);
    scheduler.submit(GroupId(11), RegisterRequest::Read, Priority::ClientsWaiting);
    scheduler.raise_priority(GroupId(9), Priority::ClientsWaiting);
    scheduler.raise_priority(GroupId(11), Priority::Background);
    assert_eq!(list_groups(&scheduler.poll_batch(START).unwrap()), [9, 11, 10, 0]);
    assert_eq!(scheduler.poll_batch(START), None);
    scheduler.raise_priority(GroupId(5), Priority::Idle);
    assert_eq!(list_groups(&scheduler.poll_batch(START).unwrap()), [5]);
}

#[test]
fn group_has_one_call_in_flight_and_one_reply_per_call() {
    let mut scheduler = RegisterScheduler::new(SchedulerConfig::default(), 0);
    for _ in 0..2 {
        scheduler.submit(GroupId(3), RegisterRequest::Read, Priority::Idle);
    }
    let first = scheduler.poll_batch(START).unwrap();
    assert_eq!((list_groups(&first), scheduler.poll_batch(START)), (vec![3], None));

    let now = START + SchedulerConfig::default().silence_timeout;
    scheduler.handle_timeouts(now);
    assert_eq!(drain_replies(&mut scheduler), [(GroupId(3), RegisterReply::Unknown)]);
    assert_eq!(scheduler.poll_batch(now), None, "a failure starts a back-off");
    let now = scheduler.get_next_deadline().unwrap();
    let second = scheduler.poll_batch(now).unwrap();

    assert_eq!(scheduler.get_busy_duration(now), now.duration_since(START));
    scheduler.complete_batch(now, answer_batch(&first));
    assert_eq!(drain_replies(&mut scheduler), [], "a late reply must not answer the next call");
    for _ in 0..2 {
        scheduler.complete_batch(now, answer_batch(&second));
    }
    assert_eq!(drain_replies(&mut scheduler), [(GroupId(3), RegisterReply::Missing)]);
    assert_eq!((scheduler.get_next_deadline(), scheduler.get_busy_duration(now)), (None, Duration::ZERO));
}

#[test]
fn write_that_a_storm_delays_is_not_given_up_in_a_large_cluster() {
    for (node_count, is_kept) in [(8, false), (2000, true)] {
        let mut scheduler = RegisterScheduler::new(SchedulerConfig::default(), 0);
        scheduler.set_node_count(node_count);
        scheduler.submit(GroupId(0), RegisterRequest::Read, Priority::ClientsWaiting);
        scheduler.poll_batch(START).unwrap();
        // The store answers each loss check at once.
        for now in (1..700).map(|time_ms| START + Duration::from_millis(time_ms)) {
            scheduler.handle_timeouts(now);
            if let Some(loss_check) = scheduler.poll_batch(now) {
                scheduler.complete_batch(now, answer_batch(&loss_check));
            }
        }
        assert_eq!(drain_replies(&mut scheduler).is_empty(), is_kept, "{node_count} nodes");
    }
}

#[test]
fn batches_that_were_sent_together_may_be_answered_in_any_order() {
    let mut scheduler = RegisterScheduler::new(SchedulerConfig { max_batch_calls: 1, ..SchedulerConfig::default() }, 0);
    let [first, second] = [0, 1].map(|id| {
        scheduler.submit(GroupId(id), RegisterRequest::Read, Priority::Idle);
        scheduler.poll_batch(START).unwrap()
    });
    scheduler.complete_batch(START + Duration::from_millis(100), answer_batch(&second));
    let now = START + Duration::from_secs(4);
    scheduler.handle_timeouts(now);
    scheduler.complete_batch(now, answer_batch(&first));
    assert_eq!(drain_replies(&mut scheduler), [1, 0].map(|id| (GroupId(id), RegisterReply::Missing)));
}

/// Sends one call at `*now`, and answers it and its loss checks together after `latency`.
fn complete_call(scheduler: &mut RegisterScheduler, now: &mut MonotonicTime, latency: Duration) {
    let end = *now + latency;
    scheduler.submit(GroupId(0), RegisterRequest::Read, Priority::Idle);
    let mut batches = Vec::new();
    while *now < end {
        scheduler.handle_timeouts(*now);
        batches.extend(std::iter::from_fn(|| scheduler.poll_batch(*now)));
        *now = scheduler.get_next_deadline().map_or(end, |deadline| deadline.min(end));
    }
    batches.iter().for_each(|batch| scheduler.complete_batch(end, answer_batch(batch)));
}

#[test]
fn outages_do_not_enter_the_round_trip() {
    let round_trip = Duration::from_millis(2);
    for outage_seconds in [1, 6, 60] {
        let (mut scheduler, mut now) = (RegisterScheduler::new(SchedulerConfig::default(), 0), START);
        complete_call(&mut scheduler, &mut now, round_trip);
        for _ in 0..3 {
            complete_call(&mut scheduler, &mut now, Duration::from_secs(outage_seconds));
            assert!(scheduler.get_round_trip() < Duration::from_millis(100), "{:?}", scheduler.get_round_trip());
            now = now + Duration::from_secs(5);
        }
    }
}

#[test]
fn round_trip_follows_a_slow_store_from_its_second_reply_until_it_recovers() {
    let (mut scheduler, mut now) = (RegisterScheduler::new(SchedulerConfig::default(), 0), START);
    let mut measure_call = |latency_ms| {
        scheduler.submit(GroupId(0), RegisterRequest::Read, Priority::Idle);
        let batch = scheduler.poll_batch(now).unwrap();
        now = now + Duration::from_millis(latency_ms);
        scheduler.complete_batch(now, answer_batch(&batch));
        scheduler.get_round_trip().as_millis()
    };
    assert_eq!([2, 8000, 8000, 8000, 2].map(&mut measure_call), [2, 2, 8000, 8000, 108]);
}

#[derive(Clone, Copy, Default)]
struct StoreModel {
    delay_ms: u64,
    jitter_ms: u64,
    loss_share: f64,
    ops_per_s: Option<u32>,
    /// Every request fails at once until this time.
    outage_ms: u64,
}

#[derive(Debug)]
struct StormResult {
    drain_time: Duration,
    operation_count: u64,
}

/// Submits one call for each of `group_count` groups at once, and repeats those with an unknown outcome.
fn run_storm(store: StoreModel, node_count: u32, group_count: u32, seed: u64) -> StormResult {
    let mut random = SmallRng::seed_from_u64(seed);
    let mut schedulers: Vec<_> =
        (0..node_count).map(|_| RegisterScheduler::new(SchedulerConfig::default(), random.random())).collect();
    for id in 0..group_count {
        schedulers[(id % node_count) as usize].submit(GroupId(id), RegisterRequest::Read, Priority::ClientsWaiting);
    }
    // The key is the time, a sequence number and the node. An event without a result is a deadline.
    let mut events: BTreeMap<_, Option<BatchResult>> =
        (0..schedulers.len()).map(|node| ((START, 0, node), None)).collect();
    let (mut store_free_at, mut operation_count, mut remaining_count) = (START, 0, group_count);
    loop {
        let ((now, _, node), result) = events.pop_first().expect("calls remain, but no scheduler has a deadline");
        let scheduler = &mut schedulers[node];
        if let Some(result) = result {
            scheduler.complete_batch(now, result);
        }
        scheduler.handle_timeouts(now);
        for (group_id, reply) in drain_replies(scheduler) {
            match reply {
                RegisterReply::Unknown => scheduler.submit(group_id, RegisterRequest::Read, Priority::ClientsWaiting),
                _ => remaining_count -= 1,
            }
        }
        if remaining_count == 0 {
            return StormResult { drain_time: now.duration_since(START), operation_count };
        }
        while let Some(batch) = scheduler.poll_batch(now) {
            operation_count += batch.calls.len() as u64;
            if now < START + Duration::from_millis(store.outage_ms) {
                events.insert((now, operation_count, node), Some(BatchResult { id: batch.id, replies: Vec::new() }));
                continue;
            }
            let service_time =
                store.ops_per_s.map_or(Duration::ZERO, |rate| Duration::from_secs(batch.calls.len() as u64) / rate);
            store_free_at = store_free_at.max(now) + service_time;
            let delay = Duration::from_millis(1 + store.delay_ms + random.random_range(0..=store.jitter_ms));
            if !random.random_bool(store.loss_share) {
                events.insert((store_free_at + delay, operation_count, node), Some(answer_batch(&batch)));
            }
        }
        if let Some(deadline) = scheduler.get_next_deadline() {
            assert!(deadline > now, "a deadline that polling does not clear would spin the event loop");
            events.insert((deadline, 0, node), None);
        }
    }
}

#[test]
fn limited_store_drains_at_its_rate() {
    for (node_count, group_count, ops_per_s) in [(8, 4000, 1000), (600, 4000, 1000), (8, 40_000, 1000)] {
        let result =
            run_storm(StoreModel { ops_per_s: Some(ops_per_s), ..StoreModel::default() }, node_count, group_count, 0);
        println!("{node_count} nodes, {group_count} groups, {ops_per_s} operations/s: {result:?}");
        assert!(result.drain_time.mul_f64(0.8) <= Duration::from_secs(group_count.into()) / ops_per_s, "{result:?}");
        assert!(result.operation_count <= 3 * u64::from(group_count), "{result:?}");
    }
}

/// The queue of 40 s exceeds `silence_timeout`, so the first batches are given up and repeated.
#[test]
fn store_with_a_queue_beyond_the_timeout_still_drains() {
    for node_count in [8, 600] {
        let result = run_storm(StoreModel { ops_per_s: Some(100), ..StoreModel::default() }, node_count, 4000, 0);
        println!("{node_count} nodes, 100 operations/s: {result:?}");
        assert!(result.operation_count <= 4 * 4000, "{result:?}");
    }
}

#[test]
fn late_replies_cause_no_repeated_call() {
    for node_count in [8, 600] {
        let result =
            run_storm(StoreModel { delay_ms: 3000, jitter_ms: 100, ..StoreModel::default() }, node_count, 4000, 0);
        println!("{node_count} nodes: {result:?}");
        assert!(result.drain_time <= Duration::from_millis(3101), "{result:?}");
        assert!(result.operation_count <= 4000 + 4 * u64::from(node_count), "{result:?}");
    }
}

#[test]
fn window_stops_growing_when_that_only_lengthens_the_queue_of_the_store() {
    let config = SchedulerConfig { max_batch_calls: 8, initial_window_calls: 32, ..SchedulerConfig::default() };
    let (mut scheduler, mut now) = (RegisterScheduler::new(config, 0), START);
    (0..2000).for_each(|id| scheduler.submit(GroupId(id), RegisterRequest::Read, Priority::ClientsWaiting));
    for _ in 0..8 {
        let batches = Vec::from_iter(std::iter::from_fn(|| scheduler.poll_batch(now)));
        assert!((4..=8).contains(&batches.len()), "{} batches are in flight", batches.len());
        // The store shares its time among all requests.
        now = now + Duration::from_millis(80) * batches.len() as u32;
        batches.iter().for_each(|batch| scheduler.complete_batch(now, answer_batch(batch)));
    }
}

#[test]
fn window_grows_for_a_distant_store() {
    let result = run_storm(StoreModel { delay_ms: 3000, ..StoreModel::default() }, 1, 14_000, 0);
    assert!(result.drain_time <= Duration::from_millis(3 * 3001), "{result:?}");
}

#[test]
fn lost_reply_costs_less_than_two_further_round_trips() {
    let store = StoreModel { delay_ms: 300, jitter_ms: 50, loss_share: 0.01, ..StoreModel::default() };
    let mut drain_times: Vec<_> = (0..200).map(|seed| run_storm(store, 8, 4000, seed).drain_time).collect();
    drain_times.sort();
    println!("median {:?}, p95 {:?}, maximum {:?}", drain_times[100], drain_times[189], drain_times[199]);
    assert!(drain_times[189] > Duration::from_millis(351), "no reply was lost");
    assert!(drain_times[189] < Duration::from_millis(1000));
    assert!(drain_times[199] < Duration::from_millis(1600));
}

#[test]
fn every_call_completes_although_half_of_the_replies_are_lost() {
    for seed in 0..20 {
        let result = run_storm(
            StoreModel { delay_ms: 20, jitter_ms: 20, loss_share: 0.5, ..StoreModel::default() },
            8,
            4000,
            seed,
        );
        assert!(result.operation_count < 4 * 4000, "{result:?}");
    }
}

#[test]
fn outage_causes_few_requests_and_a_quick_recovery() {
    let result = run_storm(StoreModel { outage_ms: 10_000, ..StoreModel::default() }, 8, 4000, 0);
    assert!(result.drain_time < Duration::from_millis(10_410), "{result:?}");
    assert!(result.operation_count < 4 * 4000, "{result:?}");
}
