//! Attempts that arrive after the original window of their idempotency key.

use twinlog_storage::StorageConfig;

use crate::*;

const WINDOW: Duration = Duration::from_secs(40);

fn start_pair() -> ShardPair {
    let config = StorageConfig { checkpoint_bytes: 8 << 10, ..StorageConfig::default() };
    let mut pair = ShardPair::new(1, Duration::ZERO, &config, |metadata| {
        metadata.retention.get_or_insert_default().idempotency_window_ms = WINDOW.as_millis() as u64;
    });
    pair.run_for(Duration::from_secs(2));
    pair
}

/// Moves the log into segments, and trims all of it.
fn trim_log(pair: &mut ShardPair) {
    let call_id = pair.start_call(LEADER, api::AppendRequest::new([api::NewRecord::put("filler", vec![0; 20 << 10])]));
    let before_offset = pair.get_append_reply(call_id).first_offset + 1;
    pair.start_call(LEADER, api::TrimRequest { before_offset, ..Default::default() });
}

#[test]
fn answer_near_the_end_of_the_window_also_holds_for_a_delayed_attempt() {
    let mut pair = start_pair();
    for (key, delta) in [("declined", -5), ("applied", 100), ("mismatched", 1), ("unused", 1)] {
        pair.start_call(LEADER, create_payment(key, delta));
    }
    trim_log(&mut pair);
    for delay in [WINDOW - Duration::from_secs(1), WINDOW / 3] {
        pair.run_for(delay);
        let [declined_id, applied_id, mismatched_id] = [("declined", -5), ("applied", 100), ("mismatched", 2)]
            .map(|(key, delta)| pair.start_call(LEADER, create_payment(key, delta)));
        assert_eq!(pair.get_error(declined_id).code(), api::ErrorCode::Overdraft);
        let reply = pair.get_append_reply(applied_id);
        assert_eq!((reply.first_offset, reply.balances[0], reply.deduplicated), (0, 100, true));
        assert_eq!(pair.get_error(mismatched_id).code(), api::ErrorCode::IdempotencyMismatch);
    }
    for (key, delay) in [("unused", Duration::ZERO), ("mismatched", WINDOW * 3 / 2)] {
        trim_log(&mut pair);
        pair.run_for(delay);
        let call_id = pair.start_call(LEADER, create_payment(key, 1));
        assert!(!pair.get_append_reply(call_id).deduplicated, "the key {key} has not expired");
    }
}

#[test]
fn repeats_log_one_renewal_only_for_an_old_key() {
    for (age, expected_count) in [(WINDOW / 4, 0), (WINDOW * 3 / 4, 1)] {
        let mut pair = start_pair();
        pair.start_call(LEADER, create_payment("a", 5));
        pair.run_for(age);
        let get_last_index =
            |pair: &ShardPair| pair.nodes[LEADER].shard.get_replica(GROUP).unwrap().get_log().get_last_index().0;
        let previous_index = get_last_index(&pair);
        for _ in 0..3 {
            let call_id = pair.start_call(LEADER, create_payment("a", 5));
            assert!(pair.get_append_reply(call_id).deduplicated);
        }
        assert_eq!(get_last_index(&pair) - previous_index, expected_count, "age {age:?}");
    }
}
