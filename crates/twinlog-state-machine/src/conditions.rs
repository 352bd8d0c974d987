//! Evaluates the conditions and balance changes of an append (R16).

use std::collections::BTreeMap;

use bytes::Bytes;
use twinlog_proto::v1::{self as api, ErrorCode, condition::Kind};

use crate::LatestRecord;

/// The latest record of each key that an append examines. Absent and deleted keys are missing.
pub type LatestRecords<'a> = BTreeMap<&'a [u8], LatestRecord>;

/// Returns the keys whose latest record decides the outcome of `request`.
pub fn list_examined_keys(request: &api::AppendRequest) -> Vec<&Bytes> {
    let balance_keys = request.records.iter().filter(|record| record.add.is_some()).map(|record| &record.key);
    request.conditions.iter().filter_map(api::Condition::get_key).chain(balance_keys).collect()
}

/// Returns the resulting balance of each record with `add`, or the refusal of the whole append.
pub fn evaluate_append(
    request: &api::AppendRequest,
    next_offset: u64,
    latest_records: &LatestRecords<'_>,
) -> Result<Vec<i64>, api::Error> {
    for (condition_index, condition) in (0..).zip(&request.conditions) {
        check_condition(condition, next_offset, latest_records).map_err(|cause| {
            create_refusal(ErrorCode::ConditionFailed, condition_index, format!("condition {condition_index}: {cause}"))
        })?;
    }
    if request.records.iter().all(|record| record.add.is_none()) {
        return Ok(Vec::new());
    }
    compute_balances(&request.records, latest_records)
}

fn check_condition(
    condition: &api::Condition,
    next_offset: u64,
    latest_records: &LatestRecords<'_>,
) -> Result<(), String> {
    let version = condition.get_key().and_then(|key| latest_records.get(&key[..])).map(|record| record.offset);
    match (&condition.kind, version) {
        (Some(Kind::KeyVersion(expected)), Some(version)) if version != expected.version => {
            Err(format!("the key has version {version}, expected {}", expected.version))
        }
        (Some(Kind::KeyVersion(expected)), None) => {
            Err(format!("the key is absent, expected version {}", expected.version))
        }
        (Some(Kind::KeyAbsent(_)), Some(version)) => {
            Err(format!("the key has version {version}, expected it to be absent"))
        }
        (&Some(Kind::NextOffset(expected)), _) if expected != next_offset => {
            Err(format!("the next offset is {next_offset}, expected {expected}"))
        }
        _ => Ok(()),
    }
}

/// Applies the records in order, so that a balance change sees the earlier records of its own append.
fn compute_balances(records: &[api::NewRecord], latest_records: &LatestRecords<'_>) -> Result<Vec<i64>, api::Error> {
    let parse_balance = |value: &Bytes| api::Record { value: value.clone(), ..Default::default() }.parse_balance();
    // `None` is a value that is not a balance.
    let mut current_balances: BTreeMap<&[u8], Option<i64>> =
        latest_records.iter().map(|(key, record)| (*key, parse_balance(&record.value))).collect();
    let mut resulting_balances = Vec::new();
    for (record_index, record) in (0..).zip(records) {
        let current_balance = current_balances.entry(&record.key).or_insert(Some(0));
        let Some(change) = record.add else {
            *current_balance = if record.tombstone { Some(0) } else { parse_balance(&record.value) };
            continue;
        };
        let refuse =
            |code, cause: String| create_refusal(code, record_index, format!("record {record_index}: {cause}"));
        let delta = change.delta;
        let previous = current_balance
            .ok_or_else(|| refuse(ErrorCode::NotABalance, "the key's value is not a 64-bit decimal integer".into()))?;
        let balance = previous.checked_add(delta).ok_or_else(|| {
            refuse(ErrorCode::BalanceOverflow, format!("balance {previous} plus delta {delta} overflows 64 bits"))
        })?;
        if let Some(minimum) = change.minimum.filter(|minimum| balance < *minimum) {
            let cause = format!("balance {previous} plus delta {delta} is below the minimum {minimum}");
            return Err(refuse(ErrorCode::Overdraft, cause));
        }
        *current_balance = Some(balance);
        resulting_balances.push(balance);
    }
    Ok(resulting_balances)
}

fn create_refusal(code: ErrorCode, failed_index: u32, message: String) -> api::Error {
    api::Error { failed_index, ..api::Error::not_applied(code, message) }
}

#[cfg(test)]
mod tests {
    use api::{AppendRequest, Condition, NewRecord};

    use super::*;

    fn evaluate_records(conditions: Vec<Condition>, records: Vec<NewRecord>) -> Result<Vec<i64>, (ErrorCode, u32)> {
        let latest_records = LatestRecords::from([
            (&b"alice"[..], LatestRecord { offset: 3, value: "100".into() }),
            (&b"note"[..], LatestRecord { offset: 4, value: "text".into() }),
        ]);
        evaluate_append(&AppendRequest { conditions, ..AppendRequest::new(records) }, 5, &latest_records)
            .map_err(|error| (error.code(), error.failed_index))
    }

    #[test]
    fn first_failed_condition_refuses_the_append() {
        let met_conditions = vec![
            Condition::require_version("alice", 3),
            Condition::require_absent("bob"),
            Condition::require_next_offset(5),
        ];
        assert_eq!(evaluate_records(met_conditions.clone(), vec![]), Ok(vec![]));
        for failed_condition in [
            Condition::require_version("alice", 2),
            Condition::require_version("bob", 0),
            Condition::require_absent("alice"),
            Condition::require_next_offset(4),
        ] {
            let conditions = [met_conditions.clone(), vec![failed_condition]].concat();
            assert_eq!(evaluate_records(conditions, vec![]), Err((ErrorCode::ConditionFailed, 3)));
        }
    }

    #[test]
    fn balance_changes_see_earlier_records_of_the_append() {
        let records = vec![
            NewRecord::add_to_balance("alice", -100, Some(0)),
            NewRecord::add_to_balance("bob", 7, None),
            NewRecord::add_to_balance("bob", 1, None),
            NewRecord::put("alice", "40"),
            NewRecord::add_to_balance("alice", 2, None),
            NewRecord::delete("note"),
            NewRecord::add_to_balance("note", -1, None),
        ];
        assert_eq!(evaluate_records(vec![], records), Ok(vec![0, 7, 8, 42, -1]));
    }

    #[test]
    fn invalid_balance_change_names_its_record() {
        for (record, expected_code) in [
            (NewRecord::add_to_balance("alice", -101, Some(0)), ErrorCode::Overdraft),
            (NewRecord::add_to_balance("alice", i64::MAX, None), ErrorCode::BalanceOverflow),
            (NewRecord::add_to_balance("note", 1, None), ErrorCode::NotABalance),
        ] {
            assert_eq!(evaluate_records(vec![], vec![NewRecord::put("bob", "1"), record]), Err((expected_code, 1)));
        }
    }
}
