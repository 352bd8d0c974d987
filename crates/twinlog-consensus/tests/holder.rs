//! The limits of a holder, which the model check leaves out: its space, unreadable entries, and live leaders.

use twinlog_consensus::*;

const EPOCH: Epoch = Epoch { term: Term(1), subterm: Subterm(1) };
const KEY: TailKey = TailKey { group_id: GroupId(7), tail_id: TailId { generation: Generation(1), epoch: EPOCH } };
const HOLDER_BOOT_ID: BootId = BootId(9);
const LEADER: ProcessId = create_process_id(1);
const PEER: ProcessId = create_process_id(2);

const fn create_process_id(node_id: u32) -> ProcessId {
    ProcessId { replica_id: ReplicaId { node_id: NodeId(node_id), storage_id: StorageId(1) }, boot_id: BootId(1) }
}

fn create_position(index: u64) -> LogPosition {
    LogPosition { epoch: EPOCH, index: LogIndex(index) }
}

fn create_entry(index: u64) -> Entry {
    Entry { index: LogIndex(index), epoch: EPOCH, payload: EntryPayload::Command("command".into()) }
}

/// Returns an append without entries, which can start a tail at `previous`.
fn create_append(previous: LogPosition) -> TailAppend {
    let (commit, entries) = (previous, Entries::new());
    TailAppend {
        holder_boot_id: HOLDER_BOOT_ID,
        previous,
        previous_checksum: 0,
        commit,
        peer_index: LogIndex(0),
        time_mark_index: LogIndex(0),
        read_round: 0,
        is_released: false,
        entries,
    }
}

/// A holder whose writes are durable at once, and the leader's end of its tail.
struct TestHolder {
    holder: Holder,
    has_space: bool,
    is_readable: bool,
    is_leader_healthy: bool,
    acknowledgement: TailAcknowledgement,
}

impl TestHolder {
    /// Returns a holder whose tail has the entries 2 to 11.
    fn start() -> Self {
        let (holder, _) = call_with_context(true, false, |context| {
            Holder::recover(context, HOLDER_BOOT_ID, [], Verification::Verified)
        });
        let acknowledgement = TailAcknowledgement {
            base_index: LogIndex(1),
            durable_index: LogIndex(1),
            checksum: 0,
            read_round: 0,
            is_released: false,
            is_retained: false,
            is_delayed: false,
        };
        let mut holder = Self { holder, has_space: true, is_readable: true, is_leader_healthy: false, acknowledgement };
        assert!(holder.try_append(10, 1));
        holder
    }

    fn send_request(&mut self, sender: ProcessId, body: TailRequestBody) -> Option<TailReplyBody> {
        let ((), mut outputs) = call_with_context(self.has_space, self.is_leader_healthy, |context| {
            self.holder.handle_request(context, sender, KEY.group_id, TailRequest { tail_id: KEY.tail_id, body });
            self.holder.handle_writes_durable(context, WriteId(u64::MAX));
        });
        if let Some(&HolderOutput::ReadEntries(read)) = outputs.last() {
            let indexes = (read.previous.index.0 + 1..=self.acknowledgement.durable_index.0).take(3);
            let entries = self.is_readable.then(|| indexes.map(create_entry).collect());
            outputs =
                call_with_context(true, false, |context| self.holder.handle_entries_read(context, read, entries)).1;
        }
        outputs.into_iter().rev().find_map(|output| match output {
            HolderOutput::Send { recipient, reply, .. } if recipient == sender => Some(reply.body),
            _ => None,
        })
    }

    /// Returns whether the holder acknowledges `entry_count` further entries.
    fn try_append(&mut self, entry_count: u64, commit_index: u64) -> bool {
        let TailAcknowledgement { durable_index: LogIndex(last_index), checksum, .. } = self.acknowledgement;
        let append = TailAppend {
            previous_checksum: checksum,
            commit: create_position(commit_index),
            entries: (last_index + 1..=last_index + entry_count).map(create_entry).collect(),
            ..create_append(create_position(last_index))
        };
        let reply = self.send_request(LEADER, TailRequestBody::Append(append));
        let Some(TailReplyBody::Acknowledge(acknowledgement)) = reply else { return false };
        self.acknowledgement = acknowledgement;
        acknowledgement.durable_index == LogIndex(last_index + entry_count)
    }

    /// Returns the indexes in the reply.
    fn request_tail_close(&mut self, sender: ProcessId, after_index: u64) -> Option<Vec<u64>> {
        let reply = self.send_request(
            sender,
            TailRequestBody::Close { after_index: LogIndex(after_index), is_tail_failover: false },
        )?;
        let TailReplyBody::Closed(closed) = reply else { panic!("the reply to a seal is {reply:?}") };
        Some(closed.entries.iter().map(|entry| entry.index.0).collect())
    }
}

