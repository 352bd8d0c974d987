//! Producer state in group 0 that must outlive every change of the release.

use std::fs;

use futures::stream::{self, StreamExt};
use rustix::process::Signal;
use twinlog_client::{Client, ClientConfig};
use twinlog_harness::wait::wait_until;
use twinlog_net::{Network, ServerIdentity};
use twinlog_proto::v1::log_client::LogClient;
use twinlog_proto::v1::{AppendRequest, Error, ErrorCode, NewRecord, TrimRequest};

use crate::cluster::{MixedCluster, Release};
use crate::migration::migrate_nodes;
use crate::support::CONDITION_TIMEOUT;

/// Equals the nodes' `shard.max_producers_per_group`.
const MAX_PRODUCER_COUNT: u64 = 8;

/// An expired producer, and one with an unconfirmed payment and an unconfirmed refusal.
pub struct Producers {
    name: String,
    payment_offset: u64,
}

fn create_request(producer_id: String, sequence: u64, record: NewRecord) -> AppendRequest {
    AppendRequest { group: Some(0), producer_id, sequence, generation: 1, ..AppendRequest::new([record]) }
}

impl Producers {
    /// Writes the producers' requests and trims their records. This expires all earlier producers of the group.
    pub async fn create(client: &Client, name: &str) -> Self {
        let mut producers = Self { name: name.to_owned(), payment_offset: 0 };
        client.append(producers.create_expired_request()).await.unwrap();
        for number in 0..MAX_PRODUCER_COUNT {
            client.append(create_request(format!("{name}-{number}"), 1, NewRecord::put("key", "value"))).await.unwrap();
        }
        assert!(client.append(producers.create_overdraft()).await.unwrap_err().logged);
        producers.payment_offset = client.append(producers.create_payment()).await.unwrap().first_offset;
        client.trim(TrimRequest { before_offset: producers.payment_offset + 1, ..Default::default() }).await.unwrap();
        producers
    }

    fn create_expired_request(&self) -> AppendRequest {
        create_request(format!("{}-expired", self.name), 1, NewRecord::put("key", "expired"))
    }

    /// After the payment, this would succeed if its refusal were forgotten.
    fn create_overdraft(&self) -> AppendRequest {
        create_request(self.name.clone(), 1, NewRecord::add_to_balance(self.name.clone(), -5, Some(0)))
    }

    fn create_payment(&self) -> AppendRequest {
        create_request(self.name.clone(), 2, NewRecord::add_to_balance(self.name.clone(), 100, None))
    }

    /// Repeats the requests at each node, so that nodes of either release forward them.
    pub async fn verify_results(&self, endpoints: &[String]) {
        for address in endpoints {
            let mut stub = LogClient::new(Network::default().create_channel(address, ServerIdentity::Node).unwrap());
            let reply = stub.append(self.create_payment()).await.unwrap().into_inner();
            assert_eq!(
                (reply.first_offset, reply.deduplicated, reply.balances),
                (self.payment_offset, true, vec![100])
            );
            let refusal = Error::from(stub.append(self.create_overdraft()).await.unwrap_err());
            assert_eq!((refusal.code(), refusal.logged), (ErrorCode::Overdraft, true), "{refusal}");
            let expiry = Error::from(stub.append(self.create_expired_request()).await.unwrap_err());
            assert_eq!(expiry.code(), ErrorCode::ProducerExpired, "{expiry}");
        }
    }
}

