//! The CAS service under faults, through its client.

mod admission;
mod partial_failures;
mod record_reads;
mod relayed_reads;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{Instant, sleep, timeout},
};
use twinlog_cas_server::{CasServer, LocalService, PROCESS_COUNT, ServerConfig};
use twinlog_consensus::GroupId;
use twinlog_net::{
    FaultInjector, Network,
    fault::{DirectionFaults, FaultFile, LinkRule, WitnessFaults},
};
use twinlog_witness::{
    Key, Operation, Outcome, ProcessStatus, Store, StoreError, StoredValue, WitnessConfig, get_cas_process_status,
};

const TEST_TIMEOUT: Duration = Duration::from_secs(60);
const KEY: Key = Key::Register(GroupId(7));

struct TestService {
    service: LocalService,
    injectors: [FaultInjector; PROCESS_COUNT],
    _directory: TempDir,
}

impl TestService {
    async fn start() -> Self {
        let directory = TempDir::new().unwrap();
        let injectors = std::array::from_fn(|_| FaultInjector::from_faults(FaultFile::default()));
        let networks = injectors.clone().map(|injector| Network::default().with_faults(injector));
        let service = LocalService::start_with_networks(directory.path(), networks).await.unwrap();
        let test_service = Self { service, injectors, _directory: directory };
        for index in 0..PROCESS_COUNT {
            wait_until("the process is ready", async || test_service.get_status(index).await.is_ready).await;
        }
        test_service
    }

    fn connect(&self) -> Arc<dyn Store> {
        connect_to(self.service.get_addresses(), &Network::default())
    }

    fn connect_to_process(&self, index: usize) -> Arc<dyn Store> {
        connect_to(vec![self.service.get_addresses()[index].clone()], &Network::default())
    }

    /// Returns the default status for a stopped process.
    async fn get_status(&self, index: usize) -> ProcessStatus {
        get_cas_process_status(&Network::default(), &self.service.get_addresses()[index]).await.unwrap_or_default()
    }

    async fn find_leader(&self) -> usize {
        retry_until_some("a process leads", async || {
            join_all((0..PROCESS_COUNT).map(|index| self.get_status(index)))
                .await
                .iter()
                .position(|status| status.is_leader)
        })
        .await
    }

    /// Cuts the process `index` from the other two, but not from clients.
    fn isolate_process(&self, index: usize) {
        let addresses = self.service.get_addresses();
        for (other_index, injector) in self.injectors.iter().enumerate() {
            let remotes = if other_index == index { addresses.clone() } else { vec![addresses[index].clone()] };
            injector.set_faults(create_cut(remotes));
        }
    }

    fn create_delay(&self, round_trip_ms: u32) -> FaultFile {
        let delay = DirectionFaults { delay_ms: round_trip_ms / 2, ..DirectionFaults::default() };
        let rule = LinkRule { remotes: self.service.get_addresses(), outbound: delay, inbound: delay };
        FaultFile { links: vec![rule], ..FaultFile::default() }
    }

    /// Adds `round_trip_ms` to each link between two processes.
    fn set_round_trip(&self, round_trip_ms: u32) {
        for injector in &self.injectors {
            injector.set_faults(self.create_delay(round_trip_ms));
        }
    }

    fn set_witness_faults(&self, witness: WitnessFaults) {
        for injector in &self.injectors {
            injector.set_faults(FaultFile { witness, ..FaultFile::default() });
        }
    }

    /// Restarts the process `index` with the `--trust-directory` ID of its problem that has `expected_text`.
    async fn attest_process(&mut self, index: usize, expected_text: &str) {
        let find_state_id = async || {
            let problem =
                Some(self.get_status(index).await.problem).filter(|problem| problem.contains(expected_text))?;
            Some(problem.split_once("--trust-directory ")?.1.split(' ').next()?.to_owned())
        };
        let state_id = retry_until_some(expected_text, find_state_id).await;
        self.service.stop_server(index).await.unwrap();
        self.service.start_attested_server(index, Some(&state_id)).await.unwrap();
    }

