//! Reads all groups at one logical time, while writes go on. docs/reference/api.md describes the steps.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use twinlog_core::ClusterVersion;
use twinlog_proto::limits::MAX_GET_KEYS;

use super::transfers::{HoldTable, PAGE_RECORD_COUNT};
use crate::{
    Client, Error, ErrorCode, GetRequest, Hold, ListCreditsReply, ListCreditsRequest, OutboxCredit, ReadReply,
    ReadRequest, Record, ScanReply, ScanRequest, ScanScope, SealReply, SealRequest, SystemRow,
};

/// The groups that have a small call at a time.
pub(super) const CONCURRENT_CALL_COUNT: usize = 512;

/// The state of all groups at one logical time.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Snapshot<R = Vec<Record>> {
    /// The snapshot has the effect of every record at or below this logical time, and of no other.
    pub logical_time: u64,
    /// By group ID.
    pub groups: Vec<GroupSnapshot<R>>,
}

/// One group's part of a [`Snapshot`].
#[derive(Clone, Debug, Default, PartialEq)]
pub struct GroupSnapshot<R = Vec<Record>> {
    /// The generation of `end_offset`.
    pub generation: u64,
    /// The `from_offset` of the subscription that continues this state.
    pub end_offset: u64,
    /// Every record below this offset is on both replicas. The others of the snapshot may be on one replica and its tail.
    pub two_copy_offset: u64,
    /// The latest record of each key, in offset order.
    pub records: R,
    /// The open holds, including rejected credits, in ID order.
    pub holds: Vec<Hold>,
    /// The credits that this group has debited, and that their group has not yet applied or rejected.
    pub credits_in_transit: Vec<OutboxCredit>,
}

/// The sums of a snapshot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TrialBalance {
    /// The number of keys whose value is a balance.
    pub account_count: u64,
    /// The sum of these balances.
    pub balance_sum: i128,
    /// The sum of the open holds, without rejected credits.
    pub held_sum: i128,
    /// The sum of the rejected credits.
    pub rejected_sum: i128,
    /// The sum of the credits in transit.
    pub in_transit_sum: i128,
}

impl TrialBalance {
    /// Adds the value of `record`, if that is a balance.
    pub fn add_record(&mut self, record: &Record) {
        if let Some(balance) = record.parse_balance() {
            self.account_count += 1;
            self.balance_sum += i128::from(balance);
        }
    }

    /// Adds the holds and the credits in transit of `group`.
    pub fn add_holds_and_credits<R>(&mut self, group: &GroupSnapshot<R>) {
        for hold in &group.holds {
            let sum = if hold.is_rejected_credit() { &mut self.rejected_sum } else { &mut self.held_sum };
            *sum += i128::from(hold.amount);
        }
        let credits = group.credits_in_transit.iter().flat_map(|outbox| &outbox.credit);
        self.in_transit_sum += credits.map(|credit| i128::from(credit.amount)).sum::<i128>();
    }

    /// Returns the total of the four sums. It is 0 if only transfers have changed the balances.
    pub fn compute_total(&self) -> i128 {
        self.balance_sum + self.held_sum + self.rejected_sum + self.in_transit_sum
    }
}

impl fmt::Display for TrialBalance {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { account_count, balance_sum, held_sum, rejected_sum, in_transit_sum } = self;
        write!(formatter, "{balance_sum} in {account_count} accounts + {held_sum} held + {rejected_sum} rejected")?;
        write!(formatter, " + {in_transit_sum} in transit = {}", self.compute_total())
    }
}

impl Snapshot {
    /// Sums the balances, the holds and the credits in transit.
    pub fn compute_trial_balance(&self) -> TrialBalance {
        let mut trial_balance = TrialBalance::default();
        for group in &self.groups {
            group.records.iter().for_each(|record| trial_balance.add_record(record));
            trial_balance.add_holds_and_credits(group);
        }
        trial_balance
    }
}

/// Selects, among the records of a scan and of the log after it, those that are part of the final state.
#[derive(Clone, Debug, Default)]
pub struct RecordFilter {
    /// The group's next offset at the start of the scan.
    scan_start_offset: Option<u64>,
    /// The lowest offset that was not trimmed at the end of the scan.
    trim_offset: u64,
    /// The last offset of each key that was written from `scan_start_offset` on.
    changed_keys: HashMap<Vec<u8>, u64, foldhash::fast::RandomState>,
}

impl RecordFilter {
    /// Notes the next page of the scan.
    pub fn observe_page(&mut self, page: &ScanReply) {
        self.scan_start_offset.get_or_insert(page.end_offset);
        self.trim_offset = page.start_offset;
        self.observe_records(&page.records);
    }

    fn observe_records(&mut self, records: &[Record]) {
        let changes = records.iter().filter(|record| Some(record.offset) >= self.scan_start_offset);
        self.changed_keys.extend(changes.map(|record| (record.key.to_vec(), record.offset)));
    }

