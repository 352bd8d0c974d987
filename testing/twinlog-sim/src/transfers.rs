//! The load of transfers, holds and seals, the network between the ends of channels, and the final checks of those.

use std::time::Duration;

use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use twinlog_consensus::GroupId;
use twinlog_proto::v1::{
    self as api, AppendRequest, Condition, Credit, ErrorCode, NewHold, NewRecord, Payer, ScanScope, call::Request,
    call_reply::Result as CallResult,
};
use twinlog_shard::{ClientId, Input};

use crate::{Simulation, SimulationConfig, Target, Violation, config::choose, event::Event, violation::require};

/// The sender of all `deliver` calls.
pub(crate) const CHANNEL_CLIENT_ID: ClientId = ClientId(u64::MAX);
/// Credits with `require_existing` also go to one more account, which never exists.
const PAYER_COUNT: u32 = 3;
const HOLD_ID_COUNT: u32 = 12;
/// The bound on the time from the pairing of all groups until every credit is settled and every due hold has expired.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(15);

impl SimulationConfig {
    /// Adds transfers to the load. It leaves the other draws of a seed as they are.
    pub(crate) fn draw_transfer_load(&mut self) {
        let random = &mut SmallRng::seed_from_u64(self.seed.rotate_left(24));
        self.group_count = self.group_count.max(choose(random, &[2, 3]));
        self.request_rate = self.request_rate.max(30.0);
        self.transfer_share = choose(random, &[0.3, 0.8]);
        self.shard.max_credits_per_channel = choose(random, &[8, 100_000, 100_000]);
    }
}

impl Simulation {
    /// Draws a request of `group` that uses transfers. `other_request` is one of the ordinary load.
    pub(crate) fn draw_ledger_request(&mut self, group: u32, other_request: Request) -> Request {
        let (random, (generation, history)) = (&mut self.random, self.checker.get_history(group as usize));
        match (other_request, random.random_range(0..100)) {
            (request @ (Request::History(_) | Request::Read(api::ReadRequest { from_time: 1.., .. })), _) => request,
            (Request::Scan(scan), _) => {
                let scope = choose(random, &[ScanScope::Snapshot, ScanScope::Holds]).into();
                Request::Scan(api::ScanRequest {
                    scope,
                    prefix: choose(random, &["", "account", "hold-1"]).into(),
                    ..scan
                })
            }
            (_, 0..5) => Request::Get(api::GetRequest {
                group: Some(group),
                hold_ids: vec![draw_hold_id(random)],
                source_groups: vec![random.random_range(0..self.config.group_count)],
                ..api::GetRequest::new([draw_account(random, PAYER_COUNT)])
            }),
            (_, 5..10) => {
                let any_sequence = random.random_range(0..=history.get_end_offset());
                let from_sequence = choose(random, &[0, any_sequence]);
                Request::ListCredits(api::ListCreditsRequest { group, from_sequence, no_forward: true, max_records: 0 })
            }
            (_, 10..15) => {
                let last_time = history.records.last().map_or(0, |record| record.logical_time);
                let logical_time = last_time.saturating_add_signed(choose(random, &[-20, 0, 0, 20, 20, 300, 2000]));
                Request::Seal(api::SealRequest {
                    group,
                    logical_time,
                    generation: generation.0,
                    no_forward: true,
                    ..Default::default()
                })
            }
            (_, kind) => {
                let mut request = if kind < 22 { self.draw_closure(group) } else { self.draw_transfer(group) };
                // The checker stores the ID of the operation in the first record.
                request.records.insert(0, NewRecord::put("", ""));
                let idempotency_key = self.draw_unique_id();
                let min_copies = choose(&mut self.random, &[0, 0, 0, 1 + u32::from(self.config.has_two_copy_appends)]);
                Request::Append(AppendRequest {
                    group: Some(group),
                    generation: generation.0,
                    idempotency_key,
                    min_copies,
                    ..request
                })
            }
        }
    }

    fn draw_unique_id(&mut self) -> Bytes {
        self.random.random::<u64>().to_le_bytes().to_vec().into()
    }

