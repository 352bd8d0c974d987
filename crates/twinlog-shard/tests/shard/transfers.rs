//! Transfers, holds and seals between the groups 0 and 1. The simulator adds faults and further nodes.

use std::time::Duration;

use twinlog_consensus::{CommitMode, GroupId};
use twinlog_proto::v1::CreditState::{Applied, Pending, Rejected};
use twinlog_proto::v1::{
    self as api, AppendRequest, Credit, CreditState, ErrorCode, NewHold, NewRecord, Payer, call::Request,
    call_reply::Result as Reply, system_record::Row,
};
use twinlog_shard::{Input, Output, ShardConfig};
use twinlog_storage::StorageConfig;

use crate::pair::{START_UNIX_MS, ShardPair};
use crate::{COMMIT_TIME, FOLLOWER, LEADER, create_payment};

const SECOND: Duration = Duration::from_secs(1);

/// Returns a transfer from the external account of group 0.
fn create_transfer(key: &str, credits: impl IntoIterator<Item = Credit>) -> AppendRequest {
    let request = AppendRequest::new_transfer(Payer::new_external("bank"), credits);
    AppendRequest { group: Some(0), credit_wait_ms: 100, ..request.with_idempotency_key(key.to_owned()) }
}

fn create_credit(group: u32, key: &'static str, amount: u64) -> Credit {
    Credit::new(key, amount).with_group(group)
}

fn create_hold(id: &str, amount: u64, timeout: Duration) -> AppendRequest {
    create_transfer(&format!("open-{id}-{amount}"), []).with_hold(NewHold::new(id.to_owned(), amount, timeout))
}

/// Returns a channel message of node 0 in `cluster_id`, whose checksum has `flipped_bits`.
fn create_channel_message(cluster_id: u64, items: &[u8], flipped_bits: u32) -> Request {
    let mut message = [&[5][..], &cluster_id.to_le_bytes(), &[0; 4], items].concat();
    message.extend((twinlog_core::compute_checksum(&message) ^ flipped_bits).to_le_bytes());
    Request::Deliver(api::DeliverRequest { message: message.into(), ..Default::default() })
}

/// Returns the delivery of 30 from generation 1 of group 1 to `bob` in group 0.
fn create_delivery() -> Request {
    create_channel_message(1, b"\0\x01\x01\0\x01\0\0\x01\0\x01\x01\x01\x01\x05\x3c\x03bob", 0)
}

impl ShardPair {
    /// Gives the leader metadata in which group 1 has generation 2.
    fn report_recovery_of_source(&mut self) {
        let mut metadata = self.runtime.block_on(self.witness.get_metadata()).unwrap().unwrap().metadata;
        (metadata.version, metadata.generations) = (metadata.version + 1, [(1, 2)].into());
        self.nodes[LEADER].inputs.push(Input::Metadata(metadata.into()));
    }

    fn execute_call(&mut self, node_index: usize, request: impl Into<Request>) -> Reply {
        let call_id = self.start_call(node_index, request);
        while self.find_reply(call_id).is_none() {
            self.run_for(Duration::from_millis(1));
        }
        self.find_reply(call_id).unwrap().clone()
    }

    fn execute_transfer(&mut self, request: AppendRequest) -> Result<Vec<CreditState>, ErrorCode> {
        match self.execute_call(self.find_leader(), request) {
            Reply::Append(reply) => Ok(reply.credit_states().collect()),
            Reply::Error(error) => Err(error.code()),
            reply => panic!("the reply is {reply:?}, expected that of an append"),
        }
    }

    fn find_leader(&self) -> usize {
        if self.get_commit_mode(FOLLOWER, GroupId(0)).is_some() { FOLLOWER } else { LEADER }
    }

    fn get_balance(&mut self, group: u32, key: &'static str) -> Option<i64> {
        let request = api::GetRequest { group: Some(group), ..api::GetRequest::new([key]) };
        let reply = self.execute_call(self.find_leader(), request);
        let Reply::Get(reply) = reply else { panic!("the reply is {reply:?}, expected that of a get") };
        reply.results[0].record.as_ref()?.parse_balance()
    }

    fn list_holds(&mut self, group: u32) -> Vec<api::Hold> {
        let request = api::ScanRequest { group, scope: api::ScanScope::Holds.into(), ..Default::default() };
        let Reply::Scan(reply) = self.execute_call(LEADER, request) else { panic!("the scan has failed") };
        let convert_record = |record: &api::Record| match record.get_system_row() {
            Some(Row::Hold(hold)) => hold.clone(),
            _ => panic!("the record is {record:?}, expected a hold"),
        };
        reply.records.iter().map(convert_record).collect()
    }

    fn get_ledger(&self, node_index: usize, group: u32) -> &twinlog_state_machine::LedgerState {
        self.nodes[node_index].shard.get_storage().get_log(GroupId(group)).unwrap().get_state().get_ledger()
    }

