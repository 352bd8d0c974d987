//! The reads of node records on virtual time: their batches, their pacing, and what a relay may confirm.

use std::{collections::BTreeMap, collections::VecDeque, time::Duration};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use twinlog_consensus::{
    BootId, CounterCallId, MonotonicTime, NodeId, NodeRecord, ProcessId, RecordContext, RecordKey, RecordOutput,
    RecordReading, RecordRequest, RecordRound, RecordStamp, RecordState, RegisterVersion, ReplicaId, RollbackGuard,
    StorageId, StoreId, VersionedRecord,
};
use twinlog_witness_scheduler::{BatchQueue, RecordSchedule, RelayCheck};

const MILLISECOND: Duration = Duration::from_millis(1);
const KEY: RecordKey =
    RecordKey { store_id: StoreId(1), replica_id: ReplicaId { node_id: NodeId(0), storage_id: StorageId(1) } };

fn convert_milliseconds(milliseconds: u64) -> MonotonicTime {
    MonotonicTime(milliseconds * 1_000_000)
}

fn create_reading(record: Option<NodeRecord>) -> RecordReading {
    let stored = record.map(|record| VersionedRecord { record, version: RegisterVersion("record".into()) });
    RecordReading {
        stored,
        identity_version: Some(RegisterVersion("identity".into())),
        service_time: Duration::ZERO,
        is_relayed: false,
    }
}

/// Offers a request every 10 µs for a second, and returns the number of batches and the longest wait for one.
fn run_batches(min_spacing: Duration, round_trip: Duration) -> (usize, Duration) {
    let (mut queue, mut start_times) = (BatchQueue::new(min_spacing), VecDeque::new());
    let (mut batch_count, mut max_wait) = (0, Duration::ZERO);
    for now in (0..100_000).map(|step| MonotonicTime(step * 10_000)) {
        while let Some(start_time) = start_times.pop_front_if(|time| *time + round_trip <= now) {
            queue.complete_batch(now, start_time);
        }
        queue.add_request(now);
        if let Some(arrival_times) = queue.poll_batch(now) {
            start_times.push_back(now);
            (batch_count, max_wait) = (batch_count + 1, max_wait.max(now.duration_since(arrival_times[0])));
        }
    }
    (batch_count, max_wait)
}

#[test]
fn rate_of_batches_follows_the_round_trip_and_the_budget() {
    let (batch_count, max_wait) = run_batches(Duration::ZERO, MILLISECOND * 4);
    assert!((900..1100).contains(&batch_count) && max_wait <= MILLISECOND, "{batch_count} batches, {max_wait:?}");
    assert_eq!(run_batches(MILLISECOND * 5, MILLISECOND * 4).0, 200);
    let (silent_batch_count, _) = run_batches(Duration::ZERO, Duration::from_secs(10));
    assert!(silent_batch_count < 50, "{silent_batch_count} batches wait for a silent store");
}

#[test]
fn request_starts_at_once_unless_a_batch_is_in_flight() {
    let (mut queue, now) = (BatchQueue::new(Duration::ZERO), convert_milliseconds(1));
    queue.add_request("first");
    assert_eq!(queue.poll_batch(now), Some(vec!["first"]));
    queue.add_request("second");
    assert_eq!(queue.poll_batch(now), None);
    queue.complete_batch(now, now);
    assert_eq!(queue.poll_batch(now), Some(vec!["second"]));
    assert_eq!(queue.get_next_deadline(), None);
}

#[test]
fn relay_confirms_only_what_the_node_has_exchanged_with_the_store() {
    let create_record = |counter, nonce| NodeRecord { stamp: RecordStamp { counter, nonce }, ..NodeRecord::default() };
    let create_write = |counter| RecordRequest::Write { expected_version: None, record: create_record(counter, 1) };
    let mut check = RelayCheck::default();
    for counter in [1, 2] {
        assert_eq!(check.start_read().is_some(), counter > 1);
        check.record_store_call(KEY, &create_write(counter));
        check.record_store_reading(KEY, &create_reading(Some(create_record(counter, 1))));
    }
    let read = check.start_read().unwrap();
    check.record_store_call(KEY, &create_write(3));
    let current = create_reading(Some(create_record(2, 1)));
    for (reading, is_expected) in [
        (current.clone(), true),
        (create_reading(Some(create_record(3, 1))), true),
        (create_reading(Some(create_record(1, 1))), false),
        (create_reading(Some(create_record(3, 2))), false),
        (create_reading(None), false),
        (RecordReading { identity_version: None, ..current.clone() }, false),
        (RecordReading { identity_version: Some(RegisterVersion("other".into())), ..current }, false),
    ] {
        assert_eq!(check.accept_reading(read, &reading), is_expected, "{reading:?}");
    }
}