    /// Draws the deletion of an account whose balance is 0, or the transfer that empties it.
    fn draw_closure(&mut self, group: u32) -> AppendRequest {
        let key = draw_account(&mut self.random, PAYER_COUNT + 1);
        let record = self.checker.get_history(group as usize).1.find_latest_record(&key, u64::MAX);
        match record.and_then(|record| Some((record.offset, record.parse_balance()?))) {
            Some((version, 0)) => {
                let conditions = vec![Condition::require_version(key.clone(), version)];
                AppendRequest { conditions, ..AppendRequest::new([NewRecord::delete(key)]) }
            }
            Some((_, balance @ 1..)) => {
                AppendRequest::new_transfer(Payer::new(key), [Credit { amount: balance as u64, ..self.draw_credit() }])
            }
            _ => self.draw_transfer(group),
        }
    }

    fn draw_transfer(&mut self, group: u32) -> AppendRequest {
        let credits: Vec<_> = (0..choose(&mut self.random, &[0, 1, 1, 1, 2, 8])).map(|_| self.draw_credit()).collect();
        let (random, history) = (&mut self.random, self.checker.get_history(group as usize).1);
        let has_credits = !credits.is_empty();
        let request = match random.random_range(0..10) {
            0..3 => AppendRequest::new_transfer(Payer::new_external("account-external"), credits),
            3..7 => AppendRequest::new_transfer(Payer::new(draw_account(random, PAYER_COUNT)), credits),
            kind => {
                let open_holds = history.ledger.list_open_holds(&history.records, u64::MAX);
                let hold_id = open_holds.choose(random).filter(|_| kind > 7).map(|hold| hold.id.clone());
                AppendRequest::new_capture(group, hold_id.unwrap_or_else(|| draw_hold_id(random)), credits)
            }
        };
        let needs_hold =
            !has_credits && request.transfer.as_ref().is_some_and(|transfer| transfer.get_payer().is_some());
        if !needs_hold && random.random_ratio(4, 5) {
            return request;
        }
        let any_timeout_ms = random.random_range(1..3000);
        let timeout = Duration::from_millis(choose(random, &[any_timeout_ms, any_timeout_ms, 300, 3_600_000]));
        request.with_hold(NewHold::new(draw_hold_id(random), random.random_range(1..40), timeout))
    }

    fn draw_credit(&mut self) -> Credit {
        let (id, random) = (self.draw_unique_id(), &mut self.random);
        let require_existing = random.random_ratio(1, 3);
        let credit =
            Credit::new(draw_account(random, PAYER_COUNT + u32::from(require_existing)), random.random_range(1..10));
        let credit = credit.with_group(random.random_range(0..self.config.group_count));
        Credit { require_existing, ..credit.with_header(require_existing.to_string(), id) }
    }

    /// Sends a message between the ends of channels. It waits up to its `max_delay`. A few are lost, and a few arrive again much later.
    pub(crate) fn send_channel_message(
        &mut self,
        sender_id: u32,
        node_id: u32,
        message: twinlog_shard::OutgoingMessage,
    ) {
        let (message, max_delay) = (message.bytes, message.max_delay.unwrap_or_default());
        if self.random.random_ratio(1, 10) {
            let limit = Duration::from_millis(choose(&mut self.random, &[5, 500, 5000]));
            let delay = self.draw_duration(limit);
            self.schedule(delay, Event::DeliverChannelMessage { node_id, message: message.clone() });
        }
        if self.random.random_bool(self.config.channel_message_loss) {
            return;
        }
        let (sender, receiver) = (Target::Node(sender_id), Target::Node(node_id));
        let event = Event::DeliverChannelMessage { node_id, message };
        if max_delay.is_zero() || self.is_cut(sender, receiver) {
            self.send_message(sender, receiver, event);
        } else {
            let delay = self.draw_duration(max_delay) + self.draw_network_latency(sender, receiver);
            self.schedule(delay, event);
        }
    }

    pub(crate) fn deliver_channel_message(&mut self, node_id: u32, message: Bytes) {
        if let Some(key) = self.get_process(node_id).map(|process| process.key) {
            let request = Some(Request::Deliver(api::DeliverRequest { message, node_id, ..Default::default() }));
            let calls = vec![api::Call { request, ..Default::default() }];
            self.deliver_input(key, Input::Calls { client_id: CHANNEL_CLIENT_ID, calls });
        }
    }

    /// Returns the transfer status of each node that answers.
    pub fn list_transfer_statuses(&mut self) -> Result<Vec<api::TransferStatus>, Violation> {
        Ok(self.collect_reports()?.into_values().flatten().filter_map(|status| status.transfers).collect())
    }