    fn start_with_config(config: &ShardConfig, edit_metadata: impl Fn(&mut api::ClusterMetadata)) -> Self {
        let mut pair = Self::with_shard_config(3, Duration::ZERO, &StorageConfig::default(), config, edit_metadata);
        pair.run_for(2 * SECOND);
        pair
    }
}

#[test]
fn transfer_commits_with_its_records_and_is_applied_once() {
    let mut pair = ShardPair::start(2);
    let mut request = create_transfer("1", [create_credit(1, "bob", 30), create_credit(0, "fee", 2)]);
    request.records = vec![NewRecord::put("bank", "100"), NewRecord::add_to_balance("fee", 5, None)];
    for is_repeat in [false, true, true] {
        let Reply::Append(reply) = pair.execute_call(LEADER, request.clone()) else {
            panic!("the transfer has failed")
        };
        assert_eq!(reply.credit_states().collect::<Vec<_>>(), [Applied, Applied]);
        assert_eq!((reply.balances, reply.payer_balance), (vec![5], Some(68)));
        assert_eq!((reply.credit_sequences, reply.deduplicated), (vec![3, 4], is_repeat));
        pair.run_for(2 * SECOND * u32::from(is_repeat));
    }
    let balances = [(0, "bank"), (0, "fee"), (1, "bob")].map(|(group, key)| pair.get_balance(group, key));
    assert_eq!(balances, [68, 7, 30].map(Some));
    assert!([LEADER, FOLLOWER].iter().all(|node_index| pair.get_ledger(*node_index, 0).get_outbox().is_empty()));
    request.transfer.as_mut().unwrap().credits[0].amount = 31;
    assert_eq!(pair.execute_transfer(request), Err(ErrorCode::IdempotencyMismatch));
}

#[test]
fn scan_returns_the_end_of_a_hold_whose_id_is_reused() {
    let mut pair = ShardPair::start(2);
    for id in ["a", "b"] {
        pair.execute_transfer(create_hold(id, 1, 60 * SECOND)).unwrap();
    }
    let mut request = api::ScanRequest { scope: api::ScanScope::Holds.into(), max_records: 1, ..Default::default() };
    let mut holds = Vec::new();
    loop {
        let Reply::Scan(reply) = pair.execute_call(LEADER, request.clone()) else { panic!("the scan has failed") };
        holds.extend(reply.records.iter().map(|record| match record.get_system_row() {
            Some(Row::Hold(hold)) => (true, hold.amount),
            Some(Row::ClosedHold(hold)) => (false, hold.amount),
            _ => panic!("the record is {record:?}, expected a hold"),
        }));
        if request.cursor.is_none() {
            pair.execute_transfer(AppendRequest::new_void(0, "a").with_idempotency_key("void")).unwrap();
            pair.execute_transfer(create_hold("a", 2, 60 * SECOND)).unwrap();
        }
        let Some(cursor) = reply.next_cursor else { break };
        request.cursor = Some(cursor);
    }
    assert_eq!(holds, [(true, 1), (true, 1), (false, 1), (true, 2)]);
}

#[test]
fn record_of_a_credit_names_its_origin_and_its_predecessor() {
    let mut pair = ShardPair::start(2);
    let credits = [create_credit(1, "bob", 30), create_credit(1, "bob", 4).with_header("order", "7")];
    assert_eq!(pair.execute_transfer(create_transfer("1", credits.clone())), Ok(vec![Applied, Applied]));
    let Reply::Read(reply) = pair.execute_call(LEADER, api::ReadRequest { group: 1, ..Default::default() }) else {
        panic!("the read has failed")
    };
    let [_, credit, position] = &reply.records[..] else { panic!("the records are {:?}", reply.records) };
    assert_eq!((credit.parse_balance(), credit.delta, credit.previous_offset), (Some(34), Some(4), Some(0)));
    assert_eq!((credit.source_group, credit.sequence, &credit.headers), (Some(0), 2, &credits[1].headers));
    assert!(matches!(
        position.get_system_row(),
        Some(Row::Received(api::ChannelPosition { group: 0, sequence: 2, generation: 1, term: 1.. }))
    ));
    assert!(position.key.is_empty() && position.value.is_empty() && position.last_in_append);
}

#[test]
fn key_of_a_client_never_replaces_a_system_record() {
    let mut pair = ShardPair::start(2);
    assert_eq!(pair.execute_transfer(create_hold("h", 9, 60 * SECOND)), Ok(vec![]));
    assert_eq!(pair.get_balance(0, "\x03h"), None);
    assert_eq!(pair.execute_transfer(create_transfer("1", [create_credit(0, "\x03h", 5)])), Ok(vec![Applied]));
    assert_eq!((pair.get_balance(0, "\x03h"), pair.list_holds(0)[0].amount), (Some(5), 9));
}