/// The calls of a node that has a relay, and appends an entry or gets a read every millisecond.
#[derive(Default)]
struct RelayedLoad {
    /// When the last write was sent that has reached the store.
    recorded_at_ms: u64,
    /// When the last probe was sent that has confirmed a round.
    confirmed_at_ms: u64,
    direct_read_times_ms: Vec<u64>,
}

#[derive(Clone, Copy, PartialEq)]
enum RelayFault {
    /// From this time in ms on, the node reaches only its relay.
    CutFromStore(u64),
    /// From this time in ms on, the relay refuses connections.
    DeadRelay(u64),
    /// From this time in ms on, the relay answers nothing.
    HungRelay(u64),
}

/// Runs one of 600 nodes with the budgets of etcd for 12 s. The store answers a read after 5 ms, and a write after 40.
fn run_relayed_load(has_entries: bool, fault: RelayFault) -> RelayedLoad {
    let schedule =
        RecordSchedule { record_budget: 200, solo_call_budget: 5000, relay_count: 2, ..RecordSchedule::default() };
    let config =
        schedule.create_config(ProcessId { replica_id: KEY.replica_id, boot_id: BootId(1) }, KEY.store_id, 600);
    let mut guard = RollbackGuard::new(config, RecordState::default(), true);
    let (mut load, mut stored) = (RelayedLoad::default(), None);
    let mut replies: Vec<(u64, u64, CounterCallId, RecordReading)> = Vec::new();
    for time_ms in 1..12_000 {
        let (now, mut outputs) = (convert_milliseconds(time_ms), Vec::new());
        let mut context = RecordContext { now, unix_ms: 0, nonce: 1, outputs: &mut outputs };
        for (_, sent_at_ms, call_id, reading) in replies.extract_if(.., |(reply_ms, ..)| *reply_ms == time_ms) {
            let confirmed_round = guard.get_confirmed_round();
            guard.handle_reply(&mut context, call_id, Some(reading));
            if guard.get_confirmed_round() > confirmed_round {
                load.confirmed_at_ms = sent_at_ms;
            }
        }
        if has_entries {
            guard.request_round_for_entries();
        } else {
            guard.request_round(guard.get_next_round());
        }
        guard.handle_timeout(now);
        guard.start_due_probe(&mut context);
        guard.start_due_work(&mut context);
        guard.handle_saves_durable();
        guard.start_due_work(&mut context);
        for output in outputs {
            let RecordOutput::Call { call_id, request } = output else { continue };
            let is_relayed = call_id.may_use_relay() && !matches!(fault, RelayFault::DeadRelay(ms) if time_ms >= ms);
            let record = request.find_written_record().cloned();
            match fault {
                RelayFault::CutFromStore(start_ms) if time_ms >= start_ms && !is_relayed => continue,
                RelayFault::HungRelay(start_ms) if time_ms >= start_ms && is_relayed => continue,
                _ if record.is_some() => (load.recorded_at_ms, stored) = (time_ms, record.clone()),
                _ if !is_relayed => load.direct_read_times_ms.push(time_ms),
                _ => {}
            }
            let reading = RecordReading { is_relayed, ..create_reading(stored.clone()) };
            replies.push((time_ms + if record.is_some() { 40 } else { 5 }, time_ms, call_id, reading));
        }
    }
    load
}

#[test]
fn relay_confirms_nothing_once_the_next_record_is_due() {
    for (has_entries, period_ms) in [(true, 750), (false, 3000)] {
        for start_ms in (4000..7000).step_by(130) {
            let load = run_relayed_load(has_entries, RelayFault::CutFromStore(start_ms));
            assert!(load.confirmed_at_ms >= start_ms, "the relay has confirmed nothing in the cut at {start_ms} ms");
            let age_ms = load.confirmed_at_ms - load.recorded_at_ms;
            assert!(age_ms < period_ms, "after the cut at {start_ms} ms, a record of {age_ms} ms has sufficed");
            // The first calls precede the first record.
            assert!(load.direct_read_times_ms.iter().all(|time_ms| *time_ms < 100), "a probe has left a working relay");
        }
    }
}

#[test]
fn fallback_from_failed_relays_stays_within_the_budget_of_the_store() {
    for fault in [RelayFault::DeadRelay(1000), RelayFault::HungRelay(1000)] {
        let load = run_relayed_load(true, fault);
        // The probes that start before the first reply of the store cannot know that the relay has failed.
        let times_ms = Vec::from_iter(load.direct_read_times_ms.into_iter().filter(|time_ms| *time_ms > 1005));
        assert!(times_ms.len() > 50 && load.confirmed_at_ms > 11_700, "{times_ms:?}");
        assert!(times_ms.windows(2).all(|pair| pair[1] - pair[0] >= 120), "{times_ms:?}");
    }
}

enum Event {
    Commit,
    Timer,
    ReachQueue(CounterCallId, RecordRequest),
    Reply(CounterCallId, RecordReading),
}

