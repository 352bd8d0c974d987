//! Writes that must all succeed, and the comparison of a cluster with their acknowledgements.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use tokio::task::JoinSet;
use twinlog_client::{Client, ClientConfig};
use twinlog_harness::wait::wait_until;
use twinlog_net::{Network, ServerIdentity};
use twinlog_proto::v1::admin_client::AdminClient;
use twinlog_proto::v1::{AppendRequest, GetRequest, NewRecord, ReadReply, ReadRequest, Record, TrimRequest};

use crate::support::CONDITION_TIMEOUT;

const WRITE_INTERVAL: Duration = Duration::from_millis(5);
const KEY_COUNT: u64 = 40;
const VALUE_BYTES: usize = 600;
/// A group with an even number is trimmed to this many records once it has twice as many. The others keep all.
const RETAINED_RECORD_COUNT: u64 = 100;

#[derive(Clone, Debug, PartialEq, Eq)]
struct ExpectedRecord {
    key: Bytes,
    value: Bytes,
    tombstone: bool,
}

impl From<Record> for ExpectedRecord {
    fn from(Record { key, value, tombstone, .. }: Record) -> Self {
        Self { key, value, tombstone }
    }
}

/// What the cluster has acknowledged in one group.
#[derive(Clone, Default)]
struct ExpectedLog {
    /// Indexed by offset.
    records: Vec<ExpectedRecord>,
    start_offset: u64,
    balance: i64,
    /// The appends that have an idempotency key, and their first offsets.
    idempotent_appends: Vec<(AppendRequest, u64)>,
}

/// The only writer of the groups from 1 on. Group 0 is left to the test.
pub struct Ledger {
    pub client: Client,
    logs: BTreeMap<u32, Mutex<ExpectedLog>>,
}

/// One task per group that appends and trims.
pub struct Load {
    is_stopping: Arc<AtomicBool>,
    tasks: JoinSet<()>,
}

impl Load {
    /// Waits for the last writes, and fails if any write has failed.
    pub async fn stop(self) {
        self.is_stopping.store(true, Relaxed);
        self.tasks.join_all().await;
    }
}

impl Ledger {
    /// Connects a client with the default settings.
    pub async fn connect(endpoints: &[String]) -> Arc<Self> {
        let client = Client::connect(endpoints, ClientConfig::default()).await.unwrap();
        let group_count = client.get_metadata().groups.len() as u32;
        Arc::new(Self { client, logs: (1..group_count).map(|group| (group, Mutex::default())).collect() })
    }

    pub fn start_load(self: &Arc<Self>) -> Load {
        let mut load = Load { is_stopping: Arc::default(), tasks: JoinSet::new() };
        for &group in self.logs.keys() {
            let (ledger, is_stopping) = (self.clone(), load.is_stopping.clone());
            load.tasks.spawn(async move {
                while !is_stopping.load(Relaxed) {
                    ledger.append_records(group).await;
                    if group.is_multiple_of(2) {
                        ledger.trim_group(group).await;
                    }
                    tokio::time::sleep(WRITE_INTERVAL).await;
                }
            });
        }
        load
    }

    /// Waits until every group has grown by so much that the trimmed ones have dropped all their present records.
    pub async fn wait_for_trims(&self) {
        let get_end_offset = |group| self.lock_log(group).records.len() as u64;
        let start_offsets: Vec<_> = self.logs.keys().map(|&group| (group, get_end_offset(group))).collect();
        let has_grown = |&(group, offset): &(u32, u64)| get_end_offset(group) > offset + 3 * RETAINED_RECORD_COUNT;
        wait_until("the load to advance", CONDITION_TIMEOUT, async || start_offsets.iter().all(has_grown))
            .await
            .unwrap();
    }

