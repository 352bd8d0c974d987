//! The example ledger, under faults of its clients and of the cluster.

use std::collections::BTreeMap;
use std::process::Stdio;

use clap::Parser;
use futures::stream::{self, StreamExt, TryStreamExt};
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::io::{AsyncBufReadExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};
use twinlog_ledger::{CommandLine, EXTERNAL_ACCOUNT, Ledger, Transfer, TransferResult};
use twinlog_tools::wait::wait_until;

use crate::api::*;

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

fn is_within_one_group(ledger: &Ledger, transfer: &Transfer) -> bool {
    ledger.find_account_group(&transfer.from).unwrap() == ledger.find_account_group(&transfer.to).unwrap()
}

/// The body of a worker process: executes transfers in order until it is killed, and prints each result.
#[tokio::test]
#[ignore = "started as a child process by money_is_conserved_and_each_transfer_applies_once"]
async fn run_worker() {
    let Ok(first_index) = std::env::var(FIRST_INDEX_VARIABLE) else { return };
    let endpoints = std::env::var("TWINLOG_ENDPOINTS").unwrap();
    let endpoints: Vec<_> = endpoints.split(',').collect();
    let config = ClientConfig { timeout: CONDITION_TIMEOUT, ..Default::default() };
    let ledger = Ledger::new(Client::connect(&endpoints, config).await.unwrap());
    let execute_transfer = async |index| (index, ledger.execute_transfer(&create_transfer(index)).await.unwrap());
    let indexes = stream::iter(first_index.parse::<u64>().unwrap()..);
    let mut results = indexes.map(execute_transfer).buffer_unordered(CONCURRENCY);
    while let Some(result) = results.next().await {
        println!("\nresult {}", serde_json::to_string(&result).unwrap());
    }
}

/// What the workers have printed.
#[derive(Default)]
struct Reports {
    results: BTreeMap<u64, TransferResult>,
    max_index: u64,
}

struct Worker {
    process: Child,
    lines: Lines<BufReader<ChildStdout>>,
}

impl Worker {
    fn start(cluster: &TestCluster, first_index: u64) -> Self {
        let mut process = Command::new(std::env::current_exe().unwrap())
            .args(["--exact", "api::ledger::run_worker", "--ignored", "--nocapture"])
            .env(FIRST_INDEX_VARIABLE, first_index.to_string())
            .env("TWINLOG_ENDPOINTS", cluster.get_layout().endpoints.join(","))
            .stdout(Stdio::piped())
            .kill_on_drop(true)
            .spawn()
            .unwrap();
        Self { lines: BufReader::new(process.stdout.take().unwrap()).lines(), process }
    }

    /// Adds the next result to `reports`, where it must match any earlier one. Returns false after the last.
    async fn receive_result(&mut self, reports: &mut Reports) -> bool {
        while let Some(line) = self.lines.next_line().await.unwrap() {
            if let Some(json) = line.strip_prefix("result ") {
                let (index, result): (u64, TransferResult) = serde_json::from_str(json).unwrap();
                reports.max_index = reports.max_index.max(index);
                let first_result = *reports.results.entry(index).or_insert(result);
                assert_eq!(first_result, result, "transfer {index} has two results");
                return true;
            }
        }
        false
    }
}

/// Waits until no credit is in transit, and returns the records of the accounts. Every trial balance must be 0.
async fn wait_for_final_balances(ledger: &Ledger) -> Vec<Record> {
    let mut snapshot = Snapshot::default();
    let has_no_credit_in_transit = async || {
        snapshot = ledger.read_snapshot().await.unwrap();
        let trial_balance = snapshot.compute_trial_balance();
        assert_eq!(trial_balance.compute_total(), 0, "{trial_balance}");
        trial_balance.in_transit_sum == 0
    };
    wait_until("the last credit", CONDITION_TIMEOUT, has_no_credit_in_transit).await.unwrap();
    snapshot.groups.into_iter().flat_map(|group| group.records).collect()
}