#[test]
fn rejected_credit_becomes_a_hold_and_keeps_its_state_after_the_refund() {
    let mut pair = ShardPair::start(2);
    let records = [NewRecord::put("large", vec![b'1'; 1 << 20]), NewRecord::put("full", i64::MAX.to_string())];
    assert_eq!(pair.execute_transfer(AppendRequest { group: Some(1), ..AppendRequest::new(records) }), Ok(vec![]));
    let [remote, local] = [1, 0].map(|group| Credit { require_existing: true, ..create_credit(group, "closed", 3) });
    let credits =
        [create_credit(1, "large", 1), create_credit(1, "full", 2), remote, create_credit(1, "bob", 4), local];
    let (request, expected) =
        (create_transfer("1", credits), Ok(vec![Rejected, Rejected, Rejected, Applied, Rejected]));
    assert_eq!(pair.execute_transfer(request.clone()), expected);
    assert_eq!([0, 1].map(|group| pair.get_ledger(LEADER, group).count_rejected_credits()), [1, 3]);
    for group in [0, 1] {
        for hold in pair.list_holds(group) {
            let refund = AppendRequest::new_capture(group, hold.id.clone(), [create_credit(0, "bank", hold.amount)]);
            assert!(pair.execute_transfer(refund.with_idempotency_key(hold.id)).is_ok());
        }
    }
    pair.run_for(2 * SECOND);
    assert_eq!([0, 1].map(|group| pair.get_ledger(FOLLOWER, group).count_rejected_credits()), [0, 0]);
    assert_eq!((pair.execute_transfer(request), pair.get_balance(0, "bank")), (expected, Some(-4)));
}

#[test]
fn credit_sees_the_uncommitted_balance_that_replaces_a_large_value() {
    let mut pair = ShardPair::start(2);
    let create_put =
        |value: Vec<u8>| AppendRequest { group: Some(0), ..AppendRequest::new([NewRecord::put("bob", value)]) };
    assert_eq!(pair.execute_transfer(create_put(vec![b'x'; 1 << 20])), Ok(vec![]));
    pair.nodes[FOLLOWER].is_wal_stalled = true;
    pair.start_call(LEADER, create_put(b"5".into()));
    pair.start_call(LEADER, create_delivery());
    pair.nodes[FOLLOWER].is_wal_stalled = false;
    pair.run_for(SECOND);
    assert_eq!(pair.get_balance(0, "bob"), Some(35));
}

#[test]
fn queued_credit_is_not_logged_after_a_recovery_of_its_source() {
    for (has_recovery, expected_balance) in [(false, Some(30)), (true, None)] {
        let mut pair = ShardPair::start(2);
        pair.submit_calls(LEADER, vec![api::Call { request: Some(create_delivery()), ..Default::default() }]);
        if has_recovery {
            pair.report_recovery_of_source();
        }
        pair.run_for(SECOND);
        assert_eq!(pair.get_balance(0, "bob"), expected_balance);
    }
}

#[test]
fn leader_reports_a_recovery_only_after_the_commit_of_the_earlier_credits() {
    let mut pair = ShardPair::start(2);
    pair.nodes[LEADER].is_wal_stalled = true;
    pair.start_call(LEADER, create_delivery());
    pair.report_recovery_of_source();
    for expected in [(0, None), (2, Some(30))] {
        let reply = pair.execute_call(LEADER, api::ListCreditsRequest::default());
        let Reply::ListCredits(reply) = reply else { panic!("the reply is {reply:?}, expected a list of credits") };
        assert_eq!((reply.generation_sum, pair.get_balance(0, "bob")), expected);
        pair.nodes[LEADER].is_wal_stalled = false;
        pair.run_for(SECOND);
    }
}

#[test]
fn leader_with_outdated_metadata_changes_no_channel_behind_a_generation_fence() {
    for (has_fence, expected_balance) in [(false, Some(30)), (true, None)] {
        let mut pair = ShardPair::start(2);
        let fence = api::ReconcileRequest { generation: 1, min_generation_sum: 2, ..Default::default() };
        let is_refused =
            |reply: Reply| matches!(reply, Reply::Error(error) if error.code() == ErrorCode::ConditionFailed);
        assert!(is_refused(pair.execute_call(LEADER, fence.clone())));
        pair.report_recovery_of_source();
        if has_fence {
            assert!(matches!(pair.execute_call(LEADER, fence), Reply::Reconcile(_)));
        }
        pair.fail_over_to(FOLLOWER);
        pair.run_for(SECOND);
        pair.start_call(FOLLOWER, create_delivery());
        pair.run_for(SECOND);
        assert_eq!(pair.get_balance(0, "bob"), expected_balance);
        if has_fence {
            let position = Some(api::ChannelPosition { group: 1, ..Default::default() });
            let correction = api::ChannelCorrection { position, source_generation: 1, ..Default::default() };
            let request = api::ReconcileRequest {
                generation: 1,
                correction: Some(correction.into()),
                has_read_debit_copies: true,
                ..Default::default()
            };
            assert!(is_refused(pair.execute_call(FOLLOWER, request)));
        }
    }
}

