//! The machines, the stores and the calls between them, and the effect of each action.

mod liveness;
mod properties;
mod solo_leader;
#[cfg(test)]
mod tests;

use std::{
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    time::Duration,
};

use twinlog_consensus::{
    BootId, CounterCallId, MonotonicTime, NodeId, NodeRecord, ProcessId, RecordCallLimits, RecordConfig, RecordContext,
    RecordOutput, RecordReading, RecordRequest, RecordState, RegisterTrust, RegisterVersion, ReplicaId, RollbackGuard,
    StorageId, StoreId, VersionedRecord,
};

use self::{
    properties::{DiskHistory, LandedWrite},
    solo_leader::{EntrySet, SoloCall},
};

/// The end of time, at which every wait is over.
const NOW: MonotonicTime = MonotonicTime(u64::MAX);
const MAX_CALLS_IN_FLIGHT: usize = 3;

type MachineIndex = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum RecordAction {
    StartDueWork(MachineIndex),
    StartDueProbe(MachineIndex),
    Flush(MachineIndex),
    /// Executes the call at this index, also if its caller has given up or ended.
    ExecuteCall(usize),
    DeliverReply(usize),
    /// Gives the machine the newest store identity.
    UpdateMetadata(MachineIndex),

    /// Sends a batch of register calls, which reads the record too.
    SendBatch(MachineIndex),
    LogEntry(MachineIndex),
    StartRead(MachineIndex),
    /// A proxy answers the call at this index with the value that the record had after `write_count` writes. A write
    /// stays in flight.
    AnswerFromCache {
        call: usize,
        write_count: usize,
    },
    /// A proxy sends the write at this index a second time.
    RepeatWrite(usize),
    /// The call stays in flight, so it can still land and be answered.
    TimeOutCall(MachineIndex),
    /// Restarts the process. Of its pending writes, the first `kept_write_count` reach the disk.
    Restart {
        machine: MachineIndex,
        has_marker: bool,
        kept_write_count: usize,
    },
    /// Copies the disk and the memory of machine 0.
    TakeSnapshot,
    /// Boots the snapshot's disk, on machine 0 as a rollback and on machine 1 as a copy.
    BootSnapshot {
        machine: MachineIndex,
        has_marker: bool,
    },
    /// Does the same with the snapshot's memory.
    ResumeSnapshot(MachineIndex),
    BeginStop(MachineIndex),
    BackUpStore,
    RestoreStore,
    RebuildStore,

    CheckLiveness,
}

/// A kind of action of which a run may take only a limited number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecordBudget {
    Batch,
    Entry,
    Read,
    CallTimeout,
    CachedReply,
    RepeatedWrite,
    Restart,
    Snapshot,
    OldDisk,
    Copy,
    OldMemory,
    MemoryCopy,
    Stop,
    StoreBackup,
    StoreRestore,
    NewStore,
}

impl RecordAction {
    pub fn get_budget(self) -> Option<RecordBudget> {
        Some(match self {
            Self::StartDueWork(_)
            | Self::StartDueProbe(_)
            | Self::Flush(_)
            | Self::ExecuteCall(_)
            | Self::DeliverReply(_)
            | Self::UpdateMetadata(_)
            | Self::CheckLiveness => return None,
            Self::SendBatch(_) => RecordBudget::Batch,
            Self::LogEntry(_) => RecordBudget::Entry,
            Self::StartRead(_) => RecordBudget::Read,
            Self::TimeOutCall(_) => RecordBudget::CallTimeout,
            Self::AnswerFromCache { .. } => RecordBudget::CachedReply,
            Self::RepeatWrite(_) => RecordBudget::RepeatedWrite,
            Self::Restart { .. } => RecordBudget::Restart,
            Self::TakeSnapshot => RecordBudget::Snapshot,
            Self::BootSnapshot { machine: 0, .. } => RecordBudget::OldDisk,
            Self::BootSnapshot { .. } => RecordBudget::Copy,
            Self::ResumeSnapshot(0) => RecordBudget::OldMemory,
            Self::ResumeSnapshot(_) => RecordBudget::MemoryCopy,
            Self::BeginStop(_) => RecordBudget::Stop,
            Self::BackUpStore => RecordBudget::StoreBackup,
            Self::RestoreStore => RecordBudget::StoreRestore,
            Self::RebuildStore => RecordBudget::NewStore,
        })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    state: RecordState,
    /// The cached metadata.
    store_id: StoreId,
    pub history: DiskHistory,
}

/// A machine with a running process.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Machine {
    disk: Disk,
    /// The disk after each pending write, in order.
    pending_disks: Vec<Disk>,
    pub writer: RollbackGuard,
    pub boot_id: BootId,
    pub timeout_count: u8,
    pub solo_calls: Vec<SoloCall>,
    /// Unlike the boot ID, it changes when a process is resumed from a snapshot. It serves as the entropy.
    run_id: u64,
}

