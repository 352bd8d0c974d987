//! The key prefixes that a group's log has declared as ledgers (X24).

use bytes::Bytes;
use smallvec::SmallVec;
use twinlog_core::{DecodeError, Decoder, put_prefixed_bytes, put_varint};
use twinlog_proto::limits::MAX_LEDGERS;
use twinlog_proto::v1::{self as api, ErrorCode, ledgers_request::Change};

/// The declared prefixes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Ledgers {
    /// The number of changes. A late attempt of a change names an earlier one, and so cannot undo a later change.
    version: u64,
    /// In ascending order. None starts with another.
    prefixes: Vec<SmallVec<[u8; 16]>>,
}

impl Ledgers {
    pub fn get_version(&self) -> u64 {
        self.version
    }

    pub fn iterate_prefixes(&self) -> impl Iterator<Item = &[u8]> {
        self.prefixes.iter().map(|prefix| &prefix[..])
    }

    /// Returns the prefix of the ledger that has `key`.
    #[inline]
    pub fn find_prefix(&self, key: &[u8]) -> Option<&[u8]> {
        let prefix = self.prefixes[..self.prefixes.partition_point(|prefix| prefix[..] <= *key)].last()?;
        key.starts_with(prefix).then_some(prefix)
    }

    #[inline]
    pub fn contains_key(&self, key: &[u8]) -> bool {
        self.find_prefix(key).is_some()
    }

    #[inline]
    pub(crate) fn prefetch_prefixes(&self) {
        self.prefixes.first().inspect(|prefix| twinlog_core::prefetch_value(*prefix));
    }

    /// Returns the ledgers after `change`, or `None` if these already have its effect.
    pub fn evaluate_change(&self, change: &Change, expected_version: u64) -> Result<Option<Self>, api::Error> {
        let (Change::Add(prefix) | Change::Remove(prefix)) = change;
        let mut prefixes = self.prefixes.clone();
        match (change, prefixes.binary_search_by(|other| other[..].cmp(prefix))) {
            (Change::Add(_), Ok(_)) | (Change::Remove(_), Err(_)) => return Ok(None),
            (Change::Add(_), Err(position)) => {
                self.check_new_prefix(prefix)?;
                prefixes.insert(position, SmallVec::from_slice(prefix));
            }
            (Change::Remove(_), Ok(position)) => drop(prefixes.remove(position)),
        }
        if expected_version != self.version {
            let message = format!("the ledgers have version {}, expected {expected_version}", self.version);
            return Err(api::Error::not_applied(ErrorCode::ConditionFailed, message));
        }
        Ok(Some(Self { version: self.version + 1, prefixes }))
    }

    fn check_new_prefix(&self, prefix: &[u8]) -> Result<(), api::Error> {
        let message = match self.iterate_prefixes().find(|other| other.starts_with(prefix) || prefix.starts_with(other))
        {
            Some(other) => {
                format!("the prefix \"{}\" overlaps the ledger \"{}\"", prefix.escape_ascii(), other.escape_ascii())
            }
            None if self.prefixes.len() >= MAX_LEDGERS => format!("the group has the limit of {MAX_LEDGERS} ledgers"),
            None => return Ok(()),
        };
        Err(api::Error::invalid_argument(message))
    }

    pub fn to_reply(&self, header: api::ReplyHeader) -> api::LedgersReply {
        let prefixes = self.iterate_prefixes().map(Bytes::copy_from_slice).collect();
        api::LedgersReply { header: Some(header), prefixes, version: self.version }
    }

    pub(crate) fn encode(&self, output: &mut Vec<u8>) {
        put_varint(output, self.version);
        put_varint(output, self.prefixes.len() as u64);
        self.iterate_prefixes().for_each(|prefix| put_prefixed_bytes(output, prefix));
    }

    pub(crate) fn decode(decoder: &mut Decoder<'_>) -> Result<Self, DecodeError> {
        let version = decoder.read_varint()?;
        let prefixes = (0..decoder.read_varint()?).map(|_| decoder.read_prefixed_bytes().map(SmallVec::from_slice));
        Ok(Self { version, prefixes: prefixes.collect::<Result<_, _>>()? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add_prefix(ledgers: &Ledgers, prefix: &'static str) -> Result<Option<Ledgers>, api::Error> {
        ledgers.evaluate_change(&Change::Add(prefix.into()), ledgers.version)
    }

    fn create_ledgers(prefixes: &[&'static str]) -> Ledgers {
        prefixes.iter().fold(Ledgers::default(), |ledgers, prefix| add_prefix(&ledgers, prefix).unwrap().unwrap())
    }

    #[test]
    fn key_belongs_to_the_ledger_whose_prefix_it_starts_with() {
        let ledgers = create_ledgers(&["usd/", "eur/", "jpy/"]);
        let keys = ["eur/", "eur/alice", "usd/\u{ff}", "eur", "eur0", "a", "z", ""];
        let expected = [Some("eur/"), Some("eur/"), Some("usd/"), None, None, None, None, None];
        assert_eq!(keys.map(|key| ledgers.find_prefix(key.as_bytes())), expected.map(|key| key.map(str::as_bytes)));
    }

    #[test]
    fn overlapping_prefix_is_refused_and_a_repeat_changes_nothing() {
        let ledgers = create_ledgers(&["eur/"]);
        for prefix in ["eur", "eur/fees/"] {
            let expected = format!("the prefix \"{prefix}\" overlaps the ledger \"eur/\"");
            assert_eq!(add_prefix(&ledgers, prefix).unwrap_err().message, expected);
        }
        assert_eq!(ledgers.evaluate_change(&Change::Add("eur/".into()), 0), Ok(None));
    }

    #[test]
    fn late_removal_does_not_undo_a_later_declaration() {
        let (removal, ledgers) = (Change::Remove("eur/".into()), create_ledgers(&["eur/"]));
        let ledgers = add_prefix(&ledgers.evaluate_change(&removal, 1).unwrap().unwrap(), "eur/").unwrap().unwrap();
        assert_eq!(ledgers.evaluate_change(&removal, 1).unwrap_err().code(), ErrorCode::ConditionFailed);
    }
}