#[test]
fn correction_of_release_0_5_is_refused() {
    for (has_read_debit_copies, expected_code) in [(true, None), (false, Some(ErrorCode::InvalidArgument))] {
        let mut pair = ShardPair::start_with_config(&ShardConfig::default(), |_| {});
        pair.report_recovery_of_source();
        let position = Some(api::ChannelPosition { group: 1, ..Default::default() });
        let correction = Some(api::ChannelCorrection { position, source_generation: 2, ..Default::default() }.into());
        let request = api::ReconcileRequest { generation: 1, correction, has_read_debit_copies, ..Default::default() };
        let reply = pair.execute_call(LEADER, request);
        let code = if let Reply::Error(error) = &reply { Some(error.code()) } else { None };
        assert_eq!(code, expected_code, "{reply:?}");
    }
}

#[test]
fn hold_resolves_once_and_returns_its_remainder() {
    let mut pair = ShardPair::start(2);
    let create_capture = |key: &'static str, amount| {
        AppendRequest::new_capture(0, "h", [create_credit(1, "shop", amount)]).with_idempotency_key(key)
    };
    let overdraft = AppendRequest::new_transfer(Payer::new("alice"), [create_credit(1, "shop", 1)]);
    let steps = [
        (AppendRequest { group: Some(0), ..overdraft.with_idempotency_key("0") }, Err(ErrorCode::Overdraft)),
        (create_capture("1", 1), Err(ErrorCode::HoldNotOpen)),
        (create_hold("h", 50, SECOND), Ok(vec![])),
        (create_hold("h", 51, SECOND), Err(ErrorCode::HoldExists)),
        (create_capture("2", 51), Err(ErrorCode::HoldExceeded)),
        (create_capture("3", 20).with_hold(NewHold::new("h", 25, 60 * SECOND)), Ok(vec![Pending])),
    ];
    for (request, expected) in steps {
        assert_eq!(pair.execute_transfer(request.clone()), expected, "{request:?}");
    }
    // The timer of the first hold does not end the second.
    pair.run_for(3 * SECOND);
    assert_eq!((pair.get_balance(0, "bank"), pair.get_balance(1, "shop")), (Some(-45), Some(20)));
    assert_eq!(pair.execute_transfer(AppendRequest::new_void(0, "h").with_idempotency_key("4")), Ok(vec![]));
    assert_eq!(pair.execute_transfer(create_capture("5", 1)), Err(ErrorCode::HoldNotOpen));
    assert_eq!(pair.get_balance(0, "bank"), Some(-20));
}

#[test]
fn capture_of_a_whole_hold_is_in_the_history_and_reopens_no_account() {
    let mut pair = ShardPair::start(2);
    let credits = [create_credit(1, "shop", 49), create_credit(0, "fee", 1)];
    let create_capture = |id: &'static str| AppendRequest::new_capture(0, id, credits.clone()).with_idempotency_key(id);
    for id in ["first", "second", "third"] {
        assert_eq!(pair.execute_transfer(create_hold(id, 50, 60 * SECOND)), Ok(vec![]));
    }
    assert_eq!(pair.execute_transfer(create_capture("first")), Ok(vec![Pending, Applied]));
    let reply = pair.execute_call(LEADER, api::HistoryRequest { group: Some(0), ..api::HistoryRequest::new("bank") });
    let Reply::History(history) = reply else { panic!("the reply is {reply:?}, expected a history") };
    let change = &history.changes[0];
    assert_eq!((&change.idempotency_key[..], &change.credits[..]), (&b"first"[..], &credits[..]));
    assert_eq!(change.closed_hold.as_ref().map(|hold| hold.amount), Some(50));
    let record = change.record.as_ref().unwrap();
    assert_eq!((record.delta, record.parse_balance(), history.changes.len()), (Some(0), Some(-150), 4));

    let tombstone = NewRecord { key: "bank".into(), tombstone: true, ..Default::default() };
    let text = NewRecord { key: "bank".into(), value: "closed".into(), ..Default::default() };
    for (id, record) in [("second", tombstone), ("third", text)] {
        let request = AppendRequest { group: Some(0), records: vec![record], ..Default::default() };
        assert_eq!(pair.execute_transfer(request), Ok(vec![]));
        assert_eq!(pair.execute_transfer(create_capture(id)), Ok(vec![Pending, Applied]));
        assert_eq!(pair.get_balance(0, "bank"), None);
    }
}

#[test]
fn holds_with_any_timeouts_expire_within_a_second_of_their_deadlines() {
    let mut pair = ShardPair::start(2);
    let create_call = |number: u64| {
        let timeout = Duration::from_millis(if number < 1000 { 1 + 7 * number } else { 3000 });
        let request = Some(create_hold(&number.to_string(), 1, timeout).into());
        api::Call { id: u64::MAX - number, request, ..Default::default() }
    };
    pair.submit_calls(LEADER, (0..3000).map(create_call).collect());
    pair.run_for(9 * SECOND);
    assert_eq!((pair.get_balance(0, "bank"), pair.get_ledger(FOLLOWER, 0)), (Some(0), &Default::default()));
    let (mut request, mut delays_ms) = (api::ReadRequest::default(), Vec::new());
    while let Reply::Read(reply) = pair.execute_call(LEADER, request)
        && !reply.records.is_empty()
    {
        request.from_offset += reply.records.len() as u64;
        delays_ms.extend(reply.records.iter().filter_map(|record| match record.get_system_row()? {
            Row::ExpiredHold(hold) => Some(record.timestamp - hold.deadline_ms),
            _ => None,
        }));
    }
    assert_eq!(delays_ms.len(), 3000);
    assert!(delays_ms.iter().all(|delay_ms| *delay_ms < 1000), "the longest delay is {:?}", delays_ms.iter().max());
}

