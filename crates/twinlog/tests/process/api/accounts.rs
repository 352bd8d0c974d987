//! Ledgers, the rules of accounts, and the identity of payments.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use twinlog_tools::wait::wait_until;

use crate::api::shell::Shell;
use crate::api::*;

const CURRENCIES: [&str; 2] = ["eur/", "jpy/"];
const ACCOUNT_COUNT: usize = 8;
const FROZEN_ACCOUNT: &str = "eur/0";
const HOUR: Duration = Duration::from_secs(3600);

/// Pays among the accounts of each currency, and remembers what each caller was told.
struct PaymentLoad {
    client: Client,
    /// By reference.
    payments: RefCell<BTreeMap<Vec<u8>, Payment>>,
    next_index: Cell<usize>,
    is_stopped: Cell<bool>,
}

impl PaymentLoad {
    /// Creates the accounts without a ledger.
    async fn start(cluster: &TestCluster) -> Self {
        let (payments, next_index, is_stopped) = Default::default();
        let load = Self { client: cluster.connect_client().await, payments, next_index, is_stopped };
        for (currency, index) in CURRENCIES.iter().flat_map(|currency| [currency; ACCOUNT_COUNT].into_iter().zip(0..)) {
            let (bank, account) = (Payer::new_external(format!("{currency}bank")), format!("{currency}{index}"));
            assert_eq!(load.send_payment(format!("deposit-{account}"), bank, account, 1000).await, None);
        }
        load
    }

    /// Returns the code of the decline.
    async fn send_payment(&self, reference: String, payer: Payer, payee: String, amount: u64) -> Option<ErrorCode> {
        let group = self.client.get_metadata().find_group(payee.as_bytes()).unwrap();
        let credits = vec![Credit::new(payee, amount).with_group(group)];
        let result = self.client.transfer(reference.clone(), payer.clone(), credits.clone()).await;
        let decline =
            result.err().inspect(|error| assert!(error.is_logged_in_generation(), "{error}")).map(|error| error.code());
        let (reference, code) = (reference.into(), decline.unwrap_or_default().into());
        let payment = Payment { reference, payer: payer.key, amount, credits, decline: code, ..Default::default() };
        self.payments.borrow_mut().insert(payment.reference.to_vec(), payment);
        decline
    }

    async fn run_until_stopped(&self) {
        let run_caller = async |_| {
            while !self.is_stopped.get() {
                let index = self.next_index.replace(self.next_index.get() + 1);
                let [payer, payee] = [index / 2 % ACCOUNT_COUNT, (index / 2 + 1 + index / 16 % 7) % ACCOUNT_COUNT]
                    .map(|account| format!("{}{account}", CURRENCIES[index % 2]));
                let amount = if index.is_multiple_of(13) { 1_000_000 } else { 1 + index as u64 % 5 };
                self.send_payment(format!("payment-{index}"), Payer::new(payer), payee, amount).await;
            }
        };
        join_all((0..16).map(run_caller)).await;
    }

    /// Waits until every account has paid a few more times.
    async fn wait_for_progress(&self) {
        let expected_count = self.payments.borrow().len() + 300;
        let has_progressed = async || self.payments.borrow().len() >= expected_count;
        wait_until("300 more payments", CONDITION_TIMEOUT, has_progressed).await.unwrap();
    }

    /// Keeps `fault` for some payments, and waits until every group is paired again.
    async fn pass_through_fault(&self, cluster: &TestCluster, fault: &str, action: impl Future<Output = ()>) {
        cluster.inject(fault).await;
        action.await;
        self.wait_for_progress().await;
        cluster.heal_faults().await.unwrap();
        cluster.wait_until_paired(CONDITION_TIMEOUT).await.unwrap();
    }