    async fn wipe_process(&mut self, index: usize) {
        self.service.stop_server(index).await.unwrap();
        std::fs::remove_dir_all(self.service.get_data_directory(index)).unwrap();
    }
}

fn create_cut(remotes: Vec<String>) -> FaultFile {
    let cut = DirectionFaults { cut: true, ..DirectionFaults::default() };
    FaultFile { links: vec![LinkRule { remotes, outbound: cut, inbound: cut }], ..FaultFile::default() }
}

fn connect_to(endpoints: Vec<String>, network: &Network) -> Arc<dyn Store> {
    WitnessConfig { endpoints, ..WitnessConfig::default() }.connect(network).unwrap().get_store().clone()
}

async fn retry_until_some<T>(description: &str, attempt: impl AsyncFn() -> Option<T>) -> T {
    let retry = async {
        loop {
            match attempt().await {
                Some(value) => return value,
                None => sleep(Duration::from_millis(10)).await,
            }
        }
    };
    timeout(TEST_TIMEOUT, retry).await.unwrap_or_else(|_| panic!("timeout until {description}"))
}

async fn wait_until(description: &str, condition: impl AsyncFn() -> bool) {
    retry_until_some(description, async || condition().await.then_some(())).await;
}

async fn execute_once(store: &Arc<dyn Store>, operation: Operation) -> Result<Outcome, StoreError> {
    Ok(store.execute(vec![(KEY, operation)]).await?.remove(0))
}

async fn read_counter(store: &Arc<dyn Store>) -> (u64, Option<StoredValue>) {
    match retry_until_some("a read succeeds", async || execute_once(store, Operation::Read).await.ok()).await {
        Outcome::Found(stored) => (u64::from_le_bytes(stored.value[..].try_into().unwrap()), Some(stored)),
        _ => (0, None),
    }
}

/// Makes one attempt. Returns the new count if it was acknowledged, and `Err` if the outcome is unknown.
async fn try_increment_counter(store: &Arc<dyn Store>) -> Result<Option<u64>, StoreError> {
    let (count, stored) = read_counter(store).await;
    let value = Bytes::copy_from_slice(&(count + 1).to_le_bytes());
    let outcome =
        execute_once(store, Operation::new_conditional_write(stored.map(|stored| stored.version), value)).await?;
    Ok(matches!(outcome, Outcome::Written(_)).then_some(count + 1))
}

async fn increment_counter(store: &Arc<dyn Store>) -> u64 {
    retry_until_some("a write succeeds", async || try_increment_counter(store).await.ok().flatten()).await
}

#[tokio::test(flavor = "multi_thread")]
async fn restart_of_the_service_changes_its_term() {
    let mut test_service = TestService::start().await;
    let store = test_service.connect();
    let read_term = || retry_until_some("the service names a term", async || store.read_term().await.ok().flatten());
    let first_term = read_term().await;
    for index in 0..PROCESS_COUNT {
        test_service.service.stop_server(index).await.unwrap();
    }
    for index in 0..PROCESS_COUNT {
        test_service.service.start_server(index).await.unwrap();
    }
    assert!(read_term().await > first_term);
}

#[tokio::test]
async fn each_process_can_be_lost_while_clients_race() {
    let mut test = TestService::start().await;
    let stores: Vec<_> = (0..4).map(|_| test.connect()).collect();
    let is_finished = std::cell::Cell::new(false);
    let acknowledged = std::cell::RefCell::new(std::collections::BTreeSet::new());
    let get_highest = || acknowledged.borrow().last().copied().unwrap_or(0);
    let clients = join_all(stores.iter().map(async |store| {
        while !is_finished.get() {
            let highest_before_read = get_highest();
            assert!(read_counter(store).await.0 >= highest_before_read, "stale read");
            let count = increment_counter(store).await;
            assert!(acknowledged.borrow_mut().insert(count), "two clients wrote count {count}");
        }
    }));
    let faults = async {
        for _ in 0..PROCESS_COUNT {
            let leader = test.find_leader().await;
            test.service.stop_server(leader).await.unwrap();
            let target_count = get_highest() + 10;
            wait_until("writes continue", async || get_highest() >= target_count).await;
            test.service.start_server(leader).await.unwrap();
            wait_until("the process has rejoined", async || test.get_status(leader).await.is_ready).await;
        }
        is_finished.set(true);
    };
    tokio::join!(clients, faults);
}