#[test]
fn credit_waits_for_the_second_copy_of_its_debit_and_only_its_channel_fills() {
    let mut pair =
        ShardPair::start_with_config(&ShardConfig { max_credits_per_channel: 8, ..Default::default() }, |_| {});
    pair.fail_over_to(LEADER);
    pair.run_for(SECOND);
    let requests = [("1", 1, 8), ("2", 1, 1), ("3", 2, 1)]
        .map(|(key, group, credit_count)| create_transfer(key, vec![create_credit(group, "bob", 1); credit_count]));
    let expected = [Ok(vec![Pending; 8]), Err(ErrorCode::OutboxFull), Ok(vec![Pending])];
    assert_eq!(requests.clone().map(|request| pair.execute_transfer(request)), expected);
    let Reply::ListCredits(reply) = pair.execute_call(LEADER, api::ListCreditsRequest::default()) else {
        panic!("the call has failed")
    };
    assert_eq!((reply.records.len(), pair.get_balance(1, "bob")), (9, None));
    let page = pair.execute_call(LEADER, api::ListCreditsRequest { max_records: 2, ..Default::default() });
    let page = api::ListCreditsReply::try_from(page).unwrap();
    assert_eq!((&page.records[..], page.next_sequence), (&reply.records[..2], reply.records[2].offset));

    pair.is_link_cut = false;
    pair.replace_links();
    pair.run_for(3 * SECOND);
    let expected = [Ok(vec![Applied; 8]), Ok(vec![Applied]), Ok(vec![Applied])];
    assert_eq!(requests.map(|request| pair.execute_transfer(request)), expected);
    assert_eq!(pair.get_balance(1, "bob"), Some(9));
}

#[test]
fn seal_raises_the_logical_time_of_later_debits_and_credits_and_needs_two_copies() {
    let mut pair = ShardPair::start(2);
    let create_seal = |lead_ms: u64| api::SealRequest { logical_time: START_UNIX_MS + lead_ms, ..Default::default() };
    let reply = pair.execute_call(LEADER, create_seal(999 * START_UNIX_MS));
    assert!(matches!(&reply, Reply::Error(error) if error.code() == ErrorCode::InvalidArgument), "{reply:?}");
    assert!(matches!(pair.execute_call(LEADER, create_seal(60_000)), Reply::Seal(_)));
    assert_eq!(pair.execute_transfer(create_transfer("1", [create_credit(1, "bob", 1)])), Ok(vec![Applied]));
    let Reply::Read(reply) = pair.execute_call(LEADER, api::ReadRequest { group: 1, ..Default::default() }) else {
        panic!("the read has failed")
    };
    assert_eq!(reply.records[0].logical_time, START_UNIX_MS + 60_001);
    assert!(reply.records[0].timestamp < START_UNIX_MS + 10_000);

    pair.fail_over_to(LEADER);
    let reply = pair.execute_call(LEADER, create_seal(70_000));
    assert!(matches!(&reply, Reply::Error(error) if error.code() == ErrorCode::DeadlineExceeded), "{reply:?}");
}

#[test]
fn seal_accepts_the_logical_time_of_a_group_whose_clocks_were_a_year_ahead() {
    let mut pair = ShardPair::start_with_config(&ShardConfig::default(), |_| {});
    let request = api::SealRequest { logical_time: START_UNIX_MS + 365 * 86_400_000, ..Default::default() };
    let reply = pair.execute_call(LEADER, request);
    assert!(matches!(reply, Reply::Seal(_)), "{reply:?}");
}

#[test]
fn other_group_follows_the_highest_accepted_logical_time() {
    let mut pair = ShardPair::start_with_config(&ShardConfig::default(), |_| {});
    for (logical_time, group) in (1 << 49..).zip([0, 1, 0]) {
        let reply = pair.execute_call(LEADER, api::SealRequest { group, logical_time, ..Default::default() });
        assert!(matches!(reply, Reply::Seal(_)), "{reply:?}");
    }
}