    /// Returns the snapshots of [`CURRENCIES`], each of which must sum to 0.
    async fn read_balanced_snapshots(&self) -> Vec<Snapshot> {
        let snapshots = join_all(CURRENCIES.map(|currency| self.client.read_snapshot(currency))).await;
        let snapshots = Vec::from_iter(snapshots.into_iter().map(Result::unwrap));
        for trial_balance in snapshots.iter().map(Snapshot::compute_trial_balance) {
            assert_eq!((trial_balance.account_count, trial_balance.compute_total()), (9, 0), "{trial_balance}");
        }
        snapshots
    }

    async fn wait_for_credits(&self) {
        let has_none_in_transit = async || {
            let snapshots = self.read_balanced_snapshots().await;
            snapshots.iter().all(|snapshot| snapshot.compute_trial_balance().in_transit_sum == 0)
        };
        wait_until("all credits", CONDITION_TIMEOUT, has_none_in_transit).await.unwrap();
    }
}

async fn change_account(client: &Client, record: NewRecord) -> AppendReply {
    client.append(AppendRequest::new([record])).await.unwrap()
}

#[tokio::test]
async fn account_that_is_frozen_under_load_moves_no_money_through_a_rack_cut() {
    let cluster = TestCluster::start(4, 8).await;
    let load = PaymentLoad::start(&cluster).await;
    let (client, freeze) = (&load.client, RefCell::new(AppendReply::default()));
    let run_script = async {
        load.wait_for_progress().await;
        join_all(CURRENCIES.map(async |currency| client.declare_ledger(currency).await.unwrap())).await;
        load.wait_for_progress().await;
        assert_eq!(load.read_balanced_snapshots().await[0].compute_trial_balance().rejected_sum, 0);
        let freeze_account = async {
            freeze.replace(
                change_account(client, NewRecord::set_account_state(FROZEN_ACCOUNT, AccountState::Frozen)).await,
            );
        };
        load.pass_through_fault(&cluster, "cut --from rack-a --to rack-b", freeze_account).await;
        let fault = format!("kill --target node:{}", freeze.borrow().header.unwrap().leader_node_id);
        load.pass_through_fault(&cluster, &fault, async {}).await;
        load.read_balanced_snapshots().await;
        load.is_stopped.set(true);
    };
    tokio::join!(load.run_until_stopped(), run_script);
    load.wait_for_credits().await;

    let freeze = freeze.into_inner();
    let group = freeze.header.unwrap().group;
    let log = read_log(client, group).await;
    let later_records = &log[freeze.first_offset as usize + 1..];
    assert_eq!(later_records.iter().find(|record| record.key == FROZEN_ACCOUNT), None);
    let later_payments = later_records.iter().flat_map(|record| &record.payment);
    let declines = Vec::from_iter(later_payments.filter(|payment| payment.payer == FROZEN_ACCOUNT));
    assert!(declines.len() > 10 && declines.iter().all(|payment| payment.decline() == ErrorCode::AccountBlocked));

    // Each payment to the account has reached it before the freeze, or is a rejected credit that names its payer.
    let (rejected_credits, payments) = (client.list_rejected_credits(group).await.unwrap(), load.payments.take());
    let credits = log.iter().filter(|record| record.key == FROZEN_ACCOUNT).flat_map(|record| &record.debit);
    let debits = credits.chain(rejected_credits.iter().flat_map(|hold| &hold.debit));
    let mut arrivals = Vec::from_iter(debits.map(|debit| (&debit.reference, &debit.payer)));
    arrivals.sort_unstable();
    let expected = payments.values().filter(|payment| payment.decline == 0 && payment.credits[0].key == FROZEN_ACCOUNT);
    assert_eq!(arrivals, Vec::from_iter(expected.map(|payment| (&payment.reference, &payment.payer))));
    assert!(rejected_credits.len() > 10, "{rejected_credits:?}");
}

