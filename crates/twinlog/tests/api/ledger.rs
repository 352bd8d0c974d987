//! The example ledger, under faults of its clients and of the cluster.

use std::collections::BTreeMap;
use std::process::Stdio;

use clap::Parser;
use futures::stream::{self, StreamExt, TryStreamExt};
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::io::{AsyncBufReadExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};
use twinlog_ledger::{CommandLine, EXTERNAL_ACCOUNT, Ledger, Transfer, TransferState};

use crate::*;

const GROUP_COUNT: u32 = 4;
const ACCOUNT_COUNT: u32 = 12;
/// The transfers that a worker runs at a time.
const CONCURRENCY: usize = 16;
const FIRST_INDEX_VARIABLE: &str = "TWINLOG_LEDGER_TEST_FIRST_INDEX";

/// Returns the transfer with this index in an endless sequence of deposits and payments.
fn create_transfer(index: u64) -> Transfer {
    let mut random = StdRng::seed_from_u64(index);
    let [from, to] = [(); 2].map(|()| format!("user-{}", random.random_range(0..ACCOUNT_COUNT)));
    let from = if index.is_multiple_of(50) { EXTERNAL_ACCOUNT.to_owned() } else { from };
    Transfer { id: index.to_string(), from, to, amount: random.random_range(1..=100) }
}

/// The body of a worker process: executes transfers in order until it is killed, and prints each result.
#[tokio::test]
#[ignore = "started as a child process by money_is_conserved_and_each_transfer_applies_once"]
async fn run_worker() {
    let Ok(first_index) = std::env::var(FIRST_INDEX_VARIABLE) else { return };
    let endpoints = std::env::var("TWINLOG_ENDPOINTS").unwrap();
    let config = ClientConfig { timeout: CONDITION_TIMEOUT, ..Default::default() };
    let ledger = Ledger::new(Client::connect(&endpoints.split(',').collect::<Vec<_>>(), config).await.unwrap());
    let execute_transfer = async |index| (index, ledger.execute_transfer(&create_transfer(index)).await.unwrap());
    let mut results = stream::iter(first_index.parse::<u64>().unwrap()..).map(execute_transfer).buffered(CONCURRENCY);
    while let Some(result) = results.next().await {
        println!("\nresult {}", serde_json::to_string(&result).unwrap());
    }
}

struct Worker {
    process: Child,
    lines: Lines<BufReader<ChildStdout>>,
}

impl Worker {
    fn start(cluster: &TestCluster, first_index: u64) -> Self {
        let mut process = Command::new(std::env::current_exe().unwrap())
            .args(["--exact", "ledger::run_worker", "--ignored", "--nocapture"])
            .env(FIRST_INDEX_VARIABLE, first_index.to_string())
            .env("TWINLOG_ENDPOINTS", cluster.get_layout().endpoints.join(","))
            .stdout(Stdio::piped())
            .kill_on_drop(true)
            .spawn()
            .unwrap();
        Self { lines: BufReader::new(process.stdout.take().unwrap()).lines(), process }
    }

    /// Adds the next result to `states`, where it must match any earlier one. Returns false after the last.
    async fn receive_result(&mut self, states: &mut BTreeMap<u64, TransferState>) -> bool {
        while let Some(line) = self.lines.next_line().await.unwrap() {
            if let Some(json) = line.strip_prefix("result ") {
                let (index, state) = serde_json::from_str(json).unwrap();
                assert_eq!(*states.entry(index).or_insert(state), state, "transfer {index} has two results");
                return true;
            }
        }
        false
    }
}