    /// Returns whether `record` is the latest of its key, and neither deletes it nor has expired.
    pub fn is_live(&self, record: &Record) -> bool {
        let is_latest = self.changed_keys.get(&record.key[..]).is_none_or(|offset| *offset == record.offset);
        is_latest && !record.tombstone && !(record.expires && record.offset < self.trim_offset)
    }
}

impl Client {
    /// Makes a group's part of the snapshot at a logical time final. With TLS, this needs `only_past` or the role
    /// `operator`.
    pub async fn seal(&self, request: SealRequest) -> Result<SealReply, Error> {
        self.execute(request, self.timeout).await.try_into()
    }

    /// Returns the keys that start with `key_prefix`, and their holds and credits in transit, at one logical time.
    /// The snapshot has every write that was acknowledged before this call. With TLS, this needs the role `operator`.
    ///
    /// The client's timeout applies to each call of the snapshot. A group that is unavailable, or has one copy, for that
    /// long fails it. After `OFFSET_OUT_OF_RANGE` or `GENERATION_MISMATCH`, start again.
    ///
    /// ```no_run
    /// # use twinlog_client::*;
    /// # async fn run_example(client: Client) -> Result<(), Error> {
    /// let snapshot = tokio::spawn(async move { client.read_snapshot("account/").await }).await.unwrap()?;
    /// assert_eq!(snapshot.compute_trial_balance().compute_total(), 0);
    /// # Ok(()) }
    /// ```
    pub async fn read_snapshot(&self, key_prefix: impl Into<Bytes>) -> Result<Snapshot, Error> {
        let mut group_records = vec![Vec::new(); self.get_metadata().groups.len()];
        let collect_records = |group: u32, mut records: Vec<Record>| {
            group_records[group as usize].append(&mut records);
            Ok::<_, Error>(())
        };
        let Snapshot { logical_time, groups } = self.visit_snapshot(key_prefix, collect_records).await?;
        let groups = groups.into_iter().zip(group_records).map(|(group, mut records)| {
            let GroupSnapshot { generation, end_offset, two_copy_offset, records: filter, holds, credits_in_transit } =
                group;
            records.retain(|record| filter.is_live(record));
            records.shrink_to_fit();
            GroupSnapshot { generation, end_offset, two_copy_offset, records, holds, credits_in_transit }
        });
        Ok(Snapshot { logical_time, groups: groups.collect() })
    }

    /// Like [`Client::read_snapshot`], for more records than fit in memory. `visit_records` gets a group and its next
    /// keyed records, and stores them. Those that pass the group's [`RecordFilter`] in the result are the snapshot's.
    pub async fn visit_snapshot<E: From<Error>>(
        &self,
        key_prefix: impl Into<Bytes>,
        visit_records: impl FnMut(u32, Vec<Record>) -> Result<(), E>,
    ) -> Result<Snapshot<RecordFilter>, E> {
        self.visit_selection(ScanRequest { prefix: key_prefix.into(), ..ScanRequest::default() }, visit_records).await
    }

    /// Like [`Client::visit_snapshot`], but may omit the keys whose value is not a balance. Its time does not depend on
    /// the number of receipts, whatever `key_prefix` is.
    pub async fn visit_balance_snapshot<E: From<Error>>(
        &self,
        key_prefix: impl Into<Bytes>,
        visit_records: impl FnMut(u32, Vec<Record>) -> Result<(), E>,
    ) -> Result<Snapshot<RecordFilter>, E> {
        // A node of release 0.6 rejects the field.
        let only_balances = self.get_metadata().allows_format_version(ClusterVersion::V7);
        let selection = ScanRequest { prefix: key_prefix.into(), only_balances, ..ScanRequest::default() };
        self.visit_selection(selection, visit_records).await
    }

    /// Fails unless the caller may read `prefix`. The records that a reply has hidden may otherwise have that prefix.
    pub(super) async fn check_prefix_grant(&self, group: u32, prefix: &Bytes) -> Result<(), Error> {
        let result = if prefix.is_empty() {
            let request = ListCreditsRequest { group, from_sequence: u64::MAX, ..Default::default() };
            ListCreditsReply::try_from(self.execute(request, self.timeout).await).map(|list| !list.redacted)
        } else {
            // The key that equals the prefix needs the same grant as a scan, and costs less.
            self.get(GetRequest { group: Some(group), ..GetRequest::new([prefix.clone()]) }).await.map(|_| true)
        };
        match result {
            Ok(true) => Ok(()),
            Err(error) if error.code() != ErrorCode::PermissionDenied => Err(error),
            _ => {
                let prefix = prefix.escape_ascii();
                let message = format!("the grant to read the prefix \"{prefix}\" is missing or has been withdrawn");
                Err(Error::not_applied(ErrorCode::PermissionDenied, message))
            }
        }
    }