#[tokio::test]
async fn feed_alone_reproduces_every_payment_and_decline_through_failovers() {
    let cluster = TestCluster::start(4, 8).await;
    let load = PaymentLoad::start(&cluster).await;
    let (client, events) = (&load.client, RefCell::new(BTreeMap::new()));
    client.declare_ledger(CURRENCIES[0]).await.unwrap();
    let consume_feed = async {
        let mut consumer = client.consume(ConsumeRequest::default()).unwrap();
        loop {
            for record in consumer.receive_pages().await.unwrap().into_iter().flat_map(|page| page.records) {
                let Some(payment) = record.payment else { continue };
                assert_eq!(events.borrow_mut().insert(payment.reference.to_vec(), *payment), None);
            }
        }
    };
    let run_script = async {
        for fault in ["kill --target node:0", "pause --target node:3", "cut --from rack-a --to rack-b"] {
            load.wait_for_progress().await;
            load.pass_through_fault(&cluster, fault, async {}).await;
        }
        load.is_stopped.set(true);
    };
    let run_load = async {
        tokio::join!(load.run_until_stopped(), run_script);
        let has_all_events = async || events.borrow().len() >= load.payments.borrow().len();
        wait_until("an event for each payment", CONDITION_TIMEOUT, has_all_events).await.unwrap();
    };
    tokio::select!(() = consume_feed => {}, () = run_load => {});
    let events = events.into_inner();
    assert!(events == *load.payments.borrow(), "the feed differs from the replies");
    assert!(events.values().filter(|payment| payment.decline() == ErrorCode::Overdraft).count() > 100);

    let mut expected_balances = BTreeMap::new();
    for Payment { payer, amount, credits, .. } in events.values().filter(|payment| payment.decline == 0) {
        *expected_balances.entry(payer.clone()).or_default() -= *amount as i64;
        *expected_balances.entry(credits[0].key.clone()).or_default() += *amount as i64;
    }
    load.wait_for_credits().await;
    let groups = load.read_balanced_snapshots().await.into_iter().flat_map(|snapshot| snapshot.groups);
    let balances =
        groups.flat_map(|group| group.records).map(|record| (record.key.clone(), record.parse_balance().unwrap()));
    assert_eq!(BTreeMap::from_iter(balances), expected_balances);
    for payment in events.values().step_by(97) {
        let group = client.get_metadata().find_group(&payment.payer).unwrap();
        let outcome = client.get_outcome(group, payment.reference.clone()).await.unwrap().unwrap();
        assert_eq!((outcome.decline, outcome.first_offset.is_some()), (payment.decline, payment.decline == 0));
    }
}

#[tokio::test]
async fn credit_that_is_in_transit_at_the_declaration_still_creates_its_account() {
    let cluster = start_without_failover(4, 8, &[]).await;
    let client = cluster.connect_client().await;
    let group = super::transfers::find_group_with_shared_nodes(&client.get_metadata(), 0);
    let declare_ledger = async |group| {
        let request = LedgersRequest { group, change: Some(LedgerChange::Add("eur/".into())), ..Default::default() };
        LedgersReply::try_from(client.execute(request, CONDITION_TIMEOUT).await).unwrap()
    };
    let get_credit_state = async |payee: &'static str| {
        let request =
            AppendRequest::new_transfer(Payer::new_external("eur/bank"), [Credit::new(payee, 5).with_group(group)]);
        let request = AppendRequest { group: Some(0), credit_wait_ms: 50_000, ..request.with_idempotency_key(payee) };
        client.append(request).await.unwrap().credit_states().next().unwrap()
    };
    declare_ledger(group).await;
    assert_eq!(client.list_ledgers().await.unwrap()[0].missing_groups.len(), 7);
    assert_eq!(get_credit_state("eur/early").await, CreditState::Applied);
    declare_ledger(0).await;
    assert_eq!(get_credit_state("eur/late").await, CreditState::Rejected);
}

#[tokio::test]
async fn declaration_waits_for_two_copies() {
    let shell = Shell::new(TestCluster::start(2, 1).await);
    shell.cluster.inject("kill --target node:1").await;
    shell.get_text("append --key other value --timeout 2m");
    shell.assert_fails("ledger add eur/ --timeout 5s", "repeat this command");
    shell.cluster.heal_faults().await.unwrap();
    shell.get_text("ledger add eur/ --timeout 2m");
}