    fn lock_log(&self, group: u32) -> MutexGuard<'_, ExpectedLog> {
        self.logs[&group].lock().unwrap()
    }

    /// Appends a put or a tombstone, and an addition to a balance. Some keys are never written again.
    pub async fn append_records(&self, group: u32) {
        let offset = self.lock_log(group).records.len() as u64;
        let number = offset / 2;
        let key = format!("key-{}", if number.is_multiple_of(50) { KEY_COUNT + number } else { number % KEY_COUNT });
        let record = match number % 7 {
            6 => NewRecord::delete(key),
            _ => NewRecord::put(key, format!("{group}/{offset:VALUE_BYTES$}")),
        };
        let records = [record.clone(), NewRecord::add_to_balance("balance", 3, Some(0))];
        let mut request = AppendRequest { group: Some(group), ..AppendRequest::new(records) };
        let is_idempotent = number.is_multiple_of(20) && self.client.get_metadata().format_version >= 2;
        if is_idempotent {
            request = request.with_idempotency_key(format!("payment-{number}"));
        }
        let reply = self.client.append(request.clone()).await.expect("no write fails");
        let mut log = self.lock_log(group);
        log.idempotent_appends.extend(is_idempotent.then_some((request, offset)));
        log.balance += 3;
        assert_eq!((reply.first_offset, reply.balances), (offset, vec![log.balance]), "group {group}");
        let balance = ExpectedRecord { key: "balance".into(), value: log.balance.to_string().into(), tombstone: false };
        log.records.push(ExpectedRecord { key: record.key, value: record.value, tombstone: record.tombstone });
        log.records.push(balance);
    }

    async fn trim_group(&self, group: u32) {
        let before_offset = (self.lock_log(group).records.len() as u64).saturating_sub(RETAINED_RECORD_COUNT);
        if before_offset >= self.lock_log(group).start_offset + RETAINED_RECORD_COUNT {
            self.client.trim(TrimRequest { group, before_offset, ..Default::default() }).await.expect("no trim fails");
            self.lock_log(group).start_offset = before_offset;
        }
    }

    /// Compares every retained record on both replicas, the latest record of every key and the result of every
    /// idempotency key with the acknowledgements. The load must be stopped.
    pub async fn verify_cluster(&self) {
        let metadata = self.client.get_metadata();
        for &group in self.logs.keys() {
            let expected = self.lock_log(group).clone();
            verify_records(group, &expected, async |request| self.client.read(request).await.unwrap()).await;
            self.verify_keys(group, &expected).await;
            for (request, offset) in &expected.idempotent_appends {
                let reply = self.client.append(request.clone()).await.unwrap();
                assert_eq!((reply.first_offset, reply.deduplicated), (*offset, true), "group {group}");
            }
            for node_id in metadata.groups[group as usize].list_node_ids() {
                verify_replica(&metadata.find_node(node_id).unwrap().client_address, group, &expected).await;
            }
        }
    }

    async fn verify_keys(&self, group: u32, expected: &ExpectedLog) {
        let records = (0..).zip(&expected.records);
        let latest_records: BTreeMap<_, _> = records.map(|(offset, record)| (&record.key, (offset, record))).collect();
        for (key, (offset, record)) in latest_records {
            let request = GetRequest { group: Some(group), ..GetRequest::new([key.clone()]) };
            let actual = self.client.get(request).await.unwrap().results.remove(0).record;
            let expected_result = (!record.tombstone).then(|| (offset, record.clone()));
            assert_eq!(actual.map(|record| (record.offset, record.into())), expected_result, "group {group}");
        }
    }
}

async fn verify_replica(address: &str, group: u32, expected: &ExpectedLog) {
    let channel = Network::default().create_channel(address, ServerIdentity::Node).unwrap();
    let mut admin = AdminClient::new(channel).max_decoding_message_size(usize::MAX);
    let expected_range = (expected.start_offset, expected.records.len() as u64);
    // A follower learns of the last commit a little later.
    let is_current = async || {
        let reply =
            admin.read_replica(ReadRequest { group, from_offset: expected_range.1, ..Default::default() }).await;
        reply.is_ok_and(|reply| (reply.get_ref().start_offset, reply.get_ref().end_offset) == expected_range)
    };
    wait_until(&format!("group {group} at {address} to be current"), CONDITION_TIMEOUT, is_current).await.unwrap();
    verify_records(group, expected, async |request| admin.read_replica(request).await.unwrap().into_inner()).await;
}

async fn verify_records(group: u32, expected: &ExpectedLog, mut read_page: impl AsyncFnMut(ReadRequest) -> ReadReply) {
    let (mut from_offset, end_offset) = (expected.start_offset, expected.records.len() as u64);
    assert!(from_offset < end_offset, "group {group} has no records");
    while from_offset < end_offset {
        let page = read_page(ReadRequest { group, from_offset, ..Default::default() }).await;
        assert_eq!((page.start_offset, page.end_offset), (expected.start_offset, end_offset), "group {group}");
        for record in page.records {
            let expected_record = expected.records[from_offset as usize].clone();
            assert_eq!((record.offset, record.into()), (from_offset, expected_record), "group {group}");
            from_offset += 1;
        }
    }
}
