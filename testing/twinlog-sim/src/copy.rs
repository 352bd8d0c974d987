//! A second process that runs as a node, on an outdated copy of its disk (R17).
//!
//! Peers and clients reach the original, so the copy has only the store. Its disk and its calls take no time.

use std::{sync::Arc, time::Duration};

use rand::Rng;
use twinlog_consensus::{BootId, InactiveReason, MonotonicTime, NodeId, ProcessId, RegisterRequest, ReplicaId};
use twinlog_shard::{Input, Now, Output, Shard, ShardSetup};
use twinlog_storage::{OpenOptions, SimulatedFileSystem, Storage};

use crate::{
    FaultId, Simulation, Violation,
    event::Event,
    store::StoreCall,
    violation::{require, violation},
};

const STEP_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) struct NodeCopy {
    node_id: u32,
    shard: Shard,
    inputs: Vec<Input>,
    has_dialed: bool,
}

impl Simulation {
    /// Returns whether the process of the [`Fault::Copy`](crate::Fault::Copy) `fault_id` has tried to dial a peer.
    pub fn has_copy_dialed(&self, fault_id: FaultId) -> bool {
        self.copies.get(&fault_id).is_some_and(|copy| copy.has_dialed)
    }

    pub(crate) fn start_copy(&mut self, fault_id: FaultId, node_id: u32) {
        let Some(backup) = self.nodes[node_id as usize].backup.clone() else { return };
        self.nodes[node_id as usize].has_had_copy = true;
        let file_system = Arc::new(SimulatedFileSystem::default());
        file_system.restore_image(backup.image);
        let boot_id = BootId(self.random.random());
        let options = OpenOptions { node_id: NodeId(node_id), boot_id, random_seed: self.random.random() };
        let (storage, recovery) =
            Storage::open(file_system, self.config.storage.clone(), options).expect("a backup can be opened");
        let replica_id = ReplicaId { node_id: NodeId(node_id), storage_id: recovery.storage_id };
        let setup = ShardSetup {
            saved_time: None,
            config: self.config.shard.clone(),
            scheduler_config: Default::default(),
            probe_config: Default::default(),
            record_schedule: Default::default(),
            process_id: ProcessId { replica_id, boot_id },
            random_seed: self.random.random(),
            metadata: Arc::clone(self.get_metadata()),
            storage,
            replicas: recovery.replicas,
            disk_status: recovery.disk_status,
        };
        let shard = Shard::new(setup, self.read_copy_clocks());
        self.copies.insert(fault_id, NodeCopy { node_id, shard, inputs: Vec::new(), has_dialed: false });
        self.schedule(Duration::ZERO, Event::StepCopy(fault_id));
    }

    /// The operator stops the copy, and restarts the node if it was the one that yielded.
    pub(crate) fn end_copy(&mut self, fault_id: FaultId, node_id: u32) {
        self.copies.remove(&fault_id);
        self.restart_yielded_node(node_id);
    }

    /// A node that starts just before its copy stops yields up to one period of its record later.
    pub(crate) fn restart_yielded_node(&mut self, node_id: u32) {
        let has_had_copy = self.nodes[node_id as usize].has_had_copy;
        let reason = self.get_rollback_guard(node_id).and_then(|writer| writer.get_inactive_reason());
        if has_had_copy && matches!(reason, Some(InactiveReason::Duplicate)) {
            self.exit_process(node_id);
        }
    }

    /// Runs one iteration of the copy's loop, and requires that it neither leads nor writes a register.
    pub(crate) fn step_copy(&mut self, fault_id: FaultId) -> Result<(), Violation> {
        let Some(mut copy) = self.copies.remove(&fault_id) else { return Ok(()) };
        let (node_id, now, mut outputs) = (copy.node_id, self.read_copy_clocks(), Vec::new());
        copy.inputs.drain(..).for_each(|input| copy.shard.handle_input(now, input));
        copy.shard.poll_outputs(now, &mut outputs);
        let is_leader = |group_id| copy.shard.get_replica(group_id).is_some_and(|replica| replica.is_leader());
        require!(!copy.shard.list_group_ids().any(is_leader), CommitOrder, "an old copy of node {node_id} leads");
        for output in outputs {
            match output {
                Output::StorageJob(job) => copy.inputs.push(Input::StorageJobCompleted(job.run())),
                Output::RecordCall { call_id, request } => {
                    copy.inputs.push(self.execute_store_call(StoreCall::Record(call_id, request)));
                }
                Output::RegisterBatch { batch, call_id } => {
                    let is_read_only = batch.calls.iter().all(|(_, request)| *request == RegisterRequest::Read);
                    require!(is_read_only, CommitOrder, "an old copy of node {node_id} writes a register");
                    copy.inputs.push(self.execute_store_call(StoreCall::Batch(batch, call_id)));
                }
                Output::SetPeers(peer_ids) => copy.has_dialed |= !peer_ids.is_empty(),
                Output::Fatal(cause) => return Err(violation!(Stability, "a copy of node {node_id} exits: {cause}")),
                _ => {}
            }
        }
        self.copies.insert(fault_id, copy);
        self.schedule(STEP_INTERVAL, Event::StepCopy(fault_id));
        Ok(())
    }

    /// The wall clock is far behind the nodes', which makes the copy wait as long as it ever does.
    fn read_copy_clocks(&self) -> Now {
        Now { monotonic: MonotonicTime::default() + self.now, unix_ms: self.now.as_millis() as u64 }
    }
}
