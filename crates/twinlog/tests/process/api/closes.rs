//! The day's close: balances at a past time, and statements.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::join_all;
use twinlog_tools::wait::wait_until;

use crate::api::shell::Shell;
use crate::api::transfers::{find_group_with_shared_nodes, lose_payment};
use crate::api::*;

const ACCOUNT_COUNT: usize = 12;
const HOUR: Duration = Duration::from_secs(3600);

/// Returns a time that every earlier reply precedes, and no later call.
pub(crate) async fn mark_time() -> u64 {
    // The leaders' estimates of the time differ from this clock by less than the delay.
    const DELAY: Duration = Duration::from_millis(100);
    tokio::time::sleep(DELAY).await;
    let time = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    tokio::time::sleep(DELAY).await;
    time
}

pub(crate) async fn read_close(client: &Client, time: u64) -> Result<BalancesReply, Error> {
    client.read_balances(BalancesRequest { time, ..Default::default() }).await
}

/// Returns the result of `ReadBalances` as one reply.
pub(super) async fn stream_close(
    mut stub: LogClient<Channel>,
    request: BalancesRequest,
) -> Result<BalancesReply, Error> {
    let pages: Vec<_> = stub.read_balances(request).await?.into_inner().try_collect().await?;
    let (accounts, totals): (Vec<_>, Vec<_>) = pages.into_iter().map(|page| (page.accounts, page.totals)).unzip();
    Ok(BalancesReply { accounts: accounts.concat(), totals: totals.concat() })
}

/// Returns the result of `ReadStatement` as one reply.
pub(super) async fn stream_statement(
    mut stub: LogClient<Channel>,
    request: StatementRequest,
) -> Result<StatementReply, Error> {
    let pages: Vec<_> = stub.read_statement(request).await?.into_inner().try_collect().await?;
    let lines = pages.iter().flat_map(|page| page.lines.clone()).collect();
    Ok(StatementReply { lines, ..pages.last().unwrap().clone() })
}

async fn open_accounts(client: &Client, keys: impl IntoIterator<Item = String>, minimum: i64) {
    let open_account =
        async |key| client.append(AppendRequest::new([NewRecord::open_account(key, minimum)])).await.unwrap();
    join_all(keys.into_iter().map(open_account)).await;
}

async fn pay(client: &Client, reference: &str, payer: &'static str, payee: &'static str, amount: u64) {
    let request = AppendRequest::new_transfer(Payer::new(payer), [Credit::new(payee, amount)]);
    let request = AppendRequest { credit_wait_ms: 50_000, ..request.with_idempotency_key(reference.to_owned()) };
    client.append(request).await.unwrap();
}

async fn trim_group(client: &Client, group: u32, before_offset: u64) {
    client.trim(TrimRequest { group, before_offset, ..Default::default() }).await.unwrap();
}

/// Makes a payment, one to an absent account, or a hold that is captured, raised, voided or left to expire.
async fn make_payment(client: &Client, index: usize) {
    let currency = ["eur/", "jpy/"][index % 2];
    let [payer, payee] =
        [index / 2, index / 2 + 1 + index / 32 % 5].map(|number| format!("{currency}{}", number % ACCOUNT_COUNT));
    let (group, amount) = (client.get_metadata().find_group(payer.as_bytes()).unwrap(), 1 + index as u64 % 9);
    let (id, payer) = (format!("order-{index}"), Payer::new(payer));
    let create_hold = |amount, timeout| NewHold::new(id.clone(), amount, timeout);
    let requests = match index % 7 {
        0 => vec![AppendRequest::new_transfer(payer, [Credit::new(format!("{currency}absent-{}", index % 3), amount)])],
        1 => vec![AppendRequest::new_hold(payer, create_hold(amount, Duration::from_millis(300)))],
        2 => vec![
            AppendRequest::new_hold(payer, create_hold(amount, HOUR)),
            AppendRequest::new_void(group, id.clone()).with_top_up().with_hold(create_hold(amount + 2, HOUR)),
            AppendRequest::new_capture(group, id.clone(), [Credit::new(payee, amount + 1)]),
        ],
        3 => {
            vec![AppendRequest::new_hold(payer, create_hold(amount, HOUR)), AppendRequest::new_void(group, id.clone())]
        }
        _ => vec![AppendRequest::new_transfer(payer, [Credit::new(payee, amount)])],
    };
    for (step, request) in requests.into_iter().enumerate() {
        client.append(request.with_idempotency_key(format!("{id}/{step}"))).await.unwrap();
    }
}