#[test]
fn correction_with_a_logical_time_in_microseconds_is_refused() {
    for (logical_time, expected_code) in
        [(START_UNIX_MS, None), (1000 * START_UNIX_MS, Some(ErrorCode::InvalidArgument))]
    {
        let mut pair = ShardPair::start_with_config(&ShardConfig::default(), |_| {});
        pair.report_recovery_of_source();
        let position = Some(api::ChannelPosition { group: 1, ..Default::default() });
        let correction = api::ChannelCorrection { position, source_generation: 2, logical_time, ..Default::default() };
        let correction = Some(correction.into());
        let request =
            api::ReconcileRequest { generation: 1, correction, has_read_debit_copies: true, ..Default::default() };
        let reply = pair.execute_call(LEADER, request);
        let code = if let Reply::Error(error) = &reply { Some(error.code()) } else { None };
        assert_eq!(code, expected_code, "logical_time {logical_time}: {reply:?}");
    }
}

#[test]
fn message_of_another_cluster_or_with_a_flipped_bit_is_rejected() {
    let mut pair = ShardPair::start_with_config(&ShardConfig::default(), |metadata| metadata.cluster_id = 7);
    let cases = [(7_u64, 0, None), (8, 0, Some(ErrorCode::PermissionDenied)), (7, 1, Some(ErrorCode::InvalidArgument))];
    for (cluster_id, flipped_bits, expected_code) in cases {
        let reply = pair.execute_call(LEADER, create_channel_message(cluster_id, &[], flipped_bits));
        assert_eq!(if let Reply::Error(error) = reply { Some(error.code()) } else { None }, expected_code);
    }
}

#[test]
fn backlog_of_one_merchant_drains_quickly_and_shares_entries() {
    let mut pair = ShardPair::start(21);
    pair.fail_over_to(LEADER);
    pair.run_for(SECOND);
    let create_call = |number: u32| {
        let transfer = create_transfer(&number.to_string(), [create_credit(20, "shop", 1)]);
        let request = AppendRequest { group: Some(number % 20), credit_wait_ms: 0, ..transfer };
        api::Call { id: u64::MAX, request: Some(request.into()), ..Default::default() }
    };
    pair.submit_calls(LEADER, (0..20_000).map(create_call).collect());
    pair.run_for(SECOND);
    assert_eq!(pair.get_balance(20, "shop"), None);

    pair.is_link_cut = false;
    pair.replace_links();
    while (0..21).any(|group| pair.get_commit_mode(LEADER, GroupId(group)) != Some(CommitMode::Paired)) {
        pair.run_for(Duration::from_millis(1));
    }
    pair.run_for(Duration::from_millis(200));
    assert_eq!(pair.get_balance(20, "shop"), Some(20_000));
    let entry_count = pair.nodes[LEADER].shard.get_storage().get_log(GroupId(20)).unwrap().get_last_index().0;
    assert!(entry_count < 200, "the merchant's group has {entry_count} entries");
}

#[test]
fn holds_expire_after_their_timeouts_once_clocks_that_were_ahead_are_corrected() {
    for (error_ms, has_failover) in [(365 * 86_400_000, false), (365 * 86_400_000, true), (5000, false)] {
        let mut pair = ShardPair::start_with_config(&ShardConfig::default(), |_| {});
        pair.clock_error_ms = error_ms;
        pair.run_for(SECOND);
        for (id, amount) in [("during", 1), ("voided", 100)] {
            assert_eq!(pair.execute_transfer(create_hold(id, amount, 10 * SECOND)), Ok(vec![]));
        }
        pair.clock_error_ms = 0;
        pair.run_for(2 * SECOND);
        assert_eq!(pair.execute_transfer(create_hold("after", 10, 10 * SECOND)), Ok(vec![]));
        assert!(pair.list_holds(0).iter().all(|hold| hold.deadline_ms < START_UNIX_MS + 16_000));
        if has_failover {
            pair.fail_over_to(FOLLOWER);
        }
        pair.run_for(6 * SECOND);
        assert_eq!(pair.execute_transfer(AppendRequest::new_void(0, "voided").with_idempotency_key("1")), Ok(vec![]));
        for (delay_s, expected_balance) in [(0, -11), (3, -10), (2, 0)] {
            pair.run_for(delay_s * SECOND);
            assert_eq!(pair.get_balance(0, "bank"), Some(expected_balance), "error_ms is {error_ms}");
        }
        assert_eq!(pair.get_ledger(pair.find_leader(), 0), &Default::default());
    }
}

#[test]
fn transfer_above_the_size_limit_is_refused_for_its_size_only_under_a_new_key() {
    use twinlog_proto::limits::{MAX_APPEND_BYTES, MAX_VALUE_BYTES};
    let mut pair = ShardPair::start_with_config(&ShardConfig::default(), |_| {});
    let request = AppendRequest {
        records: [MAX_VALUE_BYTES, MAX_APPEND_BYTES - MAX_VALUE_BYTES]
            .map(|size| NewRecord::put("", vec![0; size]))
            .into(),
        ..create_transfer("large", [create_credit(0, "bob", 30)])
    };
    assert_eq!(pair.execute_transfer(request.clone()), Err(ErrorCode::InvalidArgument));
    assert_eq!(pair.get_balance(0, "bob"), None);
    // Format version 5 has accepted such transfers, so the result of the key precedes the check of the size.
    assert_eq!(pair.execute_transfer(create_transfer("large", [create_credit(0, "bob", 30)])), Ok(vec![Applied]));
    assert_eq!(pair.execute_transfer(request), Err(ErrorCode::IdempotencyMismatch));
}