fn call_with_context<T>(
    has_space: bool,
    is_leader_healthy: bool,
    call: impl FnOnce(&mut HolderContext) -> T,
) -> (T, Vec<HolderOutput>) {
    let mut outputs = Vec::new();
    let result = call(&mut HolderContext {
        has_space,
        get_tail_space: &|| if has_space { TailSpace::Available } else { TailSpace::Exhausted },
        is_leader_healthy: &|_| is_leader_healthy,
        outputs: &mut outputs,
    });
    (result, outputs)
}

#[test]
fn trim_drops_only_committed_entries_and_ends_backfill() {
    let mut holder = TestHolder::start();
    assert!(holder.try_append(0, 9));
    call_with_context(true, true, |context| holder.holder.trim_tail(context, KEY));
    let backfill = TailRequestBody::Backfill {
        peer_index: LogIndex(8),
        previous: create_position(8),
        entries: [9].map(create_entry).into_iter().collect(),
    };
    let reply = holder.send_request(LEADER, backfill);
    assert!(matches!(reply, Some(TailReplyBody::Acknowledge(body)) if body.base_index == LogIndex(9)), "{reply:?}");
    assert_eq!(holder.request_tail_close(PEER, 0), Some(vec![10, 11]));
}

#[test]
fn unreadable_tail_answers_as_an_old_one_that_ends_at_its_commit_position() {
    let mut holder = TestHolder { is_readable: false, ..TestHolder::start() };
    assert!(holder.try_append(0, 9));
    let reply = holder.send_request(PEER, TailRequestBody::Close { after_index: LogIndex(1), is_tail_failover: false });
    let Some(TailReplyBody::Closed(closed)) = reply else { panic!("the reply to a seal is {reply:?}") };
    assert_eq!(
        (closed.state.verification, closed.last, closed.entries.len()),
        (Verification::RolledBack, create_position(9), 0)
    );
    holder.is_readable = true;
    assert_eq!(holder.request_tail_close(PEER, 1), Some(vec![2, 3, 4]));
}

#[test]
fn full_holder_rejects_a_tail_for_good() {
    let mut holder = TestHolder::start();
    holder.has_space = false;
    assert!(holder.try_append(0, 1) && !holder.try_append(1, 1));
    holder.has_space = true;
    assert!(!holder.try_append(1, 1));
}

#[test]
fn only_the_survivor_closes_the_tail_of_a_healthy_leader() {
    let mut holder = TestHolder { is_leader_healthy: true, ..TestHolder::start() };
    assert_eq!(holder.request_tail_close(PEER, 0), None);
    assert!(holder.try_append(1, 1));
    assert_eq!(holder.request_tail_close(ProcessId { boot_id: BootId(2), ..LEADER }, 11), Some(vec![12]));
    assert!(!holder.try_append(1, 1));
}

#[test]
fn closed_tail_is_returned_in_parts() {
    let mut holder = TestHolder::start();
    let expected = [vec![2, 3, 4], vec![5, 6, 7], vec![11], vec![]].map(Some);
    assert_eq!([0, 4, 10, 20].map(|after_index| holder.request_tail_close(PEER, after_index)), expected);
}

#[test]
fn tail_is_deleted_only_for_a_later_register_of_its_group_and_generation() {
    let initial = Register::new_initial(StoreId(1), Pair::new(LEADER.replica_id, PEER.replica_id));
    let recovered = Register { generation: Generation(2), ..initial };
    let later = Register { last_epoch: Epoch { subterm: Subterm(2), ..EPOCH }, ..initial };
    for (group_id, register, expected_count) in [
        (KEY.group_id, &Register { last_epoch: EPOCH, ..initial }, 1),
        (GroupId(8), &recovered, 1),
        (KEY.group_id, &recovered, 1),
        (GroupId(8), &later, 1),
        (KEY.group_id, &later, 0),
    ] {
        let mut holder = TestHolder::start().holder;
        call_with_context(true, false, |context| holder.delete_outdated_tails(context, group_id, register));
        assert_eq!(holder.iterate_tails().len(), expected_count);
    }
}

#[test]
fn new_tail_adopts_an_earlier_one_only_if_it_continues_that() {
    let next_epoch = Epoch { term: Term(2), ..EPOCH };
    let key = TailKey { tail_id: TailId { epoch: next_epoch, ..KEY.tail_id }, ..KEY };
    let diverged = LogPosition { epoch: next_epoch, index: LogIndex(11) };
    for (previous, expected_base) in
        [(create_position(11), create_position(1)), (create_position(9), create_position(9)), (diverged, diverged)]
    {
        let mut holder = TestHolder::start().holder;
        let body = TailRequestBody::Append(TailAppend { is_released: true, ..create_append(previous) });
        let request = TailRequest { tail_id: key.tail_id, body };
        call_with_context(true, false, |context| holder.handle_request(context, LEADER, key.group_id, request));
        assert_eq!(holder.get_tail(key).map(|tail| tail.stored.base), Some(expected_base));
    }
}