#[tokio::test]
async fn money_is_conserved_and_each_transfer_applies_once() {
    let cluster = TestCluster::start(4, GROUP_COUNT).await;
    create_ledger(&cluster, &Vec::from_iter((0..ACCOUNT_COUNT).map(|number| format!("user-{number}"))).join(" ")).await;
    let mut reports = Reports::default();
    for fault in
        ["kill --target node:0", "cut --from rack-a --to rack-b", "kill --target rack-b", "pause --target node:2"]
    {
        // Both workers run the same transfers, starting with some that their killed predecessors finished.
        let first_index = reports.max_index.saturating_sub(20);
        let mut workers = [(); 2].map(|()| Worker::start(&cluster, first_index));
        for is_fault_active in [false, true] {
            if is_fault_active {
                cluster.inject(fault).await;
            }
            let expected_count = reports.results.len() + if is_fault_active { 1000 } else { 100 };
            while reports.results.len() < expected_count {
                for worker in &mut workers {
                    assert!(worker.receive_result(&mut reports).await, "a worker has exited");
                }
            }
        }
        for worker in &mut workers {
            worker.process.start_kill().unwrap();
        }
        for worker in &mut workers {
            while worker.receive_result(&mut reports).await {}
        }
        cluster.heal_faults().await.unwrap();
        cluster.wait_until_paired(CONDITION_TIMEOUT).await.unwrap();
    }

    let ledger = Ledger::new(cluster.connect_client().await);
    let balances = wait_for_final_balances(&ledger).await;

    // A repeat would apply a reported transfer that was lost, and so change the balances.
    let execute_transfer = async |index| (index, ledger.execute_transfer(&create_transfer(index)).await.unwrap());
    let repeats = stream::iter(reports.results.keys().copied()).map(execute_transfer).buffer_unordered(4 * CONCURRENCY);
    assert_eq!(repeats.collect::<BTreeMap<_, _>>().await, reports.results);
    assert_eq!(wait_for_final_balances(&ledger).await, balances);

    // Every transfer that a worker may have started runs once more. The balances must count each completed one once.
    let (mut expected_balances, mut counts) = (BTreeMap::<String, i64>::new(), [0; 3]);
    let indexes = stream::iter(0..=reports.max_index + 2 * CONCURRENCY as u64);
    for (index, result) in indexes.map(execute_transfer).buffer_unordered(4 * CONCURRENCY).collect::<Vec<_>>().await {
        let Transfer { from, to, amount, .. } = create_transfer(index);
        if let Some(reported_result) = reports.results.get(&index) {
            assert_eq!(result, *reported_result, "transfer {index}");
            let is_local = is_within_one_group(&ledger, &create_transfer(index));
            counts[if result == TransferResult::Rejected { 2 } else { usize::from(is_local) }] += 1;
        }
        if result == TransferResult::Completed {
            *expected_balances.entry(from).or_default() -= amount;
            *expected_balances.entry(to).or_default() += amount;
        }
    }
    assert!(counts.iter().all(|&count| count >= 50), "transfers across groups, within one, and rejected: {counts:?}");
    wait_for_final_balances(&ledger).await;
    let balances = stream::iter(expected_balances.keys()).then(|account| ledger.get_balance(account));
    assert!(balances.try_collect::<Vec<_>>().await.unwrap().iter().eq(expected_balances.values()));
    assert!(expected_balances.iter().all(|(account, &balance)| balance >= 0 || account == EXTERNAL_ACCOUNT));
}

/// Runs the ledger's command line on `cluster`, and returns its output or error.
async fn run_ledger(cluster: &TestCluster, arguments: &str) -> String {
    let line = format!("ledger --endpoints {} {arguments}", cluster.get_layout().endpoints.join(","));
    CommandLine::parse_from(line.split(' ')).run().await.unwrap_or_else(|error| format!("{error:#}"))
}

/// Declares the ledger, and opens `accounts`, which are separated by spaces.
async fn create_ledger(cluster: &TestCluster, accounts: &str) {
    assert_eq!(run_ledger(cluster, "init").await, "completed");
    assert_eq!(run_ledger(cluster, &format!("open {accounts}")).await, "completed");
}

/// Returns the first account from `user-{first_number}` whose group satisfies `is_expected_group`.
fn find_account(ledger: &Ledger, first_number: u32, is_expected_group: impl Fn(u32) -> bool) -> String {
    let mut accounts = (first_number..).map(|number| format!("user-{number}"));
    accounts.find(|account| is_expected_group(ledger.find_account_group(account).unwrap())).unwrap()
}

#[tokio::test]
async fn each_id_has_one_result_within_a_group_and_across_groups() {
    let cluster = TestCluster::start(2, GROUP_COUNT).await;
    let ledger = Ledger::new(cluster.connect_client().await);
    for (payer_number, is_local) in [(1000, true), (2000, false)] {
        let payer = find_account(&ledger, payer_number, |group| group == 0);
        let payee = find_account(&ledger, payer_number + 500, |group| (group == 0) == is_local);
        create_ledger(&cluster, &format!("{payer} {payee}")).await;
        for (arguments, expected_text) in [
            ("transfer --id early --from PAYER --to PAYEE --amount 30", "rejected"),
            ("transfer --id PAYER --from external --to PAYER --amount 100", "completed"),
            ("transfer --id early --from PAYER --to PAYEE --amount 30", "rejected"),
            ("transfer --id order --from PAYER --to PAYEE --amount 30", "completed"),
            ("transfer --id order --from PAYER --to PAYEE --amount 30", "completed"),
            ("transfer --id order --from PAYER --to PAYEE --amount 31", "was used for another transfer"),
            ("transfer --id order --from PAYER --to carol --amount 30", "was used for another transfer"),
            ("transfer --id zero --from PAYER --to PAYEE --amount 0", "must be positive"),
            ("transfer --id negative --from PAYER --to PAYEE --amount -30", "must be positive"),
            ("transfer --id= --from PAYER --to PAYEE --amount 30", "must have 1 to 48 bytes"),
        ] {
            let output = run_ledger(&cluster, &arguments.replace("PAYER", &payer).replace("PAYEE", &payee)).await;
            assert!(output.contains(expected_text), "{arguments}: {output}");
            wait_for_final_balances(&ledger).await;
        }
        assert_eq!(run_ledger(&cluster, &format!("balance {payer}")).await, "70");
        assert_eq!(run_ledger(&cluster, &format!("balance {payee}")).await, "30");
    }
}