impl Machine {
    pub fn get_cached_disk(&self) -> &Disk {
        self.pending_disks.last().unwrap_or(&self.disk)
    }

    /// Queues a write that makes `change`, unless that changes nothing.
    pub fn write_disk(&mut self, change: impl FnOnce(&mut Disk)) {
        let mut disk = self.get_cached_disk().clone();
        change(&mut disk);
        if disk != *self.get_cached_disk() {
            self.pending_disks.push(disk);
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Store {
    record: Option<NodeRecord>,
    pub is_revoked: bool,
    /// Every value that the record has had, without those that a restore has undone.
    pub writes: Vec<LandedWrite>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Call {
    run_id: u64,
    call_id: CounterCallId,
    /// `None` for a batch of register calls.
    request: Option<RecordRequest>,
    /// The history of the sender's disk when it sent the call.
    pub history: DiskHistory,
    /// The store after the execution.
    outcome: Option<Store>,
}

impl Call {
    fn is_write(&self) -> bool {
        self.request.as_ref().is_some_and(|request| *request != RecordRequest::Read)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RecordWorld {
    machines: [Option<Machine>; 2],
    snapshot: Option<Machine>,
    /// The store with identity N is at index N.
    stores: Vec<Store>,
    store_backup: Option<Store>,
    was_store_restored: bool,
    was_snapshot_started: bool,
    calls: Vec<Call>,
    entry_count: u8,
    committed_entries: EntrySet,
    run_count: u64,
}

impl RecordWorld {
    pub(super) fn new(starts_without_record: bool) -> Self {
        let mut world = Self {
            machines: [None, None],
            snapshot: None,
            stores: vec![Store::default()],
            store_backup: None,
            was_store_restored: false,
            was_snapshot_started: false,
            calls: Vec::new(),
            entry_count: 0,
            committed_entries: 0,
            run_count: 0,
        };
        let mut disk = Disk::default();
        disk.history.entries = Some(0);
        world.boot_machine(0, disk, true);
        // One round reads, one proposes and one writes.
        let round_count = if starts_without_record { 1 } else { 3 };
        for _ in 0..round_count {
            world.run_round(0).expect("a new node breaks no property");
        }
        world
    }

    pub(super) fn list_actions(&self, actions: &mut Vec<RecordAction>) {
        use RecordAction::*;
        for (index, call) in self.calls.iter().enumerate() {
            actions.push(if call.outcome.is_some() { DeliverReply(index) } else { ExecuteCall(index) });
            if call.outcome.is_none() && self.find_caller(index).is_some() {
                let write_counts = 0..self.stores[call.call_id.key.store_id.0 as usize].writes.len();
                actions.extend(write_counts.map(|write_count| AnswerFromCache { call: index, write_count }));
                actions.extend(call.is_write().then_some(RepeatWrite(index)));
            }
        }
        for (index, machine) in self.machines.iter().enumerate() {
            if self.snapshot.is_some() {
                actions.extend([false, true].map(|has_marker| BootSnapshot { machine: index, has_marker }));
                actions.push(ResumeSnapshot(index));
            }
            let Some(machine) = machine else { continue };
            actions.extend([
                StartDueWork(index),
                StartDueProbe(index),
                Flush(index),
                UpdateMetadata(index),
                TimeOutCall(index),
                BeginStop(index),
            ]);
            actions.extend(machine.writer.may_call_registers().then_some(SendBatch(index)));
            if machine.get_cached_disk().history.entries.is_some() {
                actions.extend([LogEntry(index), StartRead(index)]);
            }
            for kept_write_count in 0..=machine.pending_disks.len() {
                actions.extend([false, true].map(|has_marker| Restart {
                    machine: index,
                    has_marker,
                    kept_write_count,
                }));
            }
        }
        actions.extend(self.store_backup.is_some().then_some(RestoreStore));
        actions.extend([TakeSnapshot, BackUpStore, RebuildStore, CheckLiveness]);
    }

    /// Sorts the calls, so that states which differ only in the order of sending are merged.
    pub(super) fn sort_calls(&mut self) {
        self.calls.sort_by_cached_key(|call| BuildHasherDefault::<DefaultHasher>::default().hash_one(call));
    }

    pub(super) fn is_within_bounds(&self, max_counter: u64) -> bool {
        let is_bounded = |machine: &Machine| {
            machine.get_cached_disk().state.proposed_stamps.iter().all(|stamp| stamp.counter <= max_counter)
        };
        self.calls.len() <= MAX_CALLS_IN_FLIGHT && self.machines.iter().flatten().all(is_bounded)
    }

    pub(super) fn describe_action(&self, action: RecordAction) -> String {
        match action {
            RecordAction::ExecuteCall(index) | RecordAction::DeliverReply(index) => {
                let call = &self.calls[index];
                let stamp = call.outcome.as_ref().map(|store| store.record.as_ref().map(|record| record.stamp));
                format!("{action:?} of run {}: {:?}, stored {stamp:?}", call.run_id, call.request)
            }
            _ => format!("{action:?}"),
        }
    }

    pub(super) fn apply_action(&mut self, action: RecordAction) -> Result<(), String> {
        match action {
            RecordAction::StartDueWork(index) => {
                let outputs = self.call_writer(index, RollbackGuard::start_due_work).1;
                self.perform_outputs(index, outputs);
            }
            RecordAction::StartDueProbe(index) => {
                let outputs = self.call_writer(index, RollbackGuard::start_due_probe).1;
                self.perform_outputs(index, outputs);
            }
            RecordAction::Flush(index) => {
                let machine = self.get_machine(index);
                machine.disk = machine.get_cached_disk().clone();
                machine.pending_disks.clear();
                machine.writer.handle_saves_durable();
            }
            RecordAction::ExecuteCall(index) => self.execute_call(index),
            RecordAction::DeliverReply(index) => return self.deliver_reply(index).map(drop),
            RecordAction::AnswerFromCache { call, write_count } => self.answer_from_cache(call, write_count),
            RecordAction::RepeatWrite(index) => self.repeat_write(index),
            RecordAction::UpdateMetadata(index) => self.update_metadata(index),
            RecordAction::SendBatch(index) => {
                let call_id = self.get_machine(index).writer.create_call_id(NOW);
                self.send_call(index, call_id, None);
            }
            RecordAction::LogEntry(index) => self.log_entry(index),
            RecordAction::StartRead(index) => self.start_read(index),
            RecordAction::TimeOutCall(index) => {
                let machine = self.get_machine(index);
                machine.timeout_count += 1;
                machine.writer.handle_timeout(NOW);
            }
            RecordAction::Restart { machine: index, has_marker, kept_write_count } => {
                let machine = self.get_machine(index);
                let disk = machine.pending_disks[..kept_write_count].last().unwrap_or(&machine.disk).clone();
                self.boot_machine(index, disk, has_marker);
            }
            RecordAction::TakeSnapshot => self.snapshot = self.machines[0].clone(),
            RecordAction::BootSnapshot { machine, has_marker } => {
                let disk = self.snapshot.take().ok_or("there is no snapshot")?.disk;
                self.was_snapshot_started = true;
                self.boot_machine(machine, disk, has_marker);
            }
            RecordAction::ResumeSnapshot(index) => {
                self.run_count += 1;
                let machine = Machine { run_id: self.run_count, ..self.snapshot.take().ok_or("there is no snapshot")? };
                self.was_snapshot_started = true;
                self.replace_machine(index, Some(machine));
            }
            RecordAction::BeginStop(index) => self.get_machine(index).writer.begin_stop(),
            RecordAction::BackUpStore => self.store_backup = Some(self.stores[0].clone()),
            RecordAction::RestoreStore => {
                self.stores[0] = self.store_backup.take().ok_or("the store has no backup")?;
                self.was_store_restored = true;
            }
            RecordAction::RebuildStore => self.stores.push(Store::default()),
            RecordAction::CheckLiveness => unreachable!("take_step handles it"),
        }
        Ok(())
    }

    fn get_machine(&mut self, index: MachineIndex) -> &mut Machine {
        self.machines[index].as_mut().expect("only the actions of a running machine are listed")
    }

    fn boot_machine(&mut self, index: MachineIndex, disk: Disk, has_marker: bool) {
        self.run_count += 1;
        let (run_id, boot_id) = (self.run_count, BootId(self.run_count));
        let writer = RollbackGuard::new(create_config(&disk, boot_id), disk.state.clone(), has_marker);
        self.replace_machine(
            index,
            Some(Machine {
                disk,
                pending_disks: Vec::new(),
                writer,
                boot_id,
                timeout_count: 0,
                solo_calls: Vec::new(),
                run_id,
            }),
        );
    }

    /// Ends the machine's process. Of its calls, only the writes that have not landed remain.
    fn replace_machine(&mut self, index: MachineIndex, machine: Option<Machine>) {
        let Some(ended) = std::mem::replace(&mut self.machines[index], machine) else { return };
        self.calls.retain(|call| call.run_id != ended.run_id || (call.is_write() && call.outcome.is_none()));
    }

    fn update_metadata(&mut self, index: MachineIndex) {
        let store_id = StoreId(self.stores.len() as u64 - 1);
        let machine = self.get_machine(index);
        for disk in std::iter::once(&mut machine.disk).chain(&mut machine.pending_disks) {
            if disk.store_id != store_id {
                disk.history.forget_store();
            }
            disk.store_id = store_id;
        }
        machine.writer.set_config(create_config(&machine.disk, machine.boot_id));
    }

    fn call_writer<T>(
        &mut self,
        index: MachineIndex,
        call: impl FnOnce(&mut RollbackGuard, &mut RecordContext) -> T,
    ) -> (T, Vec<RecordOutput>) {
        let (machine, mut outputs) = (self.get_machine(index), Vec::new());
        let mut context = RecordContext { now: NOW, unix_ms: 0, nonce: machine.run_id, outputs: &mut outputs };
        (call(&mut machine.writer, &mut context), outputs)
    }

    fn perform_outputs(&mut self, index: MachineIndex, outputs: Vec<RecordOutput>) {
        for output in outputs {
            match output {
                RecordOutput::Save(state) => self.get_machine(index).write_disk(|disk| {
                    disk.history.record_proposals(&state.proposed_stamps);
                    disk.state = state;
                }),
                RecordOutput::Call { call_id, request } => self.send_call(index, call_id, Some(request)),
                RecordOutput::ReportOutdatedReading { .. } => {}
                RecordOutput::InvalidateDisk(_) => {
                    self.get_machine(index).write_disk(|disk| disk.history.invalidate_disk())
                }
            }
        }
    }

    fn send_call(&mut self, index: MachineIndex, call_id: CounterCallId, request: Option<RecordRequest>) {
        let machine = self.get_machine(index);
        let (run_id, history) = (machine.run_id, machine.get_cached_disk().history.clone());
        self.calls.push(Call { run_id, call_id, request, history, outcome: None });
    }

    fn execute_call(&mut self, index: usize) {
        let call = &mut self.calls[index];
        let store = &mut self.stores[call.call_id.key.store_id.0 as usize];
        match &call.request {
            Some(RecordRequest::Write { expected_version, record })
                if *expected_version == store.record.as_ref().map(compute_version) =>
            {
                // A rollback mark stands for no data.
                if record.previous_counter < record.stamp.counter {
                    store.writes.push(LandedWrite::new(record, &call.history));
                }
                store.record = Some(record.clone());
            }
            Some(RecordRequest::RevokeStore) => store.is_revoked = true,
            _ => {}
        }
        call.outcome = Some(store.clone());
        if self.find_caller(index).is_none() {
            self.calls.remove(index);
        }
    }

    /// Adds a copy of the call, whose reply reaches no process.
    fn repeat_write(&mut self, index: usize) {
        self.calls.push(Call { run_id: 0, ..self.calls[index].clone() });
    }

    fn answer_from_cache(&mut self, index: usize, write_count: usize) {
        if self.calls[index].is_write() {
            self.repeat_write(index);
        }
        let call = &mut self.calls[index];
        let writes = self.stores[call.call_id.key.store_id.0 as usize].writes[..write_count].to_vec();
        let record = writes.last().map(|write| write.record.clone());
        call.outcome = Some(Store { record, is_revoked: false, writes });
    }

    fn find_caller(&self, call_index: usize) -> Option<MachineIndex> {
        let run_id = self.calls[call_index].run_id;
        self.machines.iter().position(|machine| machine.as_ref().is_some_and(|machine| machine.run_id == run_id))
    }

    /// Returns the writer's decision if the call is a batch.
    fn deliver_reply(&mut self, call_index: usize) -> Result<Option<RegisterTrust>, String> {
        let index = self.find_caller(call_index).ok_or("the caller has ended")?;
        let call = self.calls.remove(call_index);
        let store = call.outcome.as_ref().ok_or("the call has not been executed")?;
        let stored = store.record.clone().map(|record| VersionedRecord { version: compute_version(&record), record });
        let identity_version = (!store.is_revoked).then(|| RegisterVersion("".into()));
        let reading = RecordReading { stored, identity_version, service_time: Duration::ZERO, is_relayed: false };
        let (trust, outputs) = self.call_writer(index, |writer, context| match call.request {
            None => Some(writer.handle_reading(context, call.call_id, reading)),
            Some(_) => {
                writer.handle_reply(context, call.call_id, Some(reading));
                None
            }
        });
        let is_current_store = call.call_id.key.store_id == self.get_machine(index).disk.store_id;
        self.check_alarms(index, store, &outputs)?;
        self.perform_outputs(index, outputs);
        if trust == Some(RegisterTrust::Trusted) {
            self.check_trusted_replies(index, &call, store, is_current_store)?;
        } else if trust.is_some() && is_current_store {
            self.check_discarded_replies(index, &call, store)?;
        }
        if is_current_store && self.get_machine(index).writer.get_store_loss().is_none() {
            self.get_machine(index).write_disk(|disk| disk.history.record_reading(store));
        }
        Ok(trust)
    }
}

fn create_config(disk: &Disk, boot_id: BootId) -> RecordConfig {
    RecordConfig {
        process_id: ProcessId { replica_id: ReplicaId { node_id: NodeId(0), storage_id: StorageId(1) }, boot_id },
        store_id: disk.store_id,
        period: Duration::from_secs(1),
        call_spacing: Duration::ZERO,
        probe_spacing: Duration::ZERO,
        contact_grace: Duration::ZERO,
        limits: RecordCallLimits::default(),
    }
}

/// Derives the version from the value, so that a restored value has its old version again.
fn compute_version(record: &NodeRecord) -> RegisterVersion {
    RegisterVersion(vec![record.stamp.counter as u8, record.stamp.nonce as u8, record.previous_counter as u8].into())
}