struct Node {
    guard: RollbackGuard,
    stored: Option<NodeRecord>,
    waits: VecDeque<(MonotonicTime, RecordRound)>,
    timer: Option<MonotonicTime>,
}

/// Runs the guards of 300 nodes with 500 commits per second each. Their calls pass one queue that serves `capacity` per
/// second, 2 to 4 ms of network, and 3 ms in service. Returns the median and the 99th percentile of a commit's wait.
fn measure_commit_waits(capacity: u32) -> [Duration; 2] {
    const NODE_COUNT: usize = 300;
    const SERVICE_TIME: Duration = Duration::from_millis(3);
    let (load_start, measurement_start) = (convert_milliseconds(3000), convert_milliseconds(3500));
    let process_id = ProcessId { replica_id: KEY.replica_id, boot_id: BootId(1) };
    let config = RecordSchedule::default().create_config(process_id, KEY.store_id, 2 * NODE_COUNT);
    let create_node = |_| Node {
        guard: RollbackGuard::new(config, RecordState::default(), true),
        stored: None,
        waits: VecDeque::new(),
        timer: None,
    };
    let (mut nodes, mut random) = (Vec::from_iter((0..NODE_COUNT).map(create_node)), SmallRng::seed_from_u64(1));
    let (mut events, mut sequences) = (BTreeMap::new(), 0u64..);
    let (mut busy_until, mut waits) = (MonotonicTime(0), Vec::new());
    for index in 0..NODE_COUNT {
        events.insert((MonotonicTime(random.random_range(0..1_000_000_000)), sequences.next()), (index, Event::Timer));
        events.insert((load_start, sequences.next()), (index, Event::Commit));
    }
    while let Some(((now, _), (index, event))) =
        events.pop_first().filter(|entry| entry.0.0 < convert_milliseconds(4500))
    {
        let mut schedule_event = |time, event| drop(events.insert((time, sequences.next()), (index, event)));
        let (node, mut outputs) = (&mut nodes[index], Vec::new());
        let mut context = RecordContext { now, unix_ms: 0, nonce: 1, outputs: &mut outputs };
        let network_delay = MILLISECOND.mul_f64(random.random_range(1.0..2.0));
        match event {
            Event::Commit => {
                let round = node.guard.get_next_round();
                node.guard.request_round(round);
                node.waits.push_back((now, round));
                schedule_event(now + MILLISECOND.mul_f64(-2.0 * (1.0 - random.random::<f64>()).ln()), Event::Commit);
            }
            Event::Timer => drop(node.timer.take_if(|time| *time <= now)),
            Event::ReachQueue(call_id, request) => {
                busy_until = busy_until.max(now) + Duration::from_secs(1) / capacity;
                node.stored = request.find_written_record().cloned().or(node.stored.take());
                let reading = RecordReading { service_time: SERVICE_TIME, ..create_reading(node.stored.clone()) };
                schedule_event(busy_until + SERVICE_TIME + network_delay, Event::Reply(call_id, reading));
                continue;
            }
            Event::Reply(call_id, reading) => node.guard.handle_reply(&mut context, call_id, Some(reading)),
        }
        node.guard.handle_timeout(now);
        node.guard.start_due_probe(&mut context);
        node.guard.start_due_work(&mut context);
        node.guard.handle_saves_durable();
        node.guard.start_due_work(&mut context);
        for output in outputs {
            if let RecordOutput::Call { call_id, request } = output {
                schedule_event(now + network_delay, Event::ReachQueue(call_id, request));
            }
        }
        while let Some((time, _)) = node.waits.pop_front_if(|wait| wait.1 <= node.guard.get_confirmed_round()) {
            waits.extend((time >= measurement_start).then(|| now.duration_since(time)));
        }
        let deadline = node.guard.get_next_deadline().unwrap_or(now + MILLISECOND * 100);
        if node.timer.is_none_or(|time| deadline < time) {
            node.timer = Some(deadline);
            schedule_event(deadline, Event::Timer);
        }
    }
    assert!(waits.len() > 140_000, "only {} commits have ended", waits.len());
    waits.sort();
    [50, 99].map(|percent| waits[waits.len() * percent / 100])
}

#[test]
fn overload_becomes_larger_batches_instead_of_a_queue() {
    // With one read per node every 300 / capacity and no queue, the median would be 6 ms plus half of that.
    for (capacity, max_median_ms, max_p99_ms) in [(1_000_000, 6.7, 10.0), (60_000, 11.5, 20.0), (30_000, 15.5, 28.0)] {
        let [median_ms, p99_ms] = measure_commit_waits(capacity).map(|wait| wait.as_secs_f64() * 1e3);
        println!("{capacity} calls/s: p50 {median_ms:.1} ms, p99 {p99_ms:.1} ms");
        assert!(median_ms < max_median_ms && p99_ms < max_p99_ms, "{capacity} calls/s: {median_ms} and {p99_ms} ms");
    }
}
