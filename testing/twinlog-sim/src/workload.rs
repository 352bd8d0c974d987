//! Draws the requests of the clients.

use bytes::Bytes;
use rand::{Rng, seq::IndexedRandom};
use twinlog_consensus::Generation;
use twinlog_proto::format::ClusterVersion;
use twinlog_proto::v1::{
    AppendRequest, Condition, GetRequest, HistoryCursor, HistoryRequest, NewRecord, ReadRequest, ScanCursor,
    ScanRequest, TrimRequest, call::Request,
};

use crate::{SimulationConfig, checker::History, config::choose};

/// Draws a request for `group`. It consults `history`, so that conditions and offsets are often just right or just wrong.
pub(crate) fn draw_request(
    random: &mut impl Rng,
    group: u32,
    (Generation(generation), history): (Generation, &History),
    config: &SimulationConfig,
) -> Request {
    let (start_offset, end_offset) = (history.start_offset, history.get_end_offset());
    if config.history_share > 0.0 && random.random_bool(config.history_share) {
        return draw_timed_request(random, group, generation, history, config.format_version);
    }
    if config.scan_share > 0.0 && random.random_bool(config.scan_share) {
        return Request::Scan(ScanRequest { group, ..draw_scan(random, generation, history) });
    }
    match random.random_range(0..100) {
        0..65 => {
            Request::Append(AppendRequest { group: Some(group), generation, ..draw_append(random, history, config) })
        }
        65..85 => {
            let keys = (0..random.random_range(1..4)).map(|_| match random.random_ratio(1, 4) {
                true => draw_balance_key(random),
                false => draw_key(random, config),
            });
            Request::Get(GetRequest { group: Some(group), ..GetRequest::new(keys) })
        }
        85..99 => {
            let any_offset = random.random_range(start_offset.saturating_sub(2)..end_offset + 2);
            Request::Read(ReadRequest {
                known_two_copy_offset: None,
                from_time: 0,
                by_logical_time: false,
                group,
                from_offset: choose(random, &[any_offset, any_offset, end_offset]),
                max_records: choose(random, &[0, 1, 20]),
                max_bytes: choose(random, &[0, 1, 1000]),
                wait_ms: choose(random, &[0, 0, 100]),
                generation: choose(random, &[0, generation]),
                no_forward: true,
            })
        }
        _ if !config.has_client_trims => {
            Request::Read(ReadRequest { group, no_forward: true, ..ReadRequest::default() })
        }
        _ => {
            let before_offset = random.random_range(start_offset.saturating_sub(2)..end_offset + 2);
            Request::Trim(TrimRequest { group, before_offset, generation, no_forward: true })
        }
    }
}

/// Draws any page of a history, or a read from a time.
fn draw_timed_request(
    random: &mut impl Rng,
    group: u32,
    generation: u64,
    history: &History,
    version: ClusterVersion,
) -> Request {
    let [first, second, keyed] = [(); 3].map(|()| history.records.choose(random).cloned().unwrap_or_default());
    let [first_ms, second_ms] = [&first, &second].map(|record| record.timestamp + random.random_range(0..2));
    if random.random_ratio(1, 4) {
        let by_logical_time = version >= ClusterVersion::V7 && second.offset % 2 == 1;
        let from_time = first_ms + if by_logical_time { first.logical_time - first.timestamp } else { 0 };
        return ReadRequest {
            group,
            from_time,
            by_logical_time,
            max_records: 20,
            no_forward: true,
            ..Default::default()
        }
        .into();
    }
    let (start_offset, end_offset) = (first.offset.min(second.offset), first.offset.max(second.offset) + 1);
    Request::History(HistoryRequest {
        group: Some(group),
        key: if keyed.key.is_empty() { "absent".into() } else { keyed.key },
        from_time: choose(random, &[0, first_ms.min(second_ms)]),
        to_time: choose(random, &[0, 0, first_ms.max(second_ms) + 1]),
        cursor: random.random_ratio(1, 4).then_some(HistoryCursor { generation, start_offset, end_offset }),
        max_changes: choose(random, &[0, 1, 5]),
        no_forward: true,
    })
}