#[test]
fn credit_and_expiry_wait_while_the_time_is_unknown() {
    const DOWNTIME_MS: u64 = 3 * 86_400_000;
    let mut pair = ShardPair::start(2);
    (pair.is_link_cut, pair.nodes[FOLLOWER].reaches_witness) = (true, false);
    pair.run_for(5 * SECOND);
    assert_eq!(pair.execute_transfer(create_hold("h", 50, 3 * SECOND)), Ok(vec![]));
    pair.clock_error_ms = DOWNTIME_MS;
    pair.advance_time(SECOND);
    pair.reboot_first_node();
    pair.nodes[LEADER].inputs.push(Input::WitnessTimeMissing);
    pair.run_for(10 * SECOND);
    pair.start_call(LEADER, create_delivery());
    assert_eq!((pair.get_balance(0, "bob"), pair.get_balance(0, "bank")), (None, Some(-50)));

    pair.nodes[LEADER].inputs.push(Input::WitnessTime { unix_ms: START_UNIX_MS + DOWNTIME_MS + 18_000 });
    pair.run_for(5 * SECOND);
    pair.start_call(LEADER, create_delivery());
    assert_eq!((pair.get_balance(0, "bob"), pair.get_balance(0, "bank")), (Some(30), Some(0)));
    let request = api::GetRequest { group: Some(0), ..api::GetRequest::new(["bob", "bank"]) };
    let Reply::Get(reply) = pair.execute_call(LEADER, request) else { panic!("the get has failed") };
    assert!(reply.results.iter().all(|result| result.record.as_ref().unwrap().timestamp > START_UNIX_MS + DOWNTIME_MS));
}

#[test]
fn balance_limit_refuses_an_add_and_rejects_a_credit_in_any_group() {
    let mut pair = ShardPair::start(2);
    let create_credits = |amount| [create_credit(0, "alice", amount), create_credit(1, "bob", amount)];
    for (key, amount, expected) in [("1", 90, Applied), ("2", 11, Rejected), ("3", 10, Applied)] {
        let request = AppendRequest { balance_limit: 100, ..create_transfer(key, create_credits(amount)) };
        assert_eq!(pair.execute_transfer(request), Ok(vec![expected; 2]));
    }
    let overflow = Err(ErrorCode::BalanceOverflow);
    for (delta, expected) in [(1, overflow.clone()), (-151, overflow), (-1, Ok(vec![]))] {
        let request = AppendRequest::new([NewRecord::add_to_balance("alice", delta, None)]);
        assert_eq!(pair.execute_transfer(AppendRequest { group: Some(0), balance_limit: 50, ..request }), expected);
    }
    // The limit is no part of the hold that a rejected credit becomes.
    let hold_id = pair.list_holds(1).remove(0).id;
    pair.execute_transfer(AppendRequest::new_void(1, hold_id).with_idempotency_key("void")).unwrap();
    assert_eq!([pair.get_balance(0, "alice"), pair.get_balance(1, "bob")], [Some(99), Some(111)]);
}

#[test]
fn refusal_with_a_balance_limit_does_not_depend_on_whether_a_debit_is_covered() {
    let mut pair = ShardPair::start(2);
    let records = [NewRecord::put("alice", "50"), NewRecord::put("debtor", "-50"), NewRecord::put("note", "text")];
    pair.execute_transfer(AppendRequest { group: Some(0), ..AppendRequest::new(records) }).unwrap();
    let pay_from = |key, amount| AppendRequest::new_transfer(Payer::new(key), [create_credit(0, "fee", amount)]);
    let cases = [
        (AppendRequest::new([NewRecord::add_to_balance("note", 1, None)]), ErrorCode::NotABalance),
        (AppendRequest::new([NewRecord::add_to_balance("alice", 1002, None)]), ErrorCode::BalanceOverflow),
        (AppendRequest::new_void(0, "unknown"), ErrorCode::HoldNotOpen),
        (pay_from("note", 1), ErrorCode::NotABalance),
        (pay_from("debtor", 1), ErrorCode::Overdraft),
        (pay_from("debtor", i64::MAX as u64), ErrorCode::Overdraft),
    ];
    for (index, (request, expected_code)) in cases.into_iter().enumerate() {
        for amount in [50, 51] {
            let mut request = request.clone().with_idempotency_key(format!("{index}-{amount}"));
            request.records.insert(0, NewRecord::add_to_balance("alice", -amount, Some(0)));
            let result = pair.execute_transfer(AppendRequest { group: Some(0), balance_limit: 1000, ..request });
            assert_eq!(result, Err(expected_code), "case {index}, amount {amount}");
        }
    }
    assert_eq!(pair.get_balance(0, "alice"), Some(50));
}