#[tokio::test]
async fn two_restarted_processes_recover_the_snapshot_and_the_log() {
    let mut test = TestService::start().await;
    let store = test.connect();
    write_past_snapshot(&store).await;
    let expected_count = increment_counter(&store).await;
    for index in 0..PROCESS_COUNT {
        test.service.stop_server(index).await.unwrap();
    }
    for index in 1..PROCESS_COUNT {
        test.service.start_server(index).await.unwrap();
    }
    test.attest_process(1, "waits for process 0").await;
    assert_eq!(read_counter(&store).await.0, expected_count);
}

#[tokio::test]
async fn first_deferrable_write_switches_the_storage_format_of_every_process() {
    let mut test = TestService::start().await;
    let store = test.connect();
    let wal_paths = [0, 1, 2].map(|index| test.service.get_data_directory(index).join("witness-0.wal"));
    increment_counter(&store).await;
    test.service.stop_server(2).await.unwrap();
    assert!(!wal_paths.iter().any(|path| path.exists()));
    let delete_key = || vec![(Key::Named("filler".into()), Operation::Delete)];
    wait_until("the write succeeds", async || store.execute_record_call(delete_key(), true).await.is_ok()).await;
    write_past_snapshot(&store).await;
    test.service.start_server(2).await.unwrap();
    wait_until("every process has a WAL", async || wal_paths.iter().all(|path| path.exists())).await;
    let expected_count = increment_counter(&store).await;
    for index in 0..PROCESS_COUNT {
        test.service.stop_server(index).await.unwrap();
    }
    for index in 0..PROCESS_COUNT {
        test.service.start_server(index).await.unwrap();
    }
    assert_eq!(read_counter(&store).await.0, expected_count);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn writes_of_one_connection_are_applied_in_order() {
    let test = TestService::start().await;
    for index in 0..PROCESS_COUNT {
        let store = test.connect_to_process(index);
        // An election can reorder or fail the writes of one attempt.
        wait_until("all writes succeed", async || {
            let key = Key::Register(GroupId(rand::random()));
            let create_value = |count: u64| Bytes::from(count.to_string());
            let create_write = |count: u64| {
                let version =
                    count.checked_sub(1).map(|count| twinlog_witness::cas::compute_version(&create_value(count)));
                Operation::new_conditional_write(version.map(twinlog_witness::ValueVersion), create_value(count))
            };
            let results = join_all((0..30).map(|count| store.execute(vec![(key.clone(), create_write(count))]))).await;
            results.iter().all(|result| matches!(result.as_deref(), Ok([Outcome::Written(_)])))
        })
        .await;
    }
}

/// Increments the counter, and appends so many entries that it remains only in a snapshot.
async fn write_past_snapshot(store: &Arc<dyn Store>) -> u64 {
    let count = increment_counter(store).await;
    // The small entries outnumber those that a purge keeps, and the large ones exceed the interval of snapshots.
    for value_bytes in [0; 220].into_iter().chain([1 << 20; 16]) {
        let expected_version = twinlog_witness::ValueVersion(Bytes::new());
        let write = Operation::CompareAndSwap { expected_version, value: vec![0; value_bytes].into() };
        let append_entry = async || store.execute(vec![(Key::Named("filler".into()), write.clone())]).await.is_ok();
        wait_until("an entry commits", append_entry).await;
    }
    count
}

#[tokio::test]
async fn isolated_leader_serves_no_stale_read_and_no_probe() {
    let test = TestService::start().await;
    let leader = test.find_leader().await;
    let isolated_store = test.connect_to_process(leader);
    increment_counter(&isolated_store).await;
    isolated_store.probe().await.unwrap();
    test.isolate_process(leader);
    let majority_store = test.connect_to_process((leader + 1) % PROCESS_COUNT);
    let expected_count = increment_counter(&majority_store).await;
    let stale_read = timeout(Duration::from_secs(3), execute_once(&isolated_store, Operation::Read)).await;
    assert!(!matches!(stale_read, Ok(Ok(_))), "{stale_read:?}");
    assert!(isolated_store.probe().await.is_err());
    test.set_witness_faults(WitnessFaults::default());
    assert_eq!(read_counter(&isolated_store).await.0, expected_count);
}

#[tokio::test]
async fn process_that_loses_both_others_answers_no_further_probe() {
    for is_leader in [true, false] {
        let test = TestService::start().await;
        let index = (test.find_leader().await + usize::from(!is_leader)) % PROCESS_COUNT;
        let store = test.connect_to_process(index);
        wait_until("a probe succeeds", async || store.probe().await.is_ok()).await;
        test.isolate_process(index);
        assert!(store.probe().await.is_err(), "is_leader is {is_leader}");
    }
}

#[tokio::test]
async fn leader_is_replaced_at_the_largest_supported_round_trip() {
    let mut test = TestService::start().await;
    test.set_round_trip(100);
    let store = test.connect();
    let first_count = increment_counter(&store).await;
    test.service.stop_server(test.find_leader().await).await.unwrap();
    assert!(increment_counter(&store).await > first_count);
}

#[tokio::test]
async fn round_trip_above_the_limit_is_named() {
    let mut test = TestService::start().await;
    test.set_round_trip(400);
    let leader = test.find_leader().await;
    test.service.stop_server(leader).await.unwrap();
    let has_cause = async || test.get_status((leader + 1) % PROCESS_COUNT).await.problem.contains("limit of 100ms");
    wait_until("the status names the round trip", has_cause).await;
}

#[tokio::test]
async fn connection_without_a_complete_message_is_closed() {
    let test = TestService::start().await;
    let mut socket = TcpStream::connect(&test.service.get_addresses()[0]).await.unwrap();
    socket.write_all(&[0, 0]).await.unwrap();
    assert_eq!(timeout(TEST_TIMEOUT, socket.read(&mut [0])).await.unwrap().unwrap_or(0), 0);
}

#[tokio::test]
async fn client_that_reaches_any_one_process_works() {
    let test = TestService::start().await;
    let injector = FaultInjector::from_faults(FaultFile::default());
    let store = connect_to(test.service.get_addresses(), &Network::default().with_faults(injector.clone()));
    for reachable_index in 0..PROCESS_COUNT {
        let mut remotes = test.service.get_addresses();
        remotes.remove(reachable_index);
        injector.set_faults(create_cut(remotes));
        increment_counter(&store).await;
        wait_until("a probe succeeds", async || store.probe().await.is_ok()).await;
    }
    injector.set_faults(create_cut(test.service.get_addresses()));
    assert!(!matches!(timeout(Duration::from_millis(500), store.probe()).await, Ok(Ok(()))));
}

#[tokio::test]
async fn lost_reply_leaves_the_write_applied_and_spares_probes() {
    let test = TestService::start().await;
    let store = test.connect_to_process(0);
    test.set_witness_faults(WitnessFaults { reply_loss: 1.0, ..WitnessFaults::default() });
    let write = execute_once(&store, Operation::Create { value: Bytes::copy_from_slice(&5u64.to_le_bytes()) });
    let check_write = async {
        wait_until("the write has arrived", async || test.get_status(0).await.cas_count == 1).await;
        wait_until("a probe succeeds", async || store.probe().await.is_ok()).await;
        // This write follows the first one in the log.
        store.execute(vec![(Key::Named("unaffected".into()), Operation::Delete)]).await.unwrap();
    };
    tokio::select! {
        result = write => panic!("the reply was not lost: {result:?}"),
        () = check_write => {}
    }
    test.set_witness_faults(WitnessFaults::default());
    assert_eq!(read_counter(&store).await.0, 5);
    let status = test.get_status(0).await;
    assert!(status.cas_count == 1 && status.read_count >= 1 && status.probe_count >= 1, "{status:?}");
}

#[tokio::test]
async fn injected_delays_are_lower_bounds() {
    let test = TestService::start().await;
    let store = test.connect();
    read_counter(&store).await;
    test.set_witness_faults(WitnessFaults { base_delay_ms: 30, delay_ms: 200, ..WitnessFaults::default() });
    let start = Instant::now();
    read_counter(&store).await;
    assert!(start.elapsed() >= Duration::from_millis(230));
    let faults = WitnessFaults { delay_ms: 200, ops_per_s: Some(5), ..WitnessFaults::default() };
    test.set_witness_faults(faults);
    let (start, read) = (Instant::now(), vec![(Key::Named("records/1/2-3".into()), Operation::Read)]);
    wait_until("the record is read", async || store.execute(read.clone()).await.is_ok()).await;
    assert!(start.elapsed() >= Duration::from_millis(395));
}

#[tokio::test]
async fn rate_limit_queues_register_operations_until_it_is_lifted() {
    let test = TestService::start().await;
    let store = test.connect();
    test.set_witness_faults(WitnessFaults { ops_per_s: Some(1), ..WitnessFaults::default() });
    let reads: Vec<_> = (0..1000).map(|index| (Key::Register(GroupId(index)), Operation::Read)).collect();
    let mut request =
        std::pin::pin!(wait_until("the reads succeed", async || store.execute(reads.clone()).await.is_ok()));
    assert!(timeout(Duration::from_millis(500), &mut request).await.is_err());
    wait_until("a probe succeeds", async || store.probe().await.is_ok()).await;
    test.set_witness_faults(WitnessFaults::default());
    request.await;
}

#[tokio::test]
async fn bad_requests_are_refused_and_harm_nothing() {
    let test = TestService::start().await;
    let store = test.connect_to_process(0);
    for invalid_bytes in [&b"GET / HTTP/1.1\r\n\r\n"[..], &[0, 0, 0, 2, 0xff, 0xff]] {
        let mut socket = TcpStream::connect(&test.service.get_addresses()[0]).await.unwrap();
        socket.write_all(invalid_bytes).await.unwrap();
        assert_eq!(socket.read(&mut [0]).await.unwrap_or(0), 0, "the connection stays open");
    }
    let error = store.execute(vec![(KEY, Operation::Read); 1025]).await.unwrap_err();
    assert!(error.to_string().contains("the operation count is 1025, above the limit of 1024"), "{error}");
    let error = execute_once(&store, Operation::Create { value: vec![0; 5 << 20].into() }).await.unwrap_err();
    assert!(matches!(error, StoreError::Refused(_)), "{error}");
    assert_eq!(increment_counter(&store).await, 1);
}

#[tokio::test]
async fn data_directory_is_locked_and_belongs_to_one_index() {
    let mut test = TestService::start().await;
    let config = ServerConfig { index: 1, ..test.service.get_config(0) };
    let get_error = |config: &ServerConfig| CasServer::open(config, Network::default()).err().unwrap().to_string();
    assert!(get_error(&config).contains("already open"), "{}", get_error(&config));
    test.service.stop_server(0).await.unwrap();
    assert!(get_error(&config).contains("its process_index is 0, expected 1"), "{}", get_error(&config));
    assert!(get_error(&ServerConfig { index: 3, ..config.clone() }).contains("index must be below 3, but is 3"));
    assert!(get_error(&ServerConfig { addresses: vec!["a:1".into(); 3], ..config }).contains("3 distinct addresses"));
}