/// Draws any page of a scan. A node keeps no state between pages, so the cursor need not come from an earlier one.
fn draw_scan(random: &mut impl Rng, generation: u64, history: &History) -> ScanRequest {
    let end_offset = random.random_range(history.start_offset.saturating_sub(2)..history.get_end_offset() + 2).max(1);
    let catching_up = random.random_ratio(1, 3);
    let min_next_offset = if catching_up { history.start_offset.saturating_sub(2).min(end_offset - 1) } else { 0 };
    let next_offset = random.random_range(min_next_offset..end_offset);
    ScanRequest {
        scope: 0,
        allow_lost_keys: false,
        only_balances: false,
        group: 0,
        prefix: choose(random, &["", "", "key-1", "balance"]).into(),
        cursor: random.random_ratio(3, 4).then_some(ScanCursor { generation, next_offset, end_offset, catching_up }),
        max_records: choose(random, &[0, 1, 20]),
        max_bytes: choose(random, &[0, 1, 1000]),
        no_forward: true,
    }
}

fn draw_append(random: &mut impl Rng, history: &History, config: &SimulationConfig) -> AppendRequest {
    let first_key = if random.random_ratio(1, 5) { Bytes::new() } else { draw_key(random, config) };
    let mut request = AppendRequest::new([NewRecord::put(first_key, draw_value(random, config))]);
    for _ in 0..choose(random, &[0, 0, 1, 3]) {
        request.records.push(match random.random_range(0..4) {
            0 => NewRecord::put(draw_key(random, config), draw_value(random, config)),
            1 => NewRecord::delete(draw_key(random, config)),
            _ => NewRecord::add_to_balance(
                draw_balance_key(random),
                random.random_range(-10..10),
                choose(random, &[None, Some(0)]),
            ),
        });
    }
    if config.cold_key_count > 100 && random.random_ratio(1, 10) {
        let first_key = random.random_range(0..config.cold_key_count);
        request.records.extend((first_key..first_key + 50).map(|key| NewRecord::put(format!("key-{key}"), "")));
    }
    let end_offset = history.get_end_offset();
    for _ in 0..choose(random, &[0, 0, 0, 1, 1, 2]) {
        let (key, read_offset) = (draw_key(random, config), end_offset.saturating_sub(choose(random, &[0, 0, 0, 5])));
        request.conditions.push(match history.find_latest_record(&key, read_offset) {
            _ if random.random_ratio(1, 6) => Condition::require_next_offset(read_offset + choose(random, &[0, 0, 1])),
            Some(record) => Condition::require_version(key, record.offset),
            None => Condition::require_absent(key),
        });
    }
    request.min_copies = choose(random, &[0, 1, 1, 1, if config.has_two_copy_appends { 2 } else { 1 }]);
    request
}

/// Adds the fields of format version 2 to some appends. `key_count` counts the idempotency keys that have been drawn.
pub(crate) fn draw_version_2_fields(
    random: &mut impl Rng,
    request: &mut AppendRequest,
    key_count: &mut u64,
    share: f64,
) {
    if random.random_bool(share) {
        for record in &mut request.records {
            // An account that expired would take its money with it.
            record.expires = random.random::<bool>() && !(record.has_balance() && record.key.starts_with(b"account-"));
            if random.random_ratio(1, 4) {
                *record = std::mem::take(record).with_header("header", key_count.to_string());
            }
        }
    }
    if random.random_bool(share) {
        *key_count += 1;
        // Every request has its own contents, so a reused key is a mismatch unless it has expired.
        let old_key = random.random_range(0..*key_count);
        let key = choose(random, &[*key_count, *key_count, *key_count, *key_count - 1, old_key]);
        request.idempotency_key = format!("key-{key}").into();
    }
}

/// Most keys are hot, so that requests conflict. The others are rarely in a cache.
fn draw_key(random: &mut impl Rng, config: &SimulationConfig) -> Bytes {
    let key_count = choose(random, &[3, 3, config.cold_key_count]);
    format!("key-{}", random.random_range(0..key_count)).into()
}

fn draw_balance_key(random: &mut impl Rng) -> Bytes {
    format!("balance-{}", random.random_range(0..2)).into()
}

fn draw_value(random: &mut impl Rng, config: &SimulationConfig) -> Vec<u8> {
    let max_value_bytes = config.max_value_bytes * if random.random_ratio(1, 100) { 30 } else { 1 };
    vec![random.random_range(b'a'..=b'z'); random.random_range(0..=max_value_bytes)]
}
