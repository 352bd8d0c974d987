//! The time with which entries are stamped, and the age of entries.

use std::time::Duration;

use crate::group::Group;
use crate::host::Host;

impl Group {
    /// Returns the Unix time in ms with which the leader stamps its next entry. It may first log an entry that has no
    /// records.
    pub(crate) fn prepare_timestamp_ms(&mut self, host: &mut Host) -> u64 {
        host.now.unix_ms
    }

    /// Returns a timestamp such that every entry of the group with a lower one is certainly older than `age`, if one is
    /// known. Whatever deletes by age must use it instead of a clock.
    pub(crate) fn get_expiry_timestamp_ms(&self, host: &Host, age: Duration) -> Option<u64> {
        host.now.unix_ms.checked_sub(u64::try_from(age.as_millis()).ok()?)
    }
}