    /// Returns how many committed debits have no committed outcome.
    pub fn count_credits_in_transit(&self) -> usize {
        let groups = || 0..self.config.group_count;
        let channels = groups().flat_map(|source| groups().map(move |destination| (source, destination)));
        let count_credits = |(source, destination): (u32, u32)| {
            let debit_count = self.checker.get_history(source as usize).1.list_debits(destination).len();
            debit_count.saturating_sub(
                self.checker.get_history(destination as usize).1.list_effective_outcomes(source, u64::MAX).len(),
            )
        };
        channels.map(count_credits).sum()
    }

    /// Requires that the paired cluster delivers every credit exactly once and expires every due hold, and that all
    /// snapshots are balanced. The operator repairs the channels if a node asks for it.
    pub(crate) fn verify_transfers(&mut self) -> Result<(), Violation> {
        if self.config.transfer_share == 0.0 {
            return Ok(());
        }
        let is_drained = self.try_run_until(DRAIN_TIMEOUT, |simulation| {
            simulation.run_for(Duration::from_millis(200))?;
            simulation.free_full_disks()?;
            Ok(!simulation.repair_reported_channels()?
                && (0..simulation.config.group_count).all(|group| simulation.is_ledger_idle(group)))
        })?;
        let busy_groups: Vec<_> = (0..self.config.group_count).filter(|group| !self.is_ledger_idle(*group)).collect();
        require!(
            is_drained,
            Liveness,
            "the groups {busy_groups:?} keep a credit or a due hold, or miscount their holds: {:?}{}",
            self.list_transfer_statuses()?,
            self.describe_limited_disks()
        );
        self.checker.check_drained_channels()?;
        self.statistics.add_count("balanced_snapshots", self.checker.check_snapshots()? as u64);
        self.statistics.add_count("groups_with_two_copy_loss", self.checker.count_groups_with_loss() as u64);
        for record in (0..self.config.group_count).flat_map(|group| &self.checker.get_history(group as usize).1.records)
        {
            let name = match record.get_system_row() {
                Some(api::system_record::Row::Outbox(_)) => "remote_credits",
                Some(api::system_record::Row::Hold(hold)) if hold.is_rejected_credit() => "rejected_credits",
                Some(api::system_record::Row::ClosedHold(_)) => "closed_holds",
                Some(api::system_record::Row::ExpiredHold(_)) => "expired_holds",
                _ => continue,
            };
            self.statistics.add_count(name, 1);
        }
        Ok(())
    }

    fn is_ledger_idle(&self, group: u32) -> bool {
        let history = self.checker.get_history(group as usize).1;
        let holds = history.ledger.list_open_holds(&history.records, u64::MAX);
        let timestamp_ms =
            history.records.last().map_or(0, |record| record.timestamp).min(crate::clock::convert_to_unix_ms(self.now));
        let has_due_hold = holds.iter().any(|hold| (1..=timestamp_ms).contains(&hold.deadline_ms));
        let rejected_count = holds.iter().filter(|hold| hold.is_rejected_credit()).count() as u64;
        let is_replica_idle = |node_id: &u32| {
            let log =
                self.get_process(*node_id).and_then(|process| process.shard.get_storage().get_log(GroupId(group)));
            log.map(|log| log.get_state().get_ledger()).is_some_and(|ledger| {
                ledger.get_outbox().is_empty()
                    && ledger.count_rejected_credits() == rejected_count
                    && ledger.get_open_hold_count() == holds.len() as u64 - rejected_count
            })
        };
        // A hold whose record or timer is lost does not expire.
        (!has_due_hold || self.config.allows_lost_records)
            && self.find_pair(group).is_some_and(|pair| pair.iter().all(is_replica_idle))
    }
}

/// Requires that a node accepts every message of another one, unless it has not learned of the format version yet.
pub(crate) fn check_delivery_replies(replies: &[api::CallReply]) -> Result<(), Violation> {
    for reply in replies {
        let is_rejected =
            matches!(&reply.result, Some(CallResult::Error(error)) if error.code() != ErrorCode::UpgradeNotFinalized);
        require!(!is_rejected, Stability, "a node rejects a channel message: {reply:?}");
    }
    Ok(())
}

fn draw_account(random: &mut impl Rng, account_count: u32) -> Bytes {
    format!("account-{}", random.random_range(0..account_count)).into()
}

fn draw_hold_id(random: &mut impl Rng) -> Bytes {
    format!("hold-{}", random.random_range(0..HOLD_ID_COUNT)).into()
}