    async fn visit_selection<E: From<Error>>(
        &self,
        selection: ScanRequest,
        visit_records: impl FnMut(u32, Vec<Record>) -> Result<(), E>,
    ) -> Result<Snapshot<RecordFilter>, E> {
        let (client, key_prefix) = (self.get_page_client(), &selection.prefix);
        let page_concurrency = client.get_scan_concurrency();
        let visit_records = std::sync::Mutex::new(visit_records);
        let visit_records = &|group, records| visit_records.lock().expect("a panic ends the snapshot")(group, records);
        let group_count = client.get_metadata().groups.len() as u32;
        let readers =
            (0..group_count).map(|group| GroupReader::new(client.clone(), group, key_prefix.clone())).collect();

        let readers = run_step(readers, page_concurrency, |reader| reader.scan_keys(&selection, visit_records)).await?;
        // The outcome of a credit that is debited from now on is in its destination's log after the scan.
        let mut readers = run_step(readers, CONCURRENT_CALL_COUNT, GroupReader::list_credits).await?;
        for source_group in 0..group_count {
            let destinations: Vec<_> = readers[source_group as usize].credits.values().map(get_destination).collect();
            destinations.into_iter().for_each(|index| _ = readers[index].listed_source_groups.insert(source_group));
        }
        let readers = run_step(readers, CONCURRENT_CALL_COUNT, GroupReader::get_positions).await?;
        let logical_time = readers.iter().map(|reader| reader.logical_time).max().unwrap_or(0);
        let readers = run_step(readers, CONCURRENT_CALL_COUNT, |reader| reader.seal_group(logical_time)).await?;
        let readers = run_step(readers, page_concurrency, |reader| reader.apply_log(visit_records)).await?;
        Ok(Snapshot { logical_time, groups: finish_groups(readers) })
    }
}

/// Runs `step` for each of `readers`, and returns them in the order of their groups.
async fn run_step<E, F: Future<Output = Result<GroupReader, E>>>(
    readers: Vec<GroupReader>,
    concurrency: usize,
    step: impl Fn(GroupReader) -> F,
) -> Result<Vec<GroupReader>, E> {
    let mut readers: Vec<_> = stream::iter(readers).map(step).buffer_unordered(concurrency).try_collect().await?;
    readers.sort_unstable_by_key(|reader| reader.group);
    Ok(readers)
}

fn get_destination(outbox: &OutboxCredit) -> usize {
    outbox.credit.as_ref().map_or(0, |credit| credit.group() as usize)
}

fn finish_groups(mut readers: Vec<GroupReader>) -> Vec<GroupSnapshot<RecordFilter>> {
    let positions: Vec<_> = readers.iter_mut().map(|reader| std::mem::take(&mut reader.received_sequences)).collect();
    let finish_group = |GroupReader { group, key_prefix, snapshot, holds, credits, .. }| {
        let is_in_transit = |outbox: &OutboxCredit| {
            positions[get_destination(outbox)].get(&group).is_none_or(|(_, received)| outbox.sequence > *received)
                && outbox.credit.as_ref().is_some_and(|credit| credit.key.starts_with(&key_prefix))
        };
        let holds = holds.into_holds().filter(|hold| hold.key.starts_with(&key_prefix)).collect();
        GroupSnapshot { holds, credits_in_transit: credits.into_values().filter(is_in_transit).collect(), ..snapshot }
    };
    readers.into_iter().map(finish_group).collect()
}

/// What the steps so far have shown of one group.
struct GroupReader {
    client: Client,
    group: u32,
    key_prefix: Bytes,
    /// Without its holds and credits.
    snapshot: GroupSnapshot<RecordFilter>,
    /// The highest logical time of what has been read. From the seal on, that of the snapshot.
    logical_time: u64,
    holds: HoldTable,
    /// The credits that may be in transit, by sequence.
    credits: BTreeMap<u64, OutboxCredit>,
    /// The group's next offset when its pending credits were listed, and 0 until then.
    listed_end_offset: u64,
    /// The groups that have listed a pending credit for this one.
    listed_source_groups: BTreeSet<u32>,
    /// The offset and the sequence of the latest `received` record, by source group. A repair can lower the sequence.
    received_sequences: HashMap<u32, (u64, u64), foldhash::fast::RandomState>,
    /// No record of the snapshot is at or above this offset.
    sealed_end_offset: u64,
}

impl GroupReader {
    fn new(client: Client, group: u32, key_prefix: Bytes) -> Self {
        Self {
            client,
            group,
            key_prefix,
            snapshot: GroupSnapshot::default(),
            logical_time: 0,
            holds: HoldTable::default(),
            credits: BTreeMap::new(),
            listed_end_offset: 0,
            listed_source_groups: BTreeSet::new(),
            received_sequences: HashMap::default(),
            sealed_end_offset: 0,
        }
    }