#[tokio::test]
async fn payment_goes_from_authorization_to_refund_and_settlement() {
    let cluster = start_without_failover(2, GROUP_COUNT, &[]).await;
    let client = cluster.connect_client().await;
    let ledger = Ledger::new(client.clone());
    create_ledger(&cluster, "alice shop").await;
    let mut closes = BTreeMap::new();
    for (arguments, expected_text) in [
        ("transfer --id 1 --from external --to alice --amount 1000", "completed"),
        ("authorize --order a --payer alice --amount 450", "completed"),
        ("authorize --order a --payer alice --amount 600 --raise", "completed"),
        ("authorize --order b --payer alice --amount 401", "rejected"),
        ("authorize --order c --payer alice --amount 400", "completed"),
        ("audit", "-1000 in 7 accounts + 1000 held + 0 rejected + 0 in transit = 0"),
        ("void --order c --payer alice", "completed"),
        ("capture --order c --payer alice --merchant shop --amount 1", "rejected"),
        ("refund --order a --payer alice --id 1 --amount 1", "is not captured"),
        ("capture --order a --payer alice --merchant shop --amount 500", "completed"),
        ("capture --order a --payer alice --merchant shop --amount 500", "completed"),
        ("balance shop", "495"),
        ("transfer --id 2 --from external --to shop --amount 1000", "completed"),
        ("audit --at MONDAY", "0 in 7 accounts + 0 held + 0 rejected + 0 in transit = 0"),
        ("refund --order a --payer alice --id 1 --amount 300", "completed"),
        ("refund --order a --payer alice --id 1 --amount 300", "completed"),
        ("refund --order a --payer alice --id 2 --amount 201", "rejected"),
        ("balance alice", "800"),
        ("statement alice", "+1000 transfer/external/1\n-500 capture/alice/a\n+300 refund/alice/1\nbalance 800"),
        ("settle --merchant shop --at MONDAY", "rejected"),
        ("settle --merchant shop --at TUESDAY", "completed: pay out 1195"),
        ("settle --merchant shop --at TUESDAY", "completed: pay out 1195"),
        ("balance external", "-805"),
        ("authorize --order d --payer alice --amount 7", "completed"),
        ("freeze alice", "completed"),
        ("capture --order d --payer alice --merchant shop --amount 7", "rejected"),
    ] {
        // A day closes before the first command that names it.
        let mut arguments = arguments.to_owned();
        if let Some((command, day)) = arguments.split_once(" --at ") {
            arguments =
                format!("{command} --at {}", closes.entry(day.to_owned()).or_insert(super::closes::mark_time().await));
        }
        let output = run_ledger(&cluster, &arguments).await;
        assert!(output.contains(expected_text), "{arguments}: {output}");
        wait_for_final_balances(&ledger).await;
    }
    for group in 0..GROUP_COUNT {
        let before_offset = client.get_offset_range(group).await.unwrap().end;
        client.trim(TrimRequest { group, before_offset, ..Default::default() }).await.unwrap();
    }
    assert_eq!(run_ledger(&cluster, "audit").await, "-7 in 7 accounts + 7 held + 0 rejected + 0 in transit = 0");
    let request = AppendRequest::new([NewRecord::add_to_balance("account/bob", 1, None)]);
    assert_refused(client.append(request.clone()).await, ErrorCode::InvalidArgument);
    client.remove_ledger("account/").await.unwrap();
    client.append(request).await.unwrap();
    assert!(run_ledger(&cluster, "audit").await.ends_with("= 1, expected 0"));
}

#[tokio::test]
async fn refund_id_belongs_to_one_order_whatever_the_group_of_its_merchant() {
    let cluster = start_without_failover(2, GROUP_COUNT, &[]).await;
    let client = cluster.connect_client().await;
    let ledger = Ledger::new(client.clone());
    let find_group = |name: &str| client.get_metadata().find_group(format!("account/{name}").as_bytes());
    let other_merchant = (0..).map(|index| format!("cafe-{index}")).find(|name| find_group(name) != find_group("shop"));
    create_ledger(&cluster, &format!("alice shop {}", other_merchant.as_ref().unwrap())).await;
    for (arguments, expected_text) in [
        ("transfer --id 1 --from external --to alice --amount 400", "completed"),
        ("authorize --order a --payer alice --amount 200", "completed"),
        ("capture --order a --payer alice --merchant shop --amount 200", "completed"),
        ("authorize --order b --payer alice --amount 200", "completed"),
        (&format!("capture --order b --payer alice --merchant {} --amount 200", other_merchant.unwrap()), "completed"),
        ("refund --order a --payer alice --id 1 --amount 100", "completed"),
        ("refund --order b --payer alice --id 1 --amount 100", "was used for another transfer"),
        ("balance alice", "100"),
    ] {
        let output = run_ledger(&cluster, arguments).await;
        assert!(output.contains(expected_text), "{arguments}: {output}");
        wait_for_final_balances(&ledger).await;
    }
}
