//! A bounded description of the keys that the scan index omits, which tells whether a scan must read the log.

use std::ops::Range;

const MAX_PREFIX_COUNT: usize = 16;
const MAX_PREFIX_BYTES: usize = 24;

/// Each omitted record has a key that starts with one of the prefixes, and lies in its offsets.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct OmittedKeys {
    /// In ascending order. None starts with another.
    pub prefixes: Vec<OmittedPrefix>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct OmittedPrefix {
    pub bytes: Vec<u8>,
    pub offsets: Range<u64>,
    /// True if one of the records is a balance, which then expires.
    pub has_balances: bool,
}

impl OmittedPrefix {
    fn add_records(&mut self, offsets: &Range<u64>, has_balances: bool) {
        self.offsets = self.offsets.start.min(offsets.start)..self.offsets.end.max(offsets.end);
        self.has_balances |= has_balances;
    }
}

fn count_common_bytes(first: &[u8], second: &[u8]) -> usize {
    first.iter().zip(second).take_while(|(first, second)| first == second).count()
}

impl OmittedKeys {
    pub fn add_record(&mut self, key: &[u8], offset: u64, is_balance: bool) {
        let (key, offsets) = (&key[..key.len().min(MAX_PREFIX_BYTES)], offset..offset + 1);
        let position = self.prefixes.partition_point(|prefix| prefix.bytes.as_slice() <= key);
        if let Some(prefix) = self.prefixes[..position].last_mut().filter(|prefix| key.starts_with(&prefix.bytes)) {
            return prefix.add_records(&offsets, is_balance);
        }
        self.prefixes.insert(position, OmittedPrefix { bytes: key.to_vec(), offsets, has_balances: is_balance });
        self.absorb_longer_prefixes(position);
        if self.prefixes.len() > MAX_PREFIX_COUNT {
            self.shorten_prefix();
        }
    }

    /// Replaces some prefixes by their common start. A long one with many continuations is where the unique part of a
    /// kind of keys begins, so different kinds stay apart.
    fn shorten_prefix(&mut self) {
        let pairs = self.prefixes.windows(2);
        let starts =
            Vec::from_iter(pairs.map(|pair| &pair[0].bytes[..count_common_bytes(&pair[0].bytes, &pair[1].bytes)]));
        let compute_score = |start: &&[u8]| start.len() + starts.iter().filter(|other| *other == start).count();
        let start = starts.iter().copied().max_by_key(compute_score).expect("there are several prefixes");
        let (position, length) = (self.prefixes.partition_point(|prefix| prefix.bytes.as_slice() < start), start.len());
        self.prefixes[position].bytes.truncate(length);
        self.absorb_longer_prefixes(position);
    }

    fn absorb_longer_prefixes(&mut self, position: usize) {
        while self.prefixes.get(position + 1).is_some_and(|next| next.bytes.starts_with(&self.prefixes[position].bytes))
        {
            let next = self.prefixes.remove(position + 1);
            self.prefixes[position].add_records(&next.offsets, next.has_balances);
        }
    }

    /// Returns the lowest offset from `from_offset` on that can have an omitted record whose key starts with `key_prefix`.
    pub fn find_next_offset(&self, from_offset: u64, key_prefix: &[u8], selects_only_balances: bool) -> Option<u64> {
        let can_match = |prefix: &&OmittedPrefix| {
            prefix.offsets.end > from_offset
                && (prefix.has_balances || !selects_only_balances)
                && (prefix.bytes.starts_with(key_prefix) || key_prefix.starts_with(&prefix.bytes))
        };
        self.prefixes.iter().filter(can_match).map(|prefix| prefix.offsets.start.max(from_offset)).min()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn unique_keys_of_several_kinds_do_not_cover_a_similar_prefix() {
        let mut keys = OmittedKeys::default();
        for offset in 0..10_000_u64 {
            let kind = ["payment/", "acquirer/", "accounting/", "p"][offset as usize % 4];
            let key = format!("{kind}{:016x}", offset.wrapping_mul(0x9e37_79b9_7f4a_7c15));
            keys.add_record(key.as_bytes(), offset, false);
        }
        assert_eq!(keys.find_next_offset(0, b"account/", false), None);
        assert_eq!(keys.find_next_offset(0, b"", true), None);
        assert_eq!(keys.find_next_offset(0, b"acquirer/", false), Some(1));
    }

    proptest! {
        #[test]
        fn no_record_is_skipped(records in prop::collection::vec(("[a-e]{1,4}(x{22}[a-b]{1,4})?", any::<bool>()), 1..80)) {
            let mut keys = OmittedKeys::default();
            for (offset, (key, is_balance)) in (0..).zip(&records) {
                keys.add_record(key.as_bytes(), offset, *is_balance);
            }
            prop_assert!(keys.prefixes.len() <= MAX_PREFIX_COUNT);
            for (offset, (key, is_balance)) in (0..).zip(&records) {
                for length in 0..=key.len() {
                    prop_assert_eq!(keys.find_next_offset(offset, &key.as_bytes()[..length], *is_balance), Some(offset));
                }
            }
        }
    }
}
