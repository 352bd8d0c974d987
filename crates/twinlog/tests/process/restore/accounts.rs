//! A restored cluster has the ledgers, the rules and the payments of its backup.

use std::time::Duration;

use tempfile::TempDir;
use twinlog_client::*;
use twinlog_tools::wait::wait_until;

use super::fixture::{TestBackup, start_locked_cluster, wait_for_report};
use crate::api::closes::{mark_time, read_close};
use crate::support::{CONDITION_TIMEOUT, TestCluster, read_retained_records};

/// Pays from group 0 to group 1, and returns the state of the credit.
async fn pay(
    client: &Client,
    id: &'static str,
    payer: &'static str,
    payee: &'static str,
) -> Result<CreditState, ErrorCode> {
    let request = AppendRequest::new_transfer(Payer::new(payer), [Credit::new(payee, 60).with_group(1)]);
    let request = AppendRequest { group: Some(0), credit_wait_ms: 50_000, ..request.with_idempotency_key(id) };
    Ok(client.append(request).await.map_err(|error| error.code())?.credit_states().next().unwrap())
}

async fn change_account(client: &Client, group: u32, record: NewRecord) -> Result<(), ErrorCode> {
    let request = AppendRequest { group: Some(group), ..AppendRequest::new([record]) };
    client.append(request).await.map(drop).map_err(|error| error.code())
}

/// Declares a ledger, and logs an applied, a declined and a rejected payment, a hold and a freeze.
async fn fill_ledger(client: &Client) {
    client.declare_ledger("eur/").await.unwrap();
    for (group, key, minimum) in [(0, "eur/bank", i64::MIN), (0, "eur/alice", -100), (1, "eur/shop", 0)] {
        change_account(client, group, NewRecord::open_account(key, minimum)).await.unwrap();
    }
    assert_eq!(pay(client, "applied", "eur/alice", "eur/shop").await, Ok(CreditState::Applied));
    assert_eq!(pay(client, "declined", "eur/alice", "eur/shop").await, Err(ErrorCode::Overdraft));
    assert_eq!(pay(client, "rejected", "eur/bank", "eur/nobody").await, Ok(CreditState::Rejected));
    let hold = AppendRequest::new_hold(Payer::new("eur/alice"), NewHold::new("card", 30, Duration::from_secs(3600)));
    client.append(AppendRequest { group: Some(0), ..hold.with_idempotency_key("hold") }).await.unwrap();
    change_account(client, 0, NewRecord::set_account_state("eur/alice", AccountState::Frozen)).await.unwrap();
}

/// Returns what the records of both groups say about accounts and payments.
async fn list_ledger_fields(client: &Client) -> Vec<String> {
    let records = [read_retained_records(client, 0).await, read_retained_records(client, 1).await].concat();
    let records = records.into_iter().filter(|record| record.payment.is_some() || record.system.is_none());
    records.map(|record| format!("{:?}", (record.offset, record.account, record.debit, record.payment))).collect()
}

/// Restores a backup of `original`, and requires that it has the same records and enforces the rules of [`fill_ledger`].
async fn restore_ledger(original: TestCluster) -> (TestCluster, Client) {
    let directory = TempDir::new().unwrap();
    let backup = TestBackup::new_in_directory(&directory);
    let time = mark_time().await;
    let expected_close = read_close(&original.connect_client().await, time).await.unwrap();
    assert_eq!((&expected_close.totals[0].held_sum[..], &expected_close.totals[0].rejected_sum[..]), ("30", "60"));
    backup.copy_once(&original).await;
    let expected_fields = list_ledger_fields(&original.connect_client().await).await;
    drop(original);
    let cluster = start_locked_cluster(2).await;
    wait_for_report(backup.start_restore(&cluster, &[])).await;
    let client = cluster.connect_client().await;
    assert_eq!(list_ledger_fields(&client).await, expected_fields);

    assert_eq!(client.list_ledgers().await.unwrap(), [Ledger { prefix: "eur/".into(), missing_groups: vec![] }]);
    assert_eq!(change_account(&client, 1, NewRecord::put("eur/shop", "9")).await, Err(ErrorCode::InvalidArgument));
    assert_eq!(pay(&client, "later", "eur/alice", "eur/shop").await, Err(ErrorCode::AccountBlocked));
    assert_eq!(client.list_rejected_credits(1).await.unwrap()[0].debit.as_ref().unwrap().reference, "rejected");
    // The restore moves the hold's deadline with a later record.
    let has_moved_deadline = async || {
        read_retained_records(&client, 0)
            .await
            .iter()
            .any(|record| record.system.is_some() && record.previous_offset.is_some())
    };
    wait_until("the new deadline", CONDITION_TIMEOUT, has_moved_deadline).await.unwrap();
    assert_eq!(read_close(&client, time).await.unwrap(), expected_close);
    client.void_hold("void", 0, "card").await.unwrap();
    assert_eq!(read_close(&client, time).await.unwrap(), expected_close);
    let request = StatementRequest { group: Some(0), key: "eur/alice".into(), from_time: time, to_time: 0 };
    let statement = client.read_statement(request).await.unwrap();
    assert_eq!(
        (statement.opening_balance, statement.lines[0].kind(), statement.closing_balance),
        (-90, StatementLineKind::Void, -60)
    );
    let mut reply = client.get(GetRequest { group: Some(0), ..GetRequest::new(["eur/alice"]) }).await.unwrap();
    let alice = reply.results.remove(0).record.unwrap();
    let expected_account = Account { state: AccountState::Frozen.into(), minimum: Some(-100), held: 0 };
    assert_eq!((alice.parse_balance(), *alice.account.unwrap()), (Some(-60), expected_account));
    (cluster, client)
}

#[tokio::test]
async fn restore_keeps_the_rules_the_events_and_the_outcomes() {
    let original = TestCluster::start(2, 2).await;
    fill_ledger(&original.connect_client().await).await;
    let (_cluster, client) = restore_ledger(original).await;
    assert_eq!(pay(&client, "applied", "eur/alice", "eur/shop").await, Ok(CreditState::Applied));
    assert_eq!(pay(&client, "declined", "eur/alice", "eur/shop").await, Err(ErrorCode::Overdraft));
}

#[tokio::test]
async fn restore_from_a_base_keeps_the_rules() {
    let original = TestCluster::start(2, 2).await;
    let client = original.connect_client().await;
    fill_ledger(&client).await;
    for group in 0..2 {
        let before_offset = client.get_offset_range(group).await.unwrap().end;
        client.trim(TrimRequest { group, before_offset, ..Default::default() }).await.unwrap();
    }
    restore_ledger(original).await;
}