    async fn scan_keys<E: From<Error>>(
        mut self,
        selection: &ScanRequest,
        visit_records: &impl Fn(u32, Vec<Record>) -> Result<(), E>,
    ) -> Result<Self, E> {
        let (client, group) = (self.client.clone(), self.group);
        let visit_page = |page: ScanReply| {
            self.snapshot.records.observe_page(&page);
            self.snapshot.generation = page.header.unwrap_or_default().generation;
            (self.snapshot.end_offset, self.logical_time) = (page.end_offset, page.logical_time);
            self.record_two_copy_offset(page.two_copy_offset);
            visit_records(group, self.apply_records(page.records))
        };
        client
            .scan_group(ScanRequest { group, scope: ScanScope::Snapshot.into(), ..selection.clone() }, visit_page)
            .await?;
        Ok(self)
    }

    async fn list_credits(mut self) -> Result<Self, Error> {
        let list = self.client.list_pending_credits(self.group).await?;
        if list.redacted {
            self.client.check_prefix_grant(self.group, &self.key_prefix).await?;
        }
        self.apply_records(list.records);
        self.listed_end_offset = list.end_offset;
        self.logical_time = self.logical_time.max(list.logical_time);
        Ok(self)
    }

    async fn get_positions(mut self) -> Result<Self, Error> {
        let source_groups = Vec::from_iter(std::mem::take(&mut self.listed_source_groups));
        for source_groups in source_groups.chunks(MAX_GET_KEYS) {
            let request =
                GetRequest { group: Some(self.group), source_groups: source_groups.into(), ..Default::default() };
            let results = self.client.get(request).await?.results;
            let records: Vec<_> = results.into_iter().filter_map(|result| result.record).collect();
            self.logical_time = records.iter().map(|record| record.logical_time).fold(self.logical_time, u64::max);
            self.apply_records(records);
        }
        Ok(self)
    }

    async fn seal_group(self, logical_time: u64) -> Result<Self, Error> {
        let request = SealRequest {
            group: self.group,
            logical_time,
            generation: self.snapshot.generation,
            ..SealRequest::default()
        };
        let sealed_end_offset = self.client.seal(request).await?.end_offset;
        Ok(Self { logical_time, sealed_end_offset, ..self })
    }

    async fn apply_log<E: From<Error>>(
        mut self,
        visit_records: &impl Fn(u32, Vec<Record>) -> Result<(), E>,
    ) -> Result<Self, E> {
        let (group, generation) = (self.group, self.snapshot.generation);
        while self.snapshot.end_offset < self.sealed_end_offset {
            let from_offset = self.snapshot.end_offset;
            let max_records = (self.sealed_end_offset - from_offset).min(PAGE_RECORD_COUNT.into()) as u32;
            let request = ReadRequest { group, from_offset, max_records, generation, ..ReadRequest::default() };
            let ReadReply { mut records, two_copy_offset, .. } = self.client.read(request).await?;
            if records.is_empty() {
                let message = format!("group {group} has no record at offset {from_offset}, which is below its seal");
                return Err(Error::not_applied(ErrorCode::OffsetOutOfRange, message).into());
            }
            if records.iter().any(|record| record.redacted) {
                self.client.check_prefix_grant(self.group, &self.key_prefix).await?;
            }
            let record_count = records.partition_point(|record| record.logical_time <= self.logical_time);
            self.snapshot.end_offset += record_count as u64;
            self.record_two_copy_offset(two_copy_offset);
            if record_count < records.len() {
                self.sealed_end_offset = self.snapshot.end_offset;
                records.truncate(record_count);
            }
            let records = self.apply_records(records);
            self.snapshot.records.observe_records(&records);
            visit_records(group, records)?;
        }
        Ok(self)
    }

    fn record_two_copy_offset(&mut self, two_copy_offset: u64) {
        self.snapshot.two_copy_offset = two_copy_offset.min(self.snapshot.end_offset);
    }

    /// Applies the system records among `records`, and returns those of the selected keys.
    fn apply_records(&mut self, mut records: Vec<Record>) -> Vec<Record> {
        records.retain(|record| {
            match record.get_system_row() {
                // An earlier credit that was not listed has its outcome.
                Some(SystemRow::Outbox(outbox)) if record.offset >= self.listed_end_offset => {
                    self.credits.insert(outbox.sequence, outbox.clone());
                }
                Some(SystemRow::Received(position)) => {
                    let latest = self.received_sequences.entry(position.group).or_default();
                    *latest = (record.offset, position.sequence).max(*latest);
                }
                _ => self.holds.apply_record(record),
            }
            !record.key.is_empty() && record.key.starts_with(&self.key_prefix)
        });
        records
    }
}