/// Starts two nodes of the first release with one group, and returns a client.
async fn start_first_release() -> (MixedCluster, Client) {
    let cluster = MixedCluster::start(2, Release::First, &["storage.small_files=false"]).await;
    cluster.require_success(Release::First, "cluster init --groups 1 --node-timeout 2m").await;
    cluster.wait_until_paired("").await;
    let config = ClientConfig { timeout: CONDITION_TIMEOUT, ..ClientConfig::default() };
    let client = Client::connect(&cluster.list_endpoints(), config).await.unwrap();
    (cluster, client)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs the binaries of the earlier releases"]
async fn other_contents_under_a_sequence_of_the_first_release_are_refused() {
    let (mut cluster, client) = start_first_release().await;
    let create_job = |sequence, record| create_request("job".to_owned(), sequence, record);
    let (payment, note) = (NewRecord::add_to_balance("alice", 100, None), NewRecord::put("note", "text"));
    client.append(create_request("other".to_owned(), 1, note.clone())).await.unwrap();
    client.append(create_job(1, payment.clone())).await.unwrap();
    client.append(create_job(2, note.clone())).await.unwrap();
    client.append(create_job(3, NewRecord::add_to_balance("alice", -500, Some(0)))).await.unwrap_err();
    // The trim causes a checkpoint, so the records are compared from disk.
    client.trim(TrimRequest { before_offset: 1, ..Default::default() }).await.unwrap();
    let has_checkpoint = async || cluster.get_counter(0, "storage_checkpoints").await > 0;
    wait_until("a checkpoint", CONDITION_TIMEOUT, has_checkpoint).await.unwrap();
    for node in &mut cluster.nodes {
        node.stop(Signal::TERM).await;
    }
    migrate_nodes(&mut cluster).await;
    for (sequence, record) in
        [(1, NewRecord::add_to_balance("bob", 999, None)), (2, NewRecord::put("note", "other")), (3, note.clone())]
    {
        let error = client.append(create_job(sequence, record)).await.unwrap_err();
        assert_eq!(error.code(), ErrorCode::IdempotencyMismatch, "{error}");
    }
    for (sequence, record) in [(1, payment), (2, note)] {
        assert!(client.append(create_job(sequence, record)).await.unwrap().deduplicated);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs the binaries of the earlier releases"]
async fn group_whose_producer_state_exceeds_a_frame_gets_its_second_copy() {
    // Each result has 8 KiB of balances, and a frame has at most 64 MiB.
    const APPEND_COUNT: u64 = 8400;
    let (mut cluster, client) = start_first_release().await;
    let small_request = create_request("small".to_owned(), 1, NewRecord::put("key", "value"));
    client.append(small_request.clone()).await.unwrap();
    let change = NewRecord::add_to_balance("a", 0, None);
    let create_batch = |sequence| AppendRequest {
        records: vec![change.clone(); 1024],
        ..create_request("large".to_owned(), sequence, change.clone())
    };
    let appends = stream::iter(1..=APPEND_COUNT).map(|sequence| client.append(create_batch(sequence)));
    appends.buffer_unordered(16).for_each(async |result| drop(result.unwrap())).await;
    client.trim(TrimRequest { before_offset: 1024 * APPEND_COUNT, ..Default::default() }).await.unwrap();
    let manifest_path = cluster.nodes[0].data_directory.join("manifest");
    let is_state_stored = async || manifest_path.metadata().is_ok_and(|manifest| manifest.len() > 2 * (64 << 20));
    wait_until("a checkpoint of the state", CONDITION_TIMEOUT, is_state_stored).await.unwrap();

    cluster.stop_node(1, Signal::KILL).await;
    fs::remove_dir_all(&cluster.nodes[1].data_directory).unwrap();
    assert_eq!(client.append(create_batch(APPEND_COUNT + 1)).await.unwrap().copies, 1);
    cluster.nodes[0].stop(Signal::TERM).await;
    migrate_nodes(&mut cluster).await;
    assert!(client.append(small_request).await.unwrap().deduplicated);
    assert_eq!(client.append(create_batch(1)).await.unwrap_err().code(), ErrorCode::ProducerExpired);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs the binaries of the earlier releases"]
async fn other_amount_under_a_sequence_of_the_first_release_is_refused() {
    let (mut cluster, client) = start_first_release().await;
    let create_payment = |sequence, deltas: [i64; 2]| AppendRequest {
        records: deltas.map(|delta| NewRecord::add_to_balance("alice", delta, None)).to_vec(),
        ..create_request("job".to_owned(), sequence, NewRecord::default())
    };
    for sequence in 1..=2 {
        client.append(create_request("other".to_owned(), sequence, NewRecord::put("note", "text"))).await.unwrap();
        client.append(create_payment(sequence, [100, 7])).await.unwrap();
    }
    for node in &mut cluster.nodes {
        node.stop(Signal::TERM).await;
    }
    migrate_nodes(&mut cluster).await;
    for sequence in 1..=2 {
        for deltas in [[999, 7], [100, 8]] {
            let error = client.append(create_payment(sequence, deltas)).await.unwrap_err();
            assert_eq!(error.code(), ErrorCode::IdempotencyMismatch, "{error}");
        }
        assert!(client.append(create_payment(sequence, [100, 7])).await.unwrap().deduplicated);
    }
}
