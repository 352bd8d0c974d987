//! Evaluates the conditions and balance changes of an append (R16).

use smallvec::SmallVec;
use twinlog_proto::v1::{self as api, condition::Kind};

use crate::{Account, LoggedChange, Refusal, apply_account_change};

/// What a request examines of the latest record of a key.
#[derive(Clone, Copy, Debug)]
pub(crate) struct KeyState {
    pub offset: u64,
    /// `None` if the record has another kind of value.
    pub balance: Option<i64>,
    pub account: Account,
}

impl KeyState {
    pub fn new(offset: u64, value: &[u8]) -> Self {
        Self {
            offset,
            balance: str::from_utf8(value).ok().and_then(|text| text.parse().ok()),
            account: Account::default(),
        }
    }

    pub fn from_update(offset: u64, update: &BalanceUpdate) -> Self {
        Self { offset, balance: Some(update.balance), account: update.account }
    }
}

/// Each key that an append examines, once and in ascending order, with its state unless it is absent.
pub(crate) type KeyStates<'a> = SmallVec<[(&'a [u8], Option<KeyState>); 2]>;

pub(crate) type BalanceUpdates = SmallVec<[BalanceUpdate; 2]>;

fn find_key(keys: &KeyStates<'_>, key: &[u8]) -> Option<usize> {
    keys.binary_search_by_key(&key, |(key, _)| key).ok()
}

/// The effect of one `add`, or of one change of an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct BalanceUpdate {
    pub balance: i64,
    pub change: LoggedChange,
    pub account: Account,
}

/// Returns the effect of each record with `add` or `account`, or the refusal of the whole append.
#[inline]
pub(crate) fn evaluate_append(
    request: &api::AppendRequest,
    next_offset: u64,
    keys: KeyStates<'_>,
) -> Result<BalanceUpdates, Refusal> {
    for (index, condition) in (0..).zip(&request.conditions) {
        check_condition(index, condition, next_offset, &keys)?;
    }
    if !request.records.iter().any(api::NewRecord::has_balance) {
        return Ok(BalanceUpdates::new());
    }
    compute_balances(request, next_offset, keys)
}

fn check_condition(
    index: u32,
    condition: &api::Condition,
    next_offset: u64,
    keys: &KeyStates<'_>,
) -> Result<(), Refusal> {
    let version = condition.get_key().and_then(|key| keys[find_key(keys, key)?].1).map(|state| state.offset);
    match (&condition.kind, version) {
        (Some(Kind::KeyVersion(expected)), Some(version)) if version != expected.version => {
            Err(Refusal::VersionDiffers { index, version, expected: expected.version })
        }
        (Some(Kind::KeyVersion(expected)), None) => Err(Refusal::KeyAbsent { index, expected: expected.version }),
        (Some(Kind::KeyAbsent(_)), Some(version)) => Err(Refusal::KeyPresent { index, version }),
        (&Some(Kind::NextOffset(expected)), _) if expected != next_offset => {
            Err(Refusal::NextOffsetDiffers { index, next_offset, expected })
        }
        _ => Ok(()),
    }
}

/// Applies the records in order, so that a balance change sees the earlier records of its own append.
///
/// With a `balance_limit`, an overdraft is the last cause of a refusal. Any other would show that it has not occurred.
fn compute_balances(
    request: &api::AppendRequest,
    first_offset: u64,
    mut keys: KeyStates<'_>,
) -> Result<BalanceUpdates, Refusal> {
    let (mut updates, mut overdraft) = (BalanceUpdates::new(), None);
    for (index, record) in (0..).zip(&request.records) {
        // The key of each balance change is examined, so other keys do not matter.
        let Some(position) = find_key(&keys, &record.key) else { continue };
        let (offset, state) = (first_offset + u64::from(index), &mut keys[position].1);
        if let Some(change) = record.add {
            let update = match apply_change(index, change, *state, request.balance_limit) {
                Err(refusal @ Refusal::Overdraft { .. }) if request.balance_limit != 0 => {
                    overdraft.get_or_insert(refusal);
                    apply_change(index, api::BalanceChange { minimum: None, ..change }, *state, request.balance_limit)?
                }
                result => result?,
            };
            // The key is in no ledger, so any rules are left from one that was removed.
            let update = BalanceUpdate { account: Account::default(), ..update };
            *state = Some(KeyState::from_update(offset, &update));
            updates.push(update);
        } else if let Some(change) = &record.account {
            let update = apply_account_change(index, change, *state)?;
            *state = Some(KeyState::from_update(offset, &update));
            updates.push(update);
        } else {
            *state = (!record.tombstone).then(|| KeyState::new(offset, &record.value));
        }
    }
    overdraft.map_or(Ok(updates), Err)
}

/// `balance_limit` is that of [`api::AppendRequest`].
pub(crate) fn apply_change(
    index: u32,
    api::BalanceChange { delta, minimum }: api::BalanceChange,
    previous: Option<KeyState>,
    balance_limit: u64,
) -> Result<BalanceUpdate, Refusal> {
    let balance = previous.map_or(Some(0), |state| state.balance).ok_or(Refusal::NotABalance { index })?;
    let exceeds_limit =
        |sum: i64| balance_limit != 0 && sum.signum() == delta.signum() && sum.unsigned_abs() > balance_limit;
    let new_balance = balance.checked_add(delta).filter(|sum| !exceeds_limit(*sum));
    let new_balance = new_balance.ok_or(Refusal::BalanceOverflow { index, balance, delta })?;
    if let Some(minimum) = minimum.filter(|minimum| new_balance < *minimum) {
        return Err(Refusal::Overdraft { index, balance, delta, minimum });
    }
    let previous_offset = previous.map(|state| state.offset);
    let account = previous.map(|state| state.account).unwrap_or_default();
    Ok(BalanceUpdate { balance: new_balance, change: LoggedChange { delta, previous_offset }, account })
}

#[cfg(test)]
mod tests {
    use api::{AppendRequest, Condition, ErrorCode, NewRecord};

    use super::*;

    fn evaluate_request(conditions: Vec<Condition>, records: Vec<NewRecord>) -> Result<BalanceUpdates, Refusal> {
        let keys = KeyStates::from_slice(&[
            (b"alice", Some(KeyState::new(3, b"100"))),
            (b"bob", None),
            (b"note", Some(KeyState::new(4, b"text"))),
        ]);
        evaluate_append(&AppendRequest { conditions, ..AppendRequest::new(records) }, 5, keys)
    }

    fn evaluate_records(conditions: Vec<Condition>, records: Vec<NewRecord>) -> Result<Vec<i64>, (ErrorCode, u32)> {
        let updates = evaluate_request(conditions, records).map_err(Refusal::to_error);
        let updates = updates.map_err(|error| (error.code(), error.failed_index))?;
        Ok(updates.iter().map(|update| update.balance).collect())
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
        assert_eq!(evaluate_records(vec![], records.clone()), Ok(vec![0, 7, 8, 42, -1]));
        let updates = evaluate_request(vec![], records).unwrap();
        let previous_offsets: Vec<_> = updates.iter().map(|update| update.change.previous_offset).collect();
        assert_eq!(previous_offsets, [Some(3), None, Some(6), Some(8), None]);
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
