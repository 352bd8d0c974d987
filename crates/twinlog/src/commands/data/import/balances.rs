//! Follows the balances of an input. Exported ones become the changes that produced them, which `history` shows.

use anyhow::bail;
use bytes::Bytes;
use foldhash::HashMap;
use twinlog_proto::v1::BalanceChange;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::fields::RecordLine;

/// The keys of its maps are hashes of a group and a key.
#[derive(Default)]
pub struct BalanceTracker {
    exported_balances: HashMap<u64, i64>,
    opening_line_numbers: HashMap<[u64; 2], u64>,
}

impl BalanceTracker {
    /// Fails if an earlier line has an opening balance for the key of `line` too.
    pub fn check_opening_balance(&mut self, key_hash: u64, line: &RecordLine) -> anyhow::Result<()> {
        let (line_number, second_hash) = (line.end.line_count, xxh3_64_with_seed(&line.record.key, u64::MAX));
        match self.opening_line_numbers.insert([key_hash, second_hash], line_number) {
            Some(earlier_number) => {
                bail!("line {line_number} is invalid: its key has a balance in line {earlier_number} too")
            }
            None => Ok(()),
        }
    }

    /// Replaces the value of `line` by its `delta` if that gives the same value. Returns true if it does so only for
    /// an absent key, which needs `may_require_absence`.
    pub fn restore_change(
        &mut self,
        key_hash: u64,
        line: &mut RecordLine,
        may_require_absence: impl FnOnce() -> bool,
    ) -> bool {
        let record = &mut line.record;
        let balance = line.offset.and_then(|_| parse_canonical_integer(&record.value));
        let previous_balance = match balance {
            // A trim can remove an expiring key before its next change.
            Some(balance) if !record.expires => self.exported_balances.insert(key_hash, balance),
            None if record.tombstone => self.exported_balances.insert(key_hash, 0),
            _ => self.exported_balances.remove(&key_hash),
        };
        let Some((balance, delta)) = balance.zip(line.delta) else { return false };
        let start_balance = previous_balance.or_else(|| may_require_absence().then_some(0));
        if start_balance.and_then(|start_balance| start_balance.checked_add(delta)) != Some(balance) {
            return false;
        }
        record.value = Bytes::new();
        record.add = Some(BalanceChange { delta, minimum: None });
        previous_balance.is_none()
    }
}

fn parse_canonical_integer(value: &[u8]) -> Option<i64> {
    let integer: i64 = str::from_utf8(value).ok()?.parse().ok()?;
    (integer.to_string().as_bytes() == value).then_some(integer)
}
