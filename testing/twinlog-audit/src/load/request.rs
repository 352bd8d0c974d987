//! Builds the contents of appends.

use rand::prelude::*;

use super::{Group, Load};
use crate::api::{self, AppendRequest, BalanceChange, Header, NewRecord, condition::Kind};

impl Load {
    pub(super) fn format_value_prefix(&self, id: u64, record_index: usize) -> Vec<u8> {
        format!("{}/{id}/{record_index}/", self.run_id).into_bytes()
    }

    pub(super) fn create_random_request(&self, id: u64, group: &Group, rng: &mut StdRng) -> AppendRequest {
        let create_put = |key: String| NewRecord { key: key.into_bytes(), ..Default::default() };
        let create_delete = |key| NewRecord { tombstone: true, ..create_put(key) };
        let create_add =
            |key, delta, minimum| NewRecord { add: Some(BalanceChange { delta, minimum }), ..create_put(key) };
        let (key, mixed_key) = (self.choose_plain_key(rng), self.format_key("mixed", 0));
        let amount = rng.random_range(1..100);
        let mut records = vec![create_put(if rng.random_bool(0.2) { String::new() } else { key.clone() })];
        match rng.random_range(0..20) {
            0..7 => {}
            7..10 => records.extend((0..rng.random_range(1..6)).map(|_| create_put(self.choose_plain_key(rng)))),
            10..12 => records.push(create_delete(self.choose_plain_key(rng))),
            12..17 => records.extend([
                create_add(self.choose_balance_key(rng), -amount, Some(-50)),
                create_add(self.choose_balance_key(rng), amount, None),
            ]),
            17 => records.push(if rng.random() { create_put(mixed_key) } else { create_delete(mixed_key) }),
            _ => records.push(create_add(mixed_key, *[amount, i64::MAX, i64::MIN].choose(rng).unwrap(), None)),
        }
        if rng.random_bool(0.1) {
            let key = self.choose_expiring_key(rng);
            let record = if rng.random_bool(0.3) { create_put(key) } else { create_add(key, amount, None) };
            records.push(NewRecord { expires: rng.random_bool(0.85), ..record });
        }
        records.shuffle(rng);
        for (record_index, record) in records.iter_mut().enumerate() {
            record.headers = create_random_headers(rng);
            if !record.tombstone && record.add.is_none() {
                record.value = self.format_value_prefix(id, record_index);
                let prefix_bytes = record.value.len();
                record.value.resize(prefix_bytes + choose_padding_bytes(rng), 0);
                rng.fill_bytes(&mut record.value[prefix_bytes..]);
            }
        }

        let hints = group.lock_hints();
        let condition_count = *[0, 0, 0, 0, 0, 1, 1, 2].choose(rng).unwrap();
        let conditions = (0..condition_count).map(|_| match (rng.random_range(0..5), hints.key_versions.get(&key)) {
            (0, _) => Kind::NextOffset(hints.end_offset),
            (1 | 2, Some(&version)) => Kind::KeyVersion(api::KeyVersion { key: key.clone().into_bytes(), version }),
            (4, _) => Kind::KeyAbsent(self.choose_expiring_key(rng).into_bytes()),
            _ => Kind::KeyAbsent(self.choose_plain_key(rng).into_bytes()),
        });
        AppendRequest {
            group: Some(group.id),
            records,
            conditions: conditions.map(|kind| api::Condition { kind: Some(kind) }).collect(),
            min_copies: *[0, 0, 1, 1, 2].choose(rng).unwrap(),
            generation: hints.generation,
            ..Default::default()
        }
    }
}

fn choose_padding_bytes(rng: &mut StdRng) -> usize {
    match rng.random_range(0..1000) {
        0 => rng.random_range(0..150_000),
        1..200 => 0,
        _ => rng.random_range(100..1200),
    }
}

/// Names repeat, and values can be empty.
fn create_random_headers(rng: &mut StdRng) -> Vec<Header> {
    let header_count = *[0, 0, 0, 1, 3].choose(rng).unwrap();
    let create_header = |_| Header {
        key: format!("header{}", rng.random_range(0..2)),
        value: (0..rng.random_range(0..20)).map(|_| rng.random()).collect(),
    };
    (0..header_count).map(create_header).collect()
}

/// Changes one field of `request` that is easy to leave out of a comparison. The values of its puts stay.
pub fn change_one_field(request: &mut AppendRequest, rng: &mut StdRng) {
    let record = request.records.choose_mut(rng).expect("an append has at least one record");
    match (rng.random_range(0..5), &mut record.add) {
        (0, Some(change)) => change.delta ^= 1,
        (1, Some(change)) => change.minimum = change.minimum.xor(Some(i64::MIN)),
        (0..3, _) if !record.key.is_empty() && !record.tombstone => record.expires = !record.expires,
        (3, _) => {
            if request.conditions.pop().is_none() {
                request.conditions.push(api::Condition { kind: Some(Kind::KeyAbsent(b"never written".to_vec())) });
            }
        }
        _ => record.headers.push(Header { key: "added".to_owned(), value: Vec::new() }),
    }
}