#[tokio::test]
async fn repair_declares_a_lost_ledger_again_and_replays_a_credit_to_a_frozen_account() {
    let shell = Shell::new(TestCluster::start(4, 8).await);
    let (cluster, client) = (&shell.cluster, shell.cluster.connect_client().await);
    client.declare_ledger("eur/").await.unwrap();
    let group = super::transfers::find_group_with_shared_nodes(&client.get_metadata(), 0);
    let open_account =
        |group, key| AppendRequest { group: Some(group), ..AppendRequest::new([NewRecord::open_account(key, -9)]) };
    client.append(open_account(0, "eur/bank")).await.unwrap();
    client.append(open_account(group, "eur/shop")).await.unwrap();
    let payment = AppendRequest::new_transfer(Payer::new("eur/bank"), [Credit::new("eur/shop", 5).with_group(group)]);
    let (lost_groups, node_id) =
        super::transfers::lose_payment(cluster, &client, payment.with_idempotency_key("lost")).await;
    let groups = lost_groups.join(",");
    let recovery =
        format!("cluster recover --group {groups} --keep-node {node_id} --accept-data-loss --skip-repair --timeout 2m");
    let has_recovered = async || shell.run_with_input(&recovery, b"").status.success();
    wait_until("the recovery", CONDITION_TIMEOUT, has_recovered).await.unwrap();
    client.change_group_ledgers(group, LedgerChange::Add("eur/".into())).await.unwrap();
    shell.get_text(&format!("account open eur/shop --group {group} --state frozen"));
    shell.assert_fails("ledger list --timeout 2m", "some groups do not enforce a ledger");

    let has_repaired = async || shell.run_with_input("credits repair", b"").status.success();
    wait_until("the repair", CONDITION_TIMEOUT, has_repaired).await.unwrap();
    assert_eq!(shell.get_text("ledger list --timeout 2m"), "eur/\n");
    let credit = read_log(&client, group).await.into_iter().rfind(|record| record.key == "eur/shop").unwrap();
    assert_eq!((credit.parse_balance(), credit.debit.unwrap().reference), (Some(5), "lost".into()));
    shell.assert_fails(&format!("append --group {group} --key eur/shop 9"), "INVALID_ARGUMENT");
}

#[tokio::test]
async fn card_purchase_is_raised_and_captured_with_a_tip_once() {
    let cluster = start_without_failover(2, 1, &[]).await;
    let client = cluster.connect_client().await;
    client.declare_ledger("eur/").await.unwrap();
    change_account(&client, NewRecord::open_account("eur/alice", -100)).await;
    change_account(&client, NewRecord::open_account("eur/shop", 0)).await;
    let create_hold = |amount| NewHold::new("purchase", amount, HOUR);
    let create_raise = |amount| AppendRequest::new_void(0, "purchase").with_top_up().with_hold(create_hold(amount));
    let create_capture = || AppendRequest::new_capture(0, "purchase", [Credit::new("eur/shop", 77)]);
    for (reference, request, expected_decline, expected_balance, expected_held) in [
        ("authorize", AppendRequest::new_hold(Payer::new("eur/alice"), create_hold(50)), None, -50, 50),
        ("raise", create_raise(70), None, -70, 70),
        ("uncovered", create_raise(101), Some(ErrorCode::Overdraft), -70, 70),
        ("exceeded", create_capture(), Some(ErrorCode::HoldExceeded), -70, 70),
        ("capture", create_capture().with_top_up(), None, -77, 0),
    ] {
        for _ in 0..2 {
            let result = client.append(request.clone().with_idempotency_key(reference)).await;
            let alice = client.get(GetRequest::new(["eur/alice"])).await.unwrap().results.remove(0).record.unwrap();
            assert_eq!(
                (result.err().map(|error| error.code()), alice.parse_balance(), alice.account.unwrap().held),
                (expected_decline, Some(expected_balance), expected_held),
                "{reference}"
            );
        }
    }
    let payments = read_log(&client, 0).await.into_iter().flat_map(|record| record.payment);
    let purchases = payments.filter(|payment| payment.decline == 0 && payment.amount > 0);
    let expected = [("capture".into(), "eur/alice".into(), 77)];
    assert_eq!(Vec::from_iter(purchases.map(|payment| (payment.reference, payment.payer, payment.amount))), expected);
}