/// Returns the accounts before `time` by applying `logs` from their start, which the product never does.
fn replay_logs(logs: &[Vec<Record>], time: u64) -> Vec<AccountBalance> {
    let mut accounts = BTreeMap::<(u32, Bytes), AccountBalance>::new();
    let (mut holds, mut credits, mut outcomes) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
    for (group, log) in (0..).zip(logs) {
        for record in log.iter().take_while(|record| record.logical_time < time) {
            outcomes.extend(record.source_group.map(|source_group| (source_group, record.sequence)));
            match record.get_system_row() {
                Some(SystemRow::Hold(hold)) => _ = holds.insert((group, &hold.id), hold),
                Some(SystemRow::ClosedHold(hold) | SystemRow::ExpiredHold(hold)) => {
                    _ = holds.remove(&(group, &hold.id))
                }
                Some(SystemRow::Outbox(outbox)) => {
                    _ = credits.insert((group, outbox.sequence), outbox.credit.as_ref().unwrap())
                }
                _ if record.system.is_some() => {}
                _ => accounts.entry((group, record.key.clone())).or_default().balance = record.parse_balance(),
            }
        }
    }
    for ((group, _), hold) in holds {
        let account = accounts.entry((group, hold.key.clone())).or_default();
        *if hold.is_rejected_credit() { &mut account.rejected } else { &mut account.held } += hold.amount;
    }
    outcomes.iter().for_each(|id| _ = credits.remove(id));
    for credit in credits.into_values() {
        accounts.entry((credit.group(), credit.key.clone())).or_default().in_transit += credit.amount;
    }
    accounts.into_iter().map(|((group, key), account)| AccountBalance { group, key, ..account }).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn close_in_a_rack_cut_never_changes_and_matches_every_statement() {
    let cluster = TestCluster::start(4, 8).await;
    let client = cluster.connect_client().await;
    for currency in ["eur/", "jpy/"] {
        client.declare_ledger(currency).await.unwrap();
        open_accounts(&client, (0..ACCOUNT_COUNT).map(|index| format!("{currency}{index}")), i64::MIN).await;
    }
    let (next_index, is_stopped, closes) = (Cell::new(0), Cell::new(false), RefCell::new(Vec::new()));
    let run_caller = async |_| {
        while !is_stopped.get() {
            make_payment(&client, next_index.replace(next_index.get() + 1)).await;
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let close_day = async || {
        let expected_index = next_index.get() + 100;
        wait_until("100 payments", CONDITION_TIMEOUT, async || next_index.get() > expected_index).await.unwrap();
        let time = mark_time().await;
        let close = read_close(&client, time).await.unwrap();
        closes.borrow_mut().push((time, close));
    };
    let run_script = async {
        close_day().await;
        for fault in ["cut --from rack-a --to rack-b", "kill --target node:1", "wipe --target node:2"] {
            cluster.inject(fault).await;
            close_day().await;
            cluster.heal_faults().await.unwrap();
            close_day().await;
            cluster.wait_until_paired(CONDITION_TIMEOUT).await.unwrap();
        }
        is_stopped.set(true);
    };
    tokio::join!(join_all((0..8).map(run_caller)), run_script);

    let (logs, mut closes) = (join_all((0..8).map(|group| read_log(&client, group))).await, closes.into_inner());
    for (time, close) in &closes {
        assert!(read_close(&client, *time).await.unwrap() == *close, "the close at {time} has changed");
    }
    // A credit that was applied at one of these times was in transit just before.
    let is_late_credit =
        |record: &&Record| record.debit.as_ref().is_some_and(|debit| debit.timestamp + 2 < record.timestamp);
    let late_credits = Vec::from_iter(logs.iter().flatten().filter(is_late_credit));
    for record in late_credits.iter().step_by(late_credits.len() / 8 + 1) {
        let request = BalancesRequest { time: record.logical_time, ..Default::default() };
        closes.push((request.time, stream_close(connect_stub(&cluster, 2), request).await.unwrap()));
    }
    closes.sort_unstable_by_key(|(time, _)| *time);
    closes.dedup_by_key(|(time, _)| *time);
    for (time, close) in &closes {
        assert_eq!(close.accounts, replay_logs(&logs, *time), "time {time}");
        let totals =
            Vec::from_iter(close.totals.iter().map(|total| (total.is_ledger, total.account_count, &total.total[..])));
        assert_eq!(totals, [(true, ACCOUNT_COUNT as u64, "0"); 2]);
    }
    let accounts = || closes.iter().flat_map(|(_, close)| &close.accounts);
    assert!(accounts().any(|account| account.in_transit > 0) && accounts().any(|account| account.held > 0));
    assert!(accounts().any(|account| account.rejected > 0));

    for [(from_time, opening), (to_time, closing)] in closes.array_windows() {
        let list_accounts = |close: &BalancesReply| {
            Vec::from_iter(close.accounts.iter().filter(|account| account.balance.is_some()).cloned())
        };
        for (opening, closing) in list_accounts(opening).into_iter().zip(list_accounts(closing)) {
            let request =
                StatementRequest { group: None, key: opening.key.clone(), from_time: *from_time, to_time: *to_time };
            let statement = client.read_statement(request).await.unwrap();
            assert_eq!((statement.opening_balance, statement.closing_balance), (opening.balance(), closing.balance()));
            let sum_lines = |get_amount: fn(&StatementLine) -> i64| statement.lines.iter().map(get_amount).sum::<i64>();
            let held_change = closing.held as i64 - opening.held as i64;
            let expected_sums = (closing.balance() - opening.balance() + held_change, held_change);
            assert_eq!((sum_lines(|line| line.amount), sum_lines(|line| line.held_change)), expected_sums);
        }
    }
}

#[tokio::test]
async fn trimmed_and_future_times_are_errors_that_name_their_cause() {
    let cluster = start_without_failover(2, 2, &[]).await;
    let client = cluster.connect_client().await;
    assert!(assert_refused(read_close(&client, 1).await, ErrorCode::InvalidArgument).message.contains("no ledger"));
    client.declare_ledger("eur/").await.unwrap();
    open_accounts(&client, ["eur/alice", "eur/bob"].map(str::to_owned), -100).await;
    let group = client.get_metadata().find_group(b"eur/alice").unwrap();
    let first_time = mark_time().await;
    pay(&client, "first", "eur/alice", "eur/bob", 5).await;
    let (end_offset, second_time) = (client.get_offset_range(group).await.unwrap().end, mark_time().await);
    pay(&client, "second", "eur/alice", "eur/bob", 7).await;
    let (third_time, close) = (mark_time().await, read_close(&client, second_time).await.unwrap());
    let read_statement = async |from_time, to_time| {
        let statement =
            client.read_statement(StatementRequest { group: None, key: "eur/alice".into(), from_time, to_time }).await;
        statement.map(|statement| (statement.opening_balance, statement.lines.len(), statement.closing_balance))
    };
    let future_time = third_time + 600_000;
    assert!(
        assert_refused(read_close(&client, future_time).await, ErrorCode::InvalidArgument).message.contains("future")
    );
    assert_refused(read_statement(first_time, future_time).await, ErrorCode::InvalidArgument);
    assert_refused(read_statement(future_time, 0).await, ErrorCode::InvalidArgument);

    let earliest_time = read_log(&client, group).await[end_offset as usize - 1].logical_time + 1;
    trim_group(&client, group, end_offset).await;
    // No record before the time is left, and the trim is after it.
    assert_eq!(read_close(&client, second_time).await.unwrap(), close);
    assert_eq!(read_statement(second_time, 0).await, Ok((-5, 1, -12)));
    assert_eq!(read_statement(second_time, second_time + 1).await, Ok((-5, 0, -5)));
    assert_eq!(read_statement(third_time, 0).await, Ok((-12, 0, -12)));
    read_close(&client, earliest_time).await.unwrap();
    for error in
        [read_close(&client, earliest_time - 1).await.unwrap_err(), read_statement(0, third_time).await.unwrap_err()]
    {
        assert!(
            error.code() == ErrorCode::OffsetOutOfRange && error.message.ends_with(&format!("({earliest_time})")),
            "{error}"
        );
    }
}

/// A seal of the future leaves the logical times that a fast clock does.
#[tokio::test]
async fn payments_of_a_group_whose_logical_time_is_ahead_count_later_at_both_ends() {
    let cluster = start_without_failover(2, 2, &[]).await;
    let client = cluster.connect_client().await;
    let pay_from_group = async |id: &'static str, group: u32, amount| {
        let credit = Credit::new("a/shop", amount).with_group(1 - group);
        let request = AppendRequest::new_transfer(Payer::new_external("a/bank"), [credit]).with_idempotency_key(id);
        client.append(AppendRequest { group: Some(group), credit_wait_ms: 50_000, ..request }).await.unwrap();
    };
    client.seal(SealRequest { logical_time: mark_time().await + 3_600_000, ..Default::default() }).await.unwrap();
    pay_from_group("in-transit", 1, 3).await;
    pay_from_group("later", 0, 5).await;
    let request = BalancesRequest { time: mark_time().await, prefixes: vec!["a/".into()], ..Default::default() };
    let statement = StatementRequest { group: Some(0), key: "a/shop".into(), from_time: 0, to_time: request.time };
    let expected_accounts = [
        AccountBalance { group: 0, key: "a/shop".into(), in_transit: 3, ..Default::default() },
        AccountBalance { group: 1, key: "a/bank".into(), balance: Some(-3), ..Default::default() },
    ];
    assert_eq!(client.read_balances(request).await.unwrap().accounts, expected_accounts);
    assert_eq!(client.read_statement(statement).await.unwrap().lines, []);
}

#[tokio::test]
async fn day_closes_on_full_disks() {
    let cluster = start_without_failover(2, 1, &[]).await;
    let client = cluster.connect_client().await;
    client.declare_ledger("eur/").await.unwrap();
    open_accounts(&client, ["eur/alice", "eur/bob"].map(str::to_owned), -100).await;
    pay(&client, "first", "eur/alice", "eur/bob", 5).await;
    let report_no_space = async |node_id| cluster.inject(&format!("disk_full --target node:{node_id}")).await;
    join_all([0, 1].map(report_no_space)).await;
    let is_full = async || {
        let result = client.with_timeout(Duration::from_secs(1)).append(create_put("key", 1)).await;
        result.is_err_and(|error| error.code() == ErrorCode::DiskFull)
    };
    wait_until("the refusal of appends", CONDITION_TIMEOUT, is_full).await.unwrap();
    let close = read_close(&client, mark_time().await).await.unwrap();
    assert_eq!(Vec::from_iter(close.accounts.iter().map(AccountBalance::balance)), [-5, 5]);
}

#[tokio::test]
async fn overwritten_balance_outside_a_ledger_is_found_or_an_error() {
    let cluster = start_without_failover(2, 1, &[]).await;
    let client = cluster.connect_client().await;
    for (key, value) in [("a/put", "3"), ("a/deleted", "4"), ("a/text", "hello")] {
        client.append(create_put(key, value)).await.unwrap();
    }
    let request = BalancesRequest { time: mark_time().await, prefixes: vec!["a/".into()], ..Default::default() };
    let records = [NewRecord::put("a/put", "hello"), NewRecord::delete("a/deleted"), NewRecord::put("a/text", "9")];
    client.append(create_append(records)).await.unwrap();
    let close = client.read_balances(request.clone()).await.unwrap();
    let balances =
        Vec::from_iter(close.accounts.iter().map(|account| (convert_to_text(&account.key), account.balance())));
    assert_eq!(balances, [("a/deleted".into(), 4), ("a/put".into(), 3)]);
    let create_statement =
        |key: &'static str| StatementRequest { key: key.into(), from_time: request.time, ..Default::default() };
    assert_eq!(client.read_statement(create_statement("a/deleted")).await.unwrap().lines[0].amount, -4);
    assert_refused(client.read_statement(create_statement("a/put")).await, ErrorCode::NotABalance);
    trim_group(&client, 0, 3).await;
    assert_refused(client.read_statement(create_statement("a/deleted")).await, ErrorCode::OffsetOutOfRange);
    assert_refused(client.read_balances(request).await, ErrorCode::OffsetOutOfRange);
}

#[tokio::test]
async fn time_at_which_a_lost_debit_had_its_credit_is_an_error() {
    let shell = Shell::new(TestCluster::start(4, 8).await);
    let (cluster, client) = (&shell.cluster, shell.cluster.connect_client().await);
    let lost_group = find_group_with_shared_nodes(&client.get_metadata(), 0);
    let create_payment = |id: &'static str, group, payee_group, amount| {
        let request = AppendRequest::new_transfer(
            Payer::new_external("a/bank"),
            [Credit::new("a/shop", amount).with_group(payee_group)],
        );
        AppendRequest { group: Some(group), credit_wait_ms: 50_000, ..request.with_idempotency_key(id) }
    };
    let first_time = mark_time().await;
    client.append(create_payment("reversed", lost_group, 0, 3)).await.unwrap();
    let second_time = mark_time().await;
    let (lost_groups, node_id) = lose_payment(cluster, &client, create_payment("replayed", 0, lost_group, 5)).await;
    let groups = lost_groups.join(",");
    let recovery =
        format!("cluster recover --group {groups} --keep-node {node_id} --accept-data-loss --skip-repair --timeout 2m");
    wait_until("the recovery", CONDITION_TIMEOUT, async || shell.run_with_input(&recovery, b"").status.success())
        .await
        .unwrap();
    let read_total = async |time| {
        let close =
            client.read_balances(BalancesRequest { time, prefixes: vec!["a/".into()], ..Default::default() }).await;
        close.map(|close| (close.totals[0].account_count, close.totals[0].total.clone()))
    };
    assert!(assert_refused(read_total(first_time).await, ErrorCode::Unavailable).message.contains("credits repair"));
    wait_until("the repair", CONDITION_TIMEOUT, async || shell.run_with_input("credits repair", b"").status.success())
        .await
        .unwrap();
    assert_eq!(read_total(first_time).await, Ok((0, "0".into())));
    assert!(assert_refused(read_total(second_time).await, ErrorCode::GenerationMismatch).message.contains("reversed"));
    assert_eq!(read_total(mark_time().await).await, Ok((3, "0".into())));
}

#[tokio::test(flavor = "multi_thread")]
async fn statement_that_exceeds_the_kept_pages_has_every_line_in_order() {
    let cluster = start_without_failover(2, 1, &[]).await;
    let client = cluster.connect_client().await;
    let headers = vec![Header { key: "text".into(), value: vec![b'x'; 2000].into() }];
    let record = NewRecord { headers, ..NewRecord::add_to_balance("shop", 1, None) };
    for _ in 0..10 {
        client.append(create_append(vec![record.clone(); 500])).await.unwrap();
    }
    let request = StatementRequest { key: "shop".into(), ..Default::default() };
    let statement = client.read_statement(request.clone()).await.unwrap();
    assert!(statement.lines.iter().map(|line| line.balance).eq(1..=5000));
    assert!(stream_statement(connect_stub(&cluster, 1), request).await.unwrap() == statement);
}

#[tokio::test]
async fn commands_print_one_purchase_and_keep_text_from_becoming_a_formula() {
    let shell = Shell::new(start_without_failover(2, 1, &[]).await);
    for command in [
        "ledger add eur/",
        "account open eur/people/alice --minimum -100",
        "account open eur/shop",
        "hold create card --from eur/people/alice --amount 50 --expires-in 1h --idempotency-key authorize",
        "hold adjust card --from eur/people/alice --amount 70 --expires-in 1h --idempotency-key raise",
    ] {
        shell.get_text(command);
    }
    let time = mark_time().await;
    for _ in 0..2 {
        shell.get_text(
            "hold capture card --from eur/people/alice --to eur/shop --amount 77 --top-up --idempotency-key =1+1",
        );
    }
    let statement = shell.get_text("statement eur/people/alice --csv --time-zone Asia/Kolkata");
    let rows = Vec::from_iter(statement.lines().map(|line| line.split_once(',').unwrap()));
    let expected_rows = [
        "kind,amount,held_change,balance,reference,counterparty,hold,headers,offset",
        r#""opening",,,0,,,,,"#,
        r#""other",0,0,0,,,,,0"#,
        r#""hold",0,50,-50,"authorize",,"card",,2"#,
        r#""hold",0,20,-70,"raise",,"card",,6"#,
        r#""capture",-77,-70,-77,"'=1+1","eur/shop","card",,10"#,
        r#""closing",,,-77,,,,,"#,
    ];
    assert_eq!(Vec::from_iter(rows.iter().map(|(_, row)| *row)), expected_rows);
    assert!(rows[2].0.ends_with("+05:30\""), "{statement}");
    assert!(shell.get_text(&format!("statement eur/shop --from-time {time} --json")).contains(r#""reference":"=1+1""#));

    let expected_text = "row\tgroup\tkey\taccounts\tbalance\theld\trejected\tin_transit\ttotal\n\
        account\t0\teur/people/alice\t\t-70\t70\t0\t0\t0\naccount\t0\teur/shop\t\t0\t0\t0\t0\t0\n\
        total\t\teur/\t2\t-70\t70\t0\t0\t0\ntotal\t\teur/people/\t1\t-70\t70\t0\t0\t0\n";
    assert_eq!(shell.get_text(&format!("balances --at {time} --totals-by-prefix 1")), expected_text);
    shell.get_text("append --key usd/stray --add 5");
    shell.get_text("ledger add usd/");
    let time = mark_time().await;
    assert_eq!(shell.get_json(&format!("balances --at {time} --summary --prefix eur/shop"))["total"], 77);
    for (command, expected_text) in [
        (&format!("balances --at {time}")[..], "the ledger usd/ has 5 in 1 accounts"),
        (&format!("balances --at {time} --prefix eur/ --prefix eur/shop"), "overlap"),
        ("balances --at 9000-01-01", "in the future"),
        ("balances --at 2027-01-01 --time-zone Mars/Olympus", "Mars/Olympus"),
        ("statement eur/shop --from-time 2020-02-01 --to-time 2020-01-01", "--to-time must be after"),
    ] {
        shell.assert_fails(command, expected_text);
    }
}
