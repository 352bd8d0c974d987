//! The batched reads of node records: at each process, and through a relay.

use std::cell::Cell;

use tokio_util::task::AbortOnDropHandle;
use twinlog_cas_server::Relay;
use twinlog_net::ConnectionLimits;
use twinlog_proto::v1::{
    WitnessOperation, WitnessOperations, witness_reply::Kind as Reply, witness_request::Kind as Request,
};
use twinlog_witness::cas::{HealthCheck, Session};

use super::*;

fn get_record_key(node_id: usize) -> Key {
    Key::Named(format!("records/{:016x}/{node_id}-{:016x}", 1, 1))
}

/// A connection to one process or relay.
pub struct RecordReader {
    session: Session,
    _relay: Option<AbortOnDropHandle<Result<(), twinlog_cas_server::ServerError>>>,
}

impl RecordReader {
    fn connect_to_process(test: &TestService, index: usize) -> Self {
        let address = test.service.get_addresses().remove(index);
        Self { session: Session::new(Network::default(), vec![address], HealthCheck::Reachable), _relay: None }
    }

    pub async fn start_relay(test: &TestService) -> Self {
        Self::start_relay_for(test.service.get_addresses()).await
    }

    pub async fn start_relay_for(endpoints: Vec<String>) -> Self {
        let listener = Network::default().listen("127.0.0.1:0", ConnectionLimits::default()).await.unwrap();
        let relays = vec![listener.get_local_address().to_string()];
        let config = WitnessConfig { endpoints, relays, ..WitnessConfig::default() };
        let relay = Relay::new(&config, &Network::default()).unwrap();
        let task = AbortOnDropHandle::new(tokio::spawn(relay.serve(listener, None, std::future::pending())));
        Self { session: Session::new(Network::default(), config.relays, HealthCheck::Relay), _relay: Some(task) }
    }

    /// Returns the counter in the record of `node_id`, 0 if there is none, or `None` after a failure.
    pub async fn read_counter(&self, node_id: usize) -> Option<u64> {
        let keys = [format!("twinlog/{}", get_record_key(node_id)), format!("twinlog/identity/{:016x}", 1)];
        let operations = keys.map(|key| WitnessOperation { key, ..WitnessOperation::default() }).into();
        let request = Request::Execute(WitnessOperations { operations, is_deferrable: false });
        let Ok(Reply::Outcomes(reply)) = self.session.send_request(request).await else { return None };
        let [record, identity] = &reply.outcomes[..] else { panic!("{reply:?}") };
        assert!(identity.value.is_empty(), "{reply:?}");
        let Some((owner, counter)) = str::from_utf8(&record.value).unwrap().split_once(' ') else { return Some(0) };
        assert_eq!(owner, node_id.to_string(), "the reply has the record of another node");
        counter.parse().ok()
    }
}

/// Writes the record of `node_id` with `counter`, on top of the previous counter.
async fn write_counter(store: &Arc<dyn Store>, node_id: usize, counter: u64) {
    let create_value = |counter| Bytes::from(format!("{node_id} {counter}"));
    let version = twinlog_witness::ValueVersion(twinlog_witness::cas::compute_version(&create_value(counter - 1)));
    let write = Operation::new_conditional_write((counter > 1).then_some(version), create_value(counter));
    let is_stored = async || match store.execute(vec![(get_record_key(node_id), write.clone())]).await.as_deref() {
        Ok([Outcome::Found(stored)]) => stored.value == create_value(counter),
        result => matches!(result, Ok([Outcome::Written(_)])),
    };
    wait_until("the record is written", is_stored).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn read_returns_every_earlier_write_while_leaders_are_cut_off() {
    let test = TestService::start().await;
    let mut readers = Vec::from_iter((0..PROCESS_COUNT).map(|index| RecordReader::connect_to_process(&test, index)));
    readers.push(RecordReader::start_relay(&test).await);
    let (store, is_finished) = (test.connect(), Cell::new(false));
    // For each node, the highest counter that a write has stored or a read has returned.
    let (counters, read_counts) = ([const { Cell::new(0) }; 3], [const { Cell::new(0) }; PROCESS_COUNT + 1]);
    let write_record = async |node_id: usize| {
        for counter in (1..).take_while(|_| !is_finished.get()) {
            write_counter(&store, node_id, counter).await;
            counters[node_id].set(counters[node_id].get().max(counter));
        }
    };
    let read_record = async |index: usize| {
        let (reader_index, node_id) = (index / counters.len(), index % counters.len());
        while !is_finished.get() {
            let min_counter = counters[node_id].get();
            let Some(counter) = readers[reader_index].read_counter(node_id).await else { continue };
            assert!(counter >= min_counter, "reader {reader_index} has read {counter} after {min_counter}");
            counters[node_id].set(counters[node_id].get().max(counter));
            read_counts[reader_index].set(read_counts[reader_index].get() + 1);
        }
    };
    let wait_for_progress = async |counts: &[Cell<u64>]| {
        let targets = Vec::from_iter(counts.iter().map(|count| count.get() + 20));
        wait_until("the calls continue", async || {
            counts.iter().zip(&targets).all(|(count, target)| count.get() >= *target)
        })
        .await;
    };
    let inject_faults = async {
        for _ in 0..2 {
            wait_for_progress(&read_counts).await;
            test.isolate_process(test.find_leader().await);
            wait_for_progress(&counters).await;
            test.set_witness_faults(WitnessFaults::default());
        }
        wait_for_progress(&read_counts).await;
        is_finished.set(true);
    };
    let reads = join_all((0..readers.len() * counters.len()).map(read_record));
    tokio::join!(join_all((0..counters.len()).map(write_record)), reads, inject_faults);
}

#[tokio::test]
async fn process_that_is_cut_from_the_others_answers_no_read() {
    let test = TestService::start().await;
    let readers = Vec::from_iter((0..PROCESS_COUNT).map(|index| RecordReader::connect_to_process(&test, index)));
    for reader in &readers {
        wait_until("the process answers", async || reader.read_counter(0).await.is_some()).await;
    }
    for injector in &test.injectors {
        injector.set_faults(create_cut(test.service.get_addresses()));
    }
    assert_eq!(join_all(readers.iter().map(|reader| reader.read_counter(0))).await, [None; PROCESS_COUNT]);
}

#[tokio::test]
async fn more_reads_than_one_request_holds_get_their_own_records() {
    let test = TestService::start().await;
    let store = test.connect();
    let node_ids = || 0..1500;
    join_all(node_ids().map(|node_id| write_counter(&store, node_id, 1))).await;
    for reader in [RecordReader::connect_to_process(&test, 0), RecordReader::start_relay(&test).await] {
        let read_counters = async || join_all(node_ids().map(|node_id| reader.read_counter(node_id))).await;
        wait_until("every read succeeds", async || read_counters().await.iter().all(|counter| *counter == Some(1)))
            .await;
    }
}