#[tokio::test]
async fn rejected_refund_does_not_name_the_first_payee_as_its_payer() {
    let cluster = start_without_failover(2, 1, &[]).await;
    let client = cluster.connect_client().await;
    client.declare_ledger("eur/").await.unwrap();
    change_account(&client, NewRecord::open_account("eur/alice", -100)).await;
    client.transfer("order", Payer::new("eur/alice"), [Credit::new("eur/bob", 10)]).await.unwrap();
    change_account(&client, NewRecord::set_account_state("eur/alice", AccountState::Frozen)).await;
    let credit = client.list_rejected_credits(0).await.unwrap().remove(0);
    client.refund_rejected_credit(0, &credit, credit.get_payer().unwrap().clone()).await.unwrap();
    let refund = client.list_rejected_credits(0).await.unwrap().remove(0);
    assert_eq!((&refund.key[..], refund.get_payer()), (&b"eur/alice"[..], None));
    assert_eq!(refund.debit.unwrap().reference, credit.id);
}

#[tokio::test]
async fn hold_expires_into_a_frozen_account() {
    let cluster = TestCluster::start(2, 1).await;
    let client = cluster.connect_client().await;
    client.declare_ledger("eur/").await.unwrap();
    change_account(&client, NewRecord::open_account("eur/alice", -100)).await;
    let hold = NewHold::new("order", 30, Duration::from_secs(2));
    client.create_hold("authorize", Payer::new("eur/alice"), hold).await.unwrap();
    change_account(&client, NewRecord::set_account_state("eur/alice", AccountState::Frozen)).await;
    let has_returned = async || get_key(&client, "eur/alice").await.unwrap().1 == "0";
    wait_until("the return of the hold", CONDITION_TIMEOUT, has_returned).await.unwrap();
    change_account(&client, NewRecord::set_account_state("eur/alice", AccountState::Closed)).await;
}

