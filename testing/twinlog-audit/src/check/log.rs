//! Rebuilds a generation's log from the records that calls returned, and models the effect of an append.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, HashMap};
use std::ops::RangeInclusive;

use super::{Check, GroupHistory, Report};
use crate::history::{Append, Attempt, Body, Condition, ErrorCode, Mutation, Record};

/// How far a timestamp may be outside the run, by the client's wall clock.
const MAX_CLOCK_OFFSET_MS: u64 = 60_000;

/// The longest run of known records from the offset at which the load began.
pub struct Log<'a> {
    base_offset: u64,
    records: Vec<&'a Record>,
    /// The records of each key, in order.
    key_records: HashMap<&'a str, Vec<&'a Record>>,
    /// The first offset of each append in the log, by its ID.
    pub first_offsets: BTreeMap<u64, u64>,
    /// A reply said that every record below this offset was on both replicas.
    two_copy_offset: u64,
}

/// The offsets that determine the state of every key.
#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    pub start_offset: u64,
    pub end_offset: u64,
}

/// Why an append must be refused.
#[derive(Debug, PartialEq, Eq)]
pub struct Refusal {
    pub code: ErrorCode,
    pub failed_index: u32,
}

/// Returns the append ID and the record index that the value of a put starts with.
fn parse_origin(run_id: &str, record: &Record) -> Option<(u64, u64)> {
    let mut fields = record.value.strip_prefix(run_id)?.strip_prefix('/')?.split('/');
    Some((fields.next()?.parse().ok()?, fields.next()?.parse().ok()?))
}

impl<'a> Log<'a> {
    /// Merges the records in `attempts` with those of the `previous` generation that had two copies.
    pub fn build(
        group: &GroupHistory,
        attempts: &[&'a Attempt],
        previous: Option<&Log<'a>>,
        report: &mut Report,
    ) -> Self {
        let base_offset = group.start.end_offset;
        let inherited_offset = previous.map_or(0, |log| log.two_copy_offset);
        let inherited = previous.iter().flat_map(|log| &log.records).filter(|record| record.offset < inherited_offset);
        let mut known_records: BTreeMap<u64, &Record> = inherited.map(|record| (record.offset, *record)).collect();
        let mut two_copy_offset = inherited_offset;
        for attempt in attempts {
            if let Some(Body::Append(acknowledgement)) = attempt.get_body()
                && acknowledgement.copies == 2
            {
                two_copy_offset = two_copy_offset.max(acknowledgement.first_offset + 1);
            }
            let Some(page) = attempt.get_page() else { continue };
            two_copy_offset = two_copy_offset.max(page.two_copy_offset);
            for record in &page.records {
                match known_records.entry(record.offset) {
                    Entry::Vacant(entry) => _ = entry.insert(record),
                    Entry::Occupied(entry) if *entry.get() != record => {
                        let check = if record.offset < inherited_offset { Check::Copies } else { Check::SingleOrder };
                        report.reject_attempt(check, attempt, &format!("{record:?} differs from {:?}", entry.get()));
                    }
                    Entry::Occupied(_) => {}
                }
            }
        }
        let records: Vec<_> = (base_offset..).map_while(|offset| known_records.get(&offset).copied()).collect();
        let mut key_records: HashMap<_, Vec<_>> = HashMap::new();
        for &record in &records {
            key_records.entry(record.key.as_str()).or_default().push(record);
        }
        let mut log = Self { base_offset, records, key_records, first_offsets: BTreeMap::new(), two_copy_offset };
        log.locate_appends(group, report);
        log.check_timestamps(group, report);
        log
    }

    /// Finds the appends in the log, and checks that they explain each record.
    fn locate_appends(&mut self, group: &GroupHistory, report: &mut Report) {
        let run_id = &group.setup.run_id;
        let mut is_explained = vec![false; self.records.len()];
        for record in &self.records {
            let Some((id, record_index)) = parse_origin(run_id, record) else { continue };
            let first_offset = record.offset.checked_sub(record_index).filter(|offset| *offset >= self.base_offset);
            let (Some(sent), Some(first_offset)) = (group.appends.get(&id), first_offset) else { continue };
            let earlier_offset = *self.first_offsets.entry(id).or_insert(first_offset);
            if earlier_offset != first_offset {
                let description = format!("append {id} is at offsets {earlier_offset} and {first_offset}");
                report.add_violation(Check::Deduplication, description);
            }
            let covered = is_explained.iter_mut().skip((first_offset - self.base_offset) as usize);
            covered.take(sent.append.mutations.len()).for_each(|is_explained| *is_explained = true);
        }
        // The known log can end within an append, before the put that identifies it.
        let explained_count = is_explained.iter().rposition(|is_explained| *is_explained).unwrap_or(0);
        for (index, record) in self.records.iter().enumerate() {
            let is_put = parse_origin(run_id, record).is_some();
            let is_foreign = !group.setup.is_exclusive && !is_put && !record.key.starts_with(run_id);
            if !is_explained[index] && !is_foreign && (index < explained_count || is_put) {
                report.add_violation(Check::Atomicity, format!("{record:?} belongs to no append that was sent"));
            }
        }
    }

    fn check_timestamps(&self, group: &GroupHistory, report: &mut Report) {
        for pair in self.records.windows(2).filter(|pair| pair[1].timestamp < pair[0].timestamp) {
            report.add_violation(Check::Timestamps, format!("the timestamp decreases: {pair:?}"));
        }
        let start_ms = group.setup.start_unix_ms;
        let end_ms = start_ms + group.attempts.iter().map(|attempt| attempt.end_us / 1000).max().unwrap_or(0);
        let range = start_ms.saturating_sub(MAX_CLOCK_OFFSET_MS)..=end_ms + MAX_CLOCK_OFFSET_MS;
        if let Some(record) = self.records.iter().find(|record| !range.contains(&record.timestamp)) {
            report.add_violation(Check::Timestamps, format!("expected a timestamp in {range:?}: {record:?}"));
        }
    }

    pub fn get_end_offset(&self) -> u64 {
        self.base_offset + self.records.len() as u64
    }

    pub fn get_record(&self, offset: u64) -> Option<&Record> {
        self.records.get(offset.checked_sub(self.base_offset)? as usize).copied()
    }

    /// Returns true if `offset` is between two records of one append.
    pub fn is_within_append(&self, group: &GroupHistory, offset: u64) -> bool {
        // The load's appends have at most this many records.
        const MAX_RECORD_COUNT: u64 = 8;
        let nearby_records = (offset.saturating_sub(MAX_RECORD_COUNT)..offset + MAX_RECORD_COUNT)
            .filter_map(|offset| self.get_record(offset));
        nearby_records.filter_map(|record| parse_origin(&group.setup.run_id, record)).any(|(id, _)| {
            self.first_offsets.get(&id).is_some_and(|&first_offset| {
                first_offset < offset && offset < first_offset + group.appends[&id].append.mutations.len() as u64
            })
        })
    }

    pub fn iterate_keys(&self) -> impl Iterator<Item = &str> {
        self.key_records.keys().copied().filter(|key| !key.is_empty())
    }

    /// Returns the latest record of `key` below `bounds.end_offset`, unless it is a tombstone or has expired.
    pub fn get_latest_record(&self, key: &str, bounds: Bounds) -> Option<&Record> {
        let records = self.key_records.get(key)?;
        let record = *records[..records.partition_point(|record| record.offset < bounds.end_offset)].last()?;
        let has_expired = record.attributes.expires && record.offset < bounds.start_offset;
        (!record.tombstone && !has_expired).then_some(record)
    }

    /// Returns one `Bounds` for each state that `keys` can have at `end_offset`, given the possible `start_offsets`.
    ///
    /// A trim takes no offset, so only the times of the calls show whether a key had expired.
    pub fn list_bounds<'k>(
        &self,
        keys: impl Iterator<Item = &'k String>,
        start_offsets: RangeInclusive<u64>,
        end_offset: u64,
    ) -> Vec<Bounds> {
        let lowest_bounds = Bounds { start_offset: *start_offsets.start(), end_offset };
        let latest_records = keys.filter_map(|key| self.get_latest_record(key, lowest_bounds));
        let expired_records =
            latest_records.filter(|record| record.attributes.expires && record.offset < *start_offsets.end());
        let higher_bounds = expired_records.map(|record| Bounds { start_offset: record.offset + 1, end_offset });
        std::iter::once(lowest_bounds).chain(higher_bounds).collect()
    }