#[test]
fn shard_leaves_lists_of_credits_and_large_gets_to_another_thread() {
    let mut pair = ShardPair::start(2);
    let create_get = |key_count| api::GetRequest { group: Some(0), ..api::GetRequest::new(vec!["key"; key_count]) };
    let requests = [api::ListCreditsRequest::default().into(), create_get(128).into(), create_get(1).into()];
    let calls = (0..).zip(requests).map(|(id, request)| api::Call { id, timeout_ms: 0, request: Some(request) });
    pair.submit_calls(LEADER, calls.collect());
    let mut unbuilt_ids = Vec::new();
    for node_index in [LEADER, FOLLOWER].repeat(20) {
        pair.advance_time(Duration::from_millis(1));
        pair.run_iteration(node_index);
        for output in &pair.nodes[node_index].outputs {
            if let Output::ReadReply { call_id, .. } = output {
                unbuilt_ids.push(*call_id);
            }
        }
        pair.perform_outputs(node_index);
    }
    assert_eq!(unbuilt_ids, [0, 1]);
    assert!(matches!(pair.find_reply(1), Some(Reply::Get(reply)) if reply.results.len() == 128));
    assert!(matches!(pair.find_reply(2), Some(Reply::Get(_))));
}

impl ShardPair {
    fn count_flushes(&self) -> [u64; 2] {
        self.nodes.each_ref().map(|node| {
            let metrics = node.shard.get_storage().get_metrics();
            metrics.iter().find(|metric| metric.name == "storage_wal_flushes").unwrap().value
        })
    }

    /// Starts a transfer to group 1, and returns the flushes of both nodes in the next 3 ms, and whether its credit has committed.
    fn observe_transfer(&mut self, key: &str, credit_wait_ms: u32) -> ([u64; 2], bool) {
        let (flush_counts, end_offset) = (self.count_flushes(), self.get_end_offset(1));
        let request = AppendRequest { credit_wait_ms, ..create_transfer(key, [create_credit(1, "bob", 1)]) };
        self.submit_calls(LEADER, vec![api::Call { request: Some(request.into()), ..Default::default() }]);
        self.run_for(Duration::from_millis(3));
        ([0, 1].map(|index| self.count_flushes()[index] - flush_counts[index]), self.get_end_offset(1) > end_offset)
    }

    fn get_end_offset(&self, group: u32) -> u64 {
        self.nodes[LEADER].shard.get_storage().get_log(GroupId(group)).unwrap().get_state().get_next_offset()
    }
}

#[test]
fn credit_shares_the_next_flush_of_both_replicas_unless_a_call_waits_for_it() {
    let mut pair = ShardPair::start(3);
    // The first transfer shares its period with the flushes of the start.
    pair.execute_transfer(create_transfer("first", [create_credit(1, "carol", 1)])).unwrap();
    // The deliveries for an idle group wait for no other entry.
    pair.run_for(Duration::from_millis(300));
    assert_eq!(pair.observe_transfer("awaited", 100), ([2, 2], true));
    pair.run_for(COMMIT_TIME);

    assert_eq!(pair.observe_transfer("shared", 0), ([1, 1], false));
    let flush_counts = pair.count_flushes();
    pair.start_call(LEADER, create_payment("payment", 1));
    assert_eq!(pair.count_flushes(), flush_counts.map(|count| count + 1));
    assert_eq!(pair.get_balance(1, "bob"), Some(2));

    assert_eq!(pair.observe_transfer("alone", 0), ([1, 1], false));
    pair.run_for(Duration::from_millis(6));
    assert_eq!(pair.get_balance(1, "bob"), Some(3));
}

#[test]
fn credit_for_a_busy_group_waits_a_few_milliseconds_for_its_next_entry() {
    let mut pair = ShardPair::start(3);
    let create_group_payment = |key| AppendRequest { group: Some(1), ..create_payment(key, 1) };
    let get_last_index =
        |pair: &ShardPair| pair.nodes[LEADER].shard.get_replica(GroupId(1)).unwrap().get_log().get_last_index().0;
    pair.execute_transfer(create_transfer("first", [create_credit(1, "bob", 1)])).unwrap();
    for (key, has_next_entry) in [("shared", true), ("alone", false)] {
        pair.start_call(LEADER, create_group_payment(key));
        let last_index = get_last_index(&pair);
        pair.observe_transfer(&format!("transfer-{key}"), 0);
        assert_eq!(get_last_index(&pair), last_index);
        if has_next_entry {
            pair.submit_calls(
                LEADER,
                vec![api::Call { request: Some(create_group_payment("next").into()), ..Default::default() }],
            );
        }
        pair.run_for(Duration::from_millis(if has_next_entry { 1 } else { 7 }));
        assert_eq!(get_last_index(&pair), last_index + 1 + u64::from(has_next_entry));
    }
    pair.run_for(2 * COMMIT_TIME);
    assert_eq!(pair.get_balance(1, "bob"), Some(3));
}