#[tokio::test]
async fn commands_enforce_the_rules_and_repeats_keep_their_outcomes() {
    let shell = Shell::new(start_without_failover(2, 4, &[]).await);
    let pay = |payer: &str, payee: &str, amount: u64, id: &str| {
        format!("transfer --from {payer} --to {payee} --amount {amount} --idempotency-key {id} --wait 50s")
    };
    let early_put = "append --key eur/old 7 --idempotency-key early";
    for (arguments, is_success, expected_text) in [
        (early_put, true, "offset"),
        ("account open eur/alice", false, "INVALID_ARGUMENT"),
        ("ledger add eur/", true, "eur/ is a ledger in all 4 groups"),
        ("ledger add eur/", true, "eur/ is a ledger in all 4 groups"),
        ("ledger add eur/cards/", false, "overlap"),
        ("ledger add jpy/", true, "jpy/"),
        ("ledger list", true, "eur/\njpy/\n"),
        (early_put, true, "earlier"),
        ("account get eur/old", true, "balance 7, held 0, open, the minimum of each payer"),
        ("account open eur/bank --external", true, "opened eur/bank in group"),
        ("account open eur/alice", true, "opened"),
        ("account open eur/bob --minimum -20", true, "opened"),
        ("account open eur/fees --all-groups", true, "opened eur/fees in 4 groups"),
        ("account open eur/alice", false, "ACCOUNT_EXISTS"),
        ("account set eur/nobody --state frozen", false, "ACCOUNT_NOT_FOUND"),
        ("account set eur/alice", false, "set --state"),
        (&pay("eur/bank", "eur/alice", 100, "deposit"), true, ": applied"),
        ("append --key eur/alice 900", false, "INVALID_ARGUMENT"),
        ("append --key eur/alice --add 900", false, "INVALID_ARGUMENT"),
        (&pay("eur/alice", "jpy/alice", 1, "mixed"), false, "INVALID_ARGUMENT"),
        (&pay("eur/alice", "plain", 1, "outward"), false, "INVALID_ARGUMENT"),
        (&pay("plain --external", "eur/alice", 1, "inward"), false, "INVALID_ARGUMENT"),
        (&pay("eur/nobody --external", "eur/alice", 1, "absent"), false, "ACCOUNT_NOT_FOUND"),
        (&pay("eur/bob --external", "eur/alice", 21, "below"), false, "OVERDRAFT"),
        (&pay("eur/bob", "eur/alice", 20, "facility"), true, "payer's balance -20"),
        ("hold create card --from eur/alice --amount 50 --expires-in 1h --idempotency-key hold", true, "balance 70"),
        ("hold adjust card --from eur/alice --amount 70 --expires-in 1h --idempotency-key raise", true, "copies"),
        ("account set eur/alice --state no-debits", true, "changed eur/alice"),
        ("account get eur/alice", true, "balance 50, held 70, no-debits, minimum 0"),
        (&pay("eur/alice", "eur/bob", 1, "blocked"), false, "ACCOUNT_BLOCKED"),
        (
            "hold capture card --from eur/alice --to eur/bob --amount 1 --idempotency-key stopped",
            false,
            "ACCOUNT_BLOCKED",
        ),
        (&pay("eur/bank", "eur/alice", 1, "second"), true, ": applied"),
        ("account set eur/alice --state closed", false, "ACCOUNT_NOT_EMPTY"),
        ("account set eur/alice --state open", true, "changed"),
        (&pay("eur/alice", "eur/bob", 1, "blocked"), false, "ACCOUNT_BLOCKED"),
        (
            "hold capture card --from eur/alice --to eur/bob --amount 77 --top-up --idempotency-key tip --wait 50s",
            true,
            ": applied",
        ),
        ("account set eur/bank --state frozen", true, "changed"),
        (&pay("eur/bank", "eur/alice", 100, "deposit"), true, "the result of an earlier"),
        ("outcome deposit --from eur/bank", true, "applied at offset"),
        ("outcome blocked --from eur/alice", true, "declined with ACCOUNT_BLOCKED"),
        ("outcome unused --from eur/alice", true, "absent"),
        ("history eur/bob", true, "payer eur/alice, reference tip"),
        (&pay("eur/alice", "eur/misspelled", 4, "typo"), true, "rejected"),
        ("scan --all --summary --prefix eur/", true, "3 in 8 accounts + 0 held + 4 rejected + 0 in transit = 7"),
    ] {
        match is_success {
            true => {
                assert!(shell.get_text(arguments).contains(expected_text), "{arguments}: {}", shell.get_text(arguments))
            }
            false => shell.assert_fails(arguments, expected_text),
        }
    }
    let events = shell.get_text("tail --all --payments --last 100 --count 14");
    for line in ["blocked\tACCOUNT_BLOCKED\teur/alice\t1\t1 to eur/bob", "tip\tAPPLIED\teur/alice\t77\tfrom hold card"]
    {
        assert_eq!(events.matches(line).count(), 1, "{line}: {events}");
    }
    let rejected = shell.get_json("credits rejected");
    let refund = format!("credits refund {} --group {}", rejected["id"].as_str().unwrap(), rejected["group"]);
    assert!(shell.get_text(&refund).contains("4 to eur/alice"));
    shell.get_text("ledger remove eur/ --group 1");
    shell.get_text("append --group 1 --key eur/fees 900");
    shell.assert_fails("append --group 2 --key eur/fees 900", "INVALID_ARGUMENT");
    shell.assert_fails("ledger list", "some groups do not enforce a ledger");
    shell.get_text("ledger remove eur/");
    assert_eq!(shell.get_text("ledger list"), "jpy/\n");
}