#[tokio::test]
async fn money_is_conserved_and_each_transfer_applies_once() {
    let cluster = TestCluster::start(4, GROUP_COUNT).await;
    let mut reported_states = BTreeMap::new();
    for fault in
        ["kill --target node:0", "cut --from rack-a --to rack-b", "kill --target rack-b", "pause --target node:2"]
    {
        // Both workers run the same transfers, starting with some that their killed predecessors finished.
        let first_index = (reported_states.len() as u64).saturating_sub(20);
        let mut workers = [(); 2].map(|()| Worker::start(&cluster, first_index));
        for is_fault_active in [false, true] {
            if is_fault_active {
                cluster.inject(fault).await;
            }
            let expected_count = reported_states.len() + if is_fault_active { 1000 } else { 100 };
            while reported_states.len() < expected_count {
                for worker in &mut workers {
                    assert!(worker.receive_result(&mut reported_states).await, "a worker has exited");
                }
            }
        }
        for worker in &mut workers {
            worker.process.start_kill().unwrap();
        }
        for worker in &mut workers {
            while worker.receive_result(&mut reported_states).await {}
        }
        cluster.heal_faults().await.unwrap();
        cluster.wait_until_paired(CONDITION_TIMEOUT).await.unwrap();
    }

    let client = cluster.connect_client().await;
    let ledger = Ledger::new(client.clone());
    assert_eq!(ledger.run_audit().await.unwrap().compute_total(), 0);
    ledger.recover_transfers().await.unwrap();

    // The balances must be the sum of the completed transfers, each counted once.
    let logs: Vec<Vec<Record>> = stream::iter(0..GROUP_COUNT).then(|group| read_log(&client, group)).collect().await;
    let mut logged_states = BTreeMap::new();
    for record in logs.iter().flatten().filter(|record| record.key.starts_with(b"transfer/")) {
        let value: serde_json::Value = serde_json::from_slice(&record.value).unwrap();
        let index: u64 = value["transfer"]["id"].as_str().unwrap().parse().unwrap();
        logged_states.insert(index, serde_json::from_value::<TransferState>(value["state"].clone()).unwrap());
    }
    for (index, state) in &reported_states {
        assert_eq!(logged_states.get(index), Some(state), "transfer {index}");
    }
    let (mut expected_balances, mut counts) = (BTreeMap::<String, i64>::new(), [0; 3]);
    for (&index, &state) in &logged_states {
        assert_ne!(state, TransferState::Debited, "transfer {index} was not recovered");
        let Transfer { from, to, amount, .. } = create_transfer(index);
        let is_local = ledger.find_account_group(&from).unwrap() == ledger.find_account_group(&to).unwrap();
        counts[if state == TransferState::Rejected { 2 } else { usize::from(is_local) }] += 1;
        if state == TransferState::Completed {
            *expected_balances.entry(from).or_default() -= amount;
            *expected_balances.entry(to).or_default() += amount;
        }
    }
    assert!(counts.iter().all(|&count| count >= 50), "transfers across groups, within one, and rejected: {counts:?}");
    let balances = stream::iter(expected_balances.keys()).then(|account| ledger.get_balance(account));
    assert!(balances.try_collect::<Vec<_>>().await.unwrap().iter().eq(expected_balances.values()));
    assert!(expected_balances.iter().all(|(account, &balance)| balance >= 0 || account == EXTERNAL_ACCOUNT));
}

#[tokio::test]
async fn commands_are_idempotent_and_recover_an_interrupted_transfer() {
    let cluster = TestCluster::start(2, GROUP_COUNT).await;
    let run_ledger = async |arguments: &str| {
        let line = format!("ledger --endpoints {} {arguments}", cluster.get_layout().endpoints[0]);
        CommandLine::parse_from(line.split(' ')).run().await.unwrap_or_else(|error| error.to_string())
    };
    for (arguments, expected_text) in [
        ("transfer --id early --from alice --to bob --amount 30", "rejected"),
        ("transfer --id deposit --from external --to alice --amount 100", "completed"),
        ("transfer --id early --from alice --to bob --amount 30", "rejected"),
        ("transfer --id order --from alice --to bob --amount 30", "completed"),
        ("transfer --id order --from alice --to bob --amount 30", "completed"),
        ("transfer --id order --from alice --to bob --amount 31", "was used for another transfer"),
        ("transfer --id zero --from alice --to bob --amount 0", "must be positive"),
        ("balance alice", "70"),
    ] {
        let output = run_ledger(arguments).await;
        assert!(output.contains(expected_text), "{arguments}: {output}");
    }

    // This is the first append of a transfer across groups, whose client then crashed.
    let client = cluster.connect_client().await;
    let value = r#"{"transfer":{"id":"crash","from":"alice","to":"bob","amount":5},"state":"Debited"}"#;
    let records = [NewRecord::add_to_balance("account/alice", -5, None), NewRecord::put("transfer/alice/crash", value)];
    let group = client.get_metadata().find_group(b"account/alice");
    client.append(AppendRequest { group, ..AppendRequest::new(records) }).await.unwrap();
    assert_eq!(run_ledger("audit").await, "3 accounts, 5 in transit, total 0");
    assert_eq!(run_ledger("recover").await, "completed 1 transfers");
    assert_eq!(run_ledger("balance bob").await, "35");
    client.append(AppendRequest::new([NewRecord::add_to_balance("account/bob", 1, None)])).await.unwrap();
    assert!(run_ledger("audit").await.contains("sum to 1"));
}