    pub fn is_condition_met(&self, condition: &Condition, bounds: Bounds) -> bool {
        match condition {
            Condition::KeyVersion { key, version } => {
                self.get_latest_record(key, bounds).is_some_and(|record| record.offset == *version)
            }
            Condition::KeyAbsent { key } => self.get_latest_record(key, bounds).is_none(),
            Condition::NextOffset(offset) => *offset == bounds.end_offset,
        }
    }

    /// Returns the records that `append` produces in the state at `bounds`. They have the log's timestamp at that offset.
    pub fn evaluate_append(&self, append: &Append, bounds: Bounds) -> Result<Vec<Record>, Refusal> {
        if let Some(index) = append.conditions.iter().position(|condition| !self.is_condition_met(condition, bounds)) {
            return Err(Refusal { code: ErrorCode::ConditionFailed, failed_index: index as u32 });
        }
        let mut records = Vec::<Record>::new();
        for (index, (mutation, attributes)) in append.mutations.iter().zip(&append.attributes).enumerate() {
            let mut record = Record {
                offset: bounds.end_offset + index as u64,
                attributes: attributes.clone(),
                timestamp: self.get_record(bounds.end_offset).map_or(0, |record| record.timestamp),
                last_in_append: index + 1 == append.mutations.len(),
                ..Default::default()
            };
            match mutation {
                Mutation::Put { key, value } => (record.key, record.value) = (key.clone(), value.clone()),
                Mutation::Delete { key } => (record.key, record.tombstone) = (key.clone(), true),
                Mutation::Add { key, delta, minimum } => {
                    let own_record = records.iter().rfind(|record| record.key == *key);
                    let previous_record =
                        own_record.or_else(|| self.get_latest_record(key, bounds)).filter(|record| !record.tombstone);
                    let balance = compute_balance(previous_record, *delta, *minimum)
                        .map_err(|code| Refusal { code, failed_index: index as u32 })?;
                    (record.key, record.value) = (key.clone(), balance.to_string());
                    (record.delta, record.previous_offset) =
                        (Some(*delta), previous_record.map(|record| record.offset));
                }
            }
            records.push(record);
        }
        Ok(records)
    }
}

fn compute_balance(previous_record: Option<&Record>, delta: i64, minimum: Option<i64>) -> Result<i64, ErrorCode> {
    let old_balance: i64 =
        previous_record.map_or(Ok(0), |record| record.value.parse()).or(Err(ErrorCode::NotABalance))?;
    let balance = old_balance.checked_add(delta).ok_or(ErrorCode::BalanceOverflow)?;
    if minimum.is_some_and(|minimum| balance < minimum) {
        return Err(ErrorCode::Overdraft);
    }
    Ok(balance)
}
