//! Two shards in one thread, on virtual time, with disks, a link and a witness in memory.

use std::{mem, sync::Arc, time::Duration};

use bytes::Bytes;
use tokio::runtime::Runtime;
use twinlog_consensus::{BootId, CommitMode, GroupId, NodeId, ProcessId, ReplicaId};
use twinlog_proto::v1 as api;
use twinlog_shard::{
    ClientId, ConnectionKind, Input, LinkId, MetadataPollStatus, Now, Output, Shard, ShardConfig, ShardSetup,
};
use twinlog_storage::{Job, JobClass, OpenOptions, Recovery, SimulatedFileSystem, Storage, StorageConfig};
use twinlog_witness::{MemoryStore, Witness};

pub const START_UNIX_MS: u64 = 1_800_000_000_000;
const BULK_LINK_ID: LinkId = LinkId(2);
const TIME_STEP: Duration = Duration::from_micros(250);

pub struct TestNode {
    pub shard: Shard,
    pub file_system: Arc<SimulatedFileSystem>,
    /// While this is set, no flush of the WAL finishes.
    pub is_wal_stalled: bool,
    pub is_background_stalled: bool,
    /// While this is false, the node's witness calls get no reply.
    pub reaches_witness: bool,
    pub inputs: Vec<Input>,
    pub outputs: Vec<Output>,
    jobs: Vec<Job>,
}

pub struct ShardPair {
    /// Node 0 starts as the leader of every group.
    pub nodes: [TestNode; 2],
    /// While this is set, frames wait in `delayed_frames`.
    pub is_link_cut: bool,
    /// The same for the frames of transfers and repairs only.
    pub is_bulk_link_cut: bool,
    /// How far both wall clocks are ahead.
    pub clock_error_ms: u64,
    /// A larger frame ends the connections, and the nodes reconnect at once.
    pub max_frame_bytes: usize,
    /// The connections that a shard has closed. They are not replaced.
    pub closed_link_ids: Vec<LinkId>,
    pub replies: Vec<api::CallReply>,
    pub process_ids: [ProcessId; 2],
    delayed_frames: [Vec<Input>; 2],
    now: Now,
    pub witness: Witness,
    pub runtime: Runtime,
}

impl ShardPair {
    /// Returns a pair in which all of `group_count` groups commit on two copies.
    pub fn start(group_count: u32) -> Self {
        Self::start_with_contact_grace(group_count, Duration::ZERO)
    }

    pub fn start_with_contact_grace(group_count: u32, contact_grace: Duration) -> Self {
        Self::start_with_storage_config(group_count, contact_grace, &StorageConfig::default())
    }

    pub fn start_with_storage_config(group_count: u32, contact_grace: Duration, config: &StorageConfig) -> Self {
        let mut pair = Self::new(group_count, contact_grace, config, |_| {});
        pair.run_for(Duration::from_secs(2));
        for group_id in (0..group_count).map(GroupId) {
            assert_eq!(pair.get_commit_mode(0, group_id), Some(CommitMode::Paired), "group {group_id}");
        }
        pair
    }

    /// Returns a pair that has not run yet, and starts with the result of `edit_metadata`.
    pub fn new(
        group_count: u32,
        contact_grace: Duration,
        config: &StorageConfig,
        edit_metadata: impl Fn(&mut api::ClusterMetadata),
    ) -> Self {
        Self::with_shard_config(group_count, contact_grace, config, &ShardConfig::default(), edit_metadata)
    }

    pub fn with_shard_config(
        group_count: u32,
        contact_grace: Duration,
        config: &StorageConfig,
        shard_config: &ShardConfig,
        edit_metadata: impl Fn(&mut api::ClusterMetadata),
    ) -> Self {
        let opened = [0, 1].map(|node_id| open_storage(Arc::default(), config, node_id, u64::from(node_id) + 1));
        let process_ids = [opened[0].0, opened[1].0];
        let mut metadata = create_metadata(process_ids, group_count);
        edit_metadata(&mut metadata);
        let metadata = Arc::new(metadata);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let witness = Witness::new(Arc::new(MemoryStore::default()));
        runtime.block_on(async {
            witness.create_registers(&twinlog_cluster::build_initial_registers(&metadata)).await.unwrap();
            witness.create_metadata(api::ClusterMetadata::clone(&metadata)).await.unwrap();
        });
        let now = Now { unix_ms: START_UNIX_MS, ..Now::default() };
        let nodes = opened.map(|opened| {
            let inputs = create_link_inputs(process_ids[usize::from(opened.0 == process_ids[0])]);
            TestNode { inputs, ..start_node(opened, shard_config, contact_grace, metadata.clone(), now) }
        });
        let (replies, delayed_frames) = Default::default();
        Self {
            nodes,
            is_link_cut: false,
            is_bulk_link_cut: false,
            clock_error_ms: 0,
            max_frame_bytes: usize::MAX,
            closed_link_ids: Vec::new(),
            process_ids,
            replies,
            delayed_frames,
            now,
            witness,
            runtime,
        }
    }

    /// Restarts node 0 with the default settings and without links, after a reboot.
    pub fn reboot_first_node(&mut self) {
        self.reboot_node(0);
    }

    /// The same for both nodes, which then connect.
    pub fn reboot_both_nodes(&mut self) {
        (0..2).for_each(|node_index| self.reboot_node(node_index));
        (0..2).for_each(|node_index| {
            self.nodes[node_index].inputs = create_link_inputs(self.process_ids[1 - node_index])
        });
    }

    pub fn get_monotonic_ms(&self) -> u64 {
        self.now.monotonic.0 / 1_000_000
    }

    fn reboot_node(&mut self, node_index: usize) {
        let file_system = Arc::<SimulatedFileSystem>::default();
        file_system.restore_image(self.nodes[node_index].file_system.save_image());
        let opened = open_storage(
            file_system,
            &StorageConfig::default(),
            node_index as u32,
            self.process_ids[node_index].boot_id.0 + 2,
        );
        let metadata = self.runtime.block_on(self.witness.get_metadata()).unwrap().unwrap().metadata;
        self.process_ids[node_index] = opened.0;
        self.nodes[node_index] = start_node(opened, &ShardConfig::default(), Duration::ZERO, metadata.into(), self.now);
    }

    /// Returns `None` unless the node leads the group.
    pub fn get_commit_mode(&self, node_index: usize, group_id: GroupId) -> Option<CommitMode> {
        self.nodes[node_index].shard.get_replica(group_id)?.get_commit_mode()
    }

    pub fn submit_calls(&mut self, node_index: usize, calls: Vec<api::Call>) {
        self.nodes[node_index].inputs.push(Input::Calls { client_id: ClientId(1), calls });
    }

    pub fn advance_time(&mut self, duration: Duration) {
        self.now.monotonic = self.now.monotonic + duration;
        self.now.unix_ms = START_UNIX_MS + self.clock_error_ms + self.now.monotonic.0 / 1_000_000;
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end_time = self.now.monotonic + duration;
        while self.now.monotonic < end_time {
            self.advance_time(TIME_STEP);
            for node_index in 0..2 {
                if self.is_iteration_due(node_index) {
                    self.run_iteration(node_index);
                }
                self.perform_outputs(node_index);
                self.run_jobs(node_index, |_| true);
            }
        }
    }

    pub fn is_iteration_due(&self, node_index: usize) -> bool {
        let node = &self.nodes[node_index];
        !node.inputs.is_empty() || node.shard.get_next_deadline() <= self.now.monotonic
    }

    /// Does what the shard's thread does in one loop iteration.
    pub fn run_iteration(&mut self, node_index: usize) {
        let node = &mut self.nodes[node_index];
        node.inputs.drain(..).for_each(|input| node.shard.handle_input(self.now, input));
        node.shard.poll_outputs(self.now, &mut node.outputs);
    }

    /// Runs the node's queued jobs whose class satisfies `is_selected`.
    pub fn run_jobs(&mut self, node_index: usize, is_selected: impl Fn(JobClass) -> bool) {
        let node = &mut self.nodes[node_index];
        let is_stalled = |class| {
            (class == JobClass::Wal && node.is_wal_stalled)
                || (class == JobClass::Background && node.is_background_stalled)
        };
        let jobs = node.jobs.extract_if(.., |job| is_selected(job.get_class()) && !is_stalled(job.get_class()));
        node.inputs.extend(jobs.map(|job| Input::StorageJobCompleted(job.run())));
    }

    /// Drops the frames in flight, and connects the nodes again.
    pub fn replace_links(&mut self) {
        self.delayed_frames = Default::default();
        for (node, remote) in self.nodes.iter_mut().zip(self.process_ids.into_iter().rev()) {
            node.inputs.extend(create_link_inputs(remote));
        }
    }

    pub fn perform_outputs(&mut self, node_index: usize) {
        let mut outputs = mem::take(&mut self.nodes[node_index].outputs);
        let mut is_reset = false;
        for output in outputs.drain(..) {
            let node = &mut self.nodes[node_index];
            match output {
                Output::ReadReply { call_id, reply, .. } => self.replies.push(reply.build_call_reply(call_id)),
                Output::Replies { replies, .. } => self.replies.extend(replies),
                Output::SendFrame { link_id, frame } => {
                    is_reset |= frame.len() > self.max_frame_bytes;
                    self.delayed_frames[node_index].push(Input::Frame { link_id, frame });
                }
                Output::CloseLink { link_id } => self.closed_link_ids.push(link_id),
                Output::StorageJob(job) => node.jobs.push(job),
                Output::Fatal(cause) => panic!("node {node_index} has failed: {cause}"),
                Output::RefreshMetadata if node.reaches_witness => {
                    let metadata = self.runtime.block_on(self.witness.get_metadata()).unwrap().unwrap().metadata;
                    let stored_policy = Some((self.now.monotonic + TIME_STEP, metadata.get_retention()));
                    node.inputs.push(Input::MetadataPolled(MetadataPollStatus { stored_policy, ..Default::default() }));
                }
                output if node.reaches_witness => {
                    node.inputs.extend(self.runtime.block_on(call_witness(&self.witness, output)));
                }
                _ => {}
            }
        }
        self.nodes[node_index].outputs = outputs;
        if is_reset {
            self.replace_links();
        }
        if !self.is_link_cut {
            let is_delayed =
                |frame: &Input| self.is_bulk_link_cut && matches!(frame, Input::Frame { link_id: BULK_LINK_ID, .. });
            self.nodes[1 - node_index]
                .inputs
                .extend(self.delayed_frames[node_index].extract_if(.., |frame| !is_delayed(frame)));
        }
    }
}

type OpenedStorage = (ProcessId, Storage, Recovery, Arc<SimulatedFileSystem>);

fn open_storage(
    file_system: Arc<SimulatedFileSystem>,
    config: &StorageConfig,
    node_id: u32,
    boot_id: u64,
) -> OpenedStorage {
    let boot_id = BootId(boot_id);
    let options = OpenOptions { node_id: NodeId(node_id), boot_id, random_seed: [node_id as u8; 32] };
    let (storage, recovery) = Storage::open(file_system.clone(), config.clone(), options).unwrap();
    let replica_id = ReplicaId { node_id: NodeId(node_id), storage_id: recovery.storage_id };
    (ProcessId { replica_id, boot_id }, storage, recovery, file_system)
}

fn start_node(
    (process_id, storage, recovery, file_system): OpenedStorage,
    config: &ShardConfig,
    contact_grace: Duration,
    metadata: Arc<api::ClusterMetadata>,
    now: Now,
) -> TestNode {
    let setup = ShardSetup {
        config: config.clone(),
        scheduler_config: Default::default(),
        probe_config: Default::default(),
        record_schedule: twinlog_witness::RecordSchedule { contact_grace, ..Default::default() },
        process_id,
        random_seed: process_id.boot_id.0,
        metadata,
        storage,
        replicas: recovery.replicas,
        disk_status: recovery.disk_status,
        saved_time: None,
    };
    TestNode {
        shard: Shard::new(setup, now),
        file_system,
        is_wal_stalled: false,
        is_background_stalled: false,
        reaches_witness: true,
        inputs: Vec::new(),
        outputs: Vec::new(),
        jobs: Vec::new(),
    }
}

/// Returns an idempotent change of the balance of `account`, with an expiring receipt.
pub fn create_payment(
    group: u32,
    account: Bytes,
    delta: i64,
    receipt_key: Bytes,
    receipt: Bytes,
) -> api::AppendRequest {
    let change = api::NewRecord::add_to_balance(account, delta, Some(0));
    let receipt = api::NewRecord::put(receipt_key.clone(), receipt).with_expiry();
    api::AppendRequest {
        group: Some(group),
        ..api::AppendRequest::new([change, receipt]).with_idempotency_key(receipt_key)
    }
}

fn create_metadata(process_ids: [ProcessId; 2], group_count: u32) -> api::ClusterMetadata {
    let infos = process_ids.map(|ProcessId { replica_id, .. }| api::NodeInfo {
        node_id: replica_id.node_id.0,
        rack: format!("rack-{}", replica_id.node_id),
        storage_id: replica_id.storage_id.0,
        ..Default::default()
    });
    let mut metadata = twinlog_cluster::build_initial_metadata(&infos, group_count, 1).unwrap();
    for placement in &mut metadata.groups {
        (placement.primary_node_id, placement.secondary_node_id) = (0, 1);
    }
    metadata
}

fn create_link_inputs(remote: ProcessId) -> Vec<Input> {
    let ProcessId { replica_id: ReplicaId { node_id, storage_id }, boot_id } = remote;
    let links = [(LinkId(1), ConnectionKind::Replication), (BULK_LINK_ID, ConnectionKind::Bulk)];
    links.map(|(link_id, kind)| Input::LinkEstablished { link_id, node_id, kind, storage_id, boot_id }).into()
}

/// Returns the reply to `output`, if that is a call of the witness.
async fn call_witness(witness: &Witness, output: Output) -> Option<Input> {
    Some(match output {
        Output::RegisterBatch { batch, call_id } => {
            let (result, reading) = witness.execute_checked_batch(batch, call_id.key).await;
            Input::RegisterBatchCompleted { result, call_id, reading }
        }
        Output::RecordCall { call_id, request } => {
            Input::RecordCallCompleted { call_id, reading: witness.execute_record_call(call_id.key, request).await }
        }
        Output::TakeoverCall { sent_at, request } => {
            Input::TakeoverCallCompleted { sent_at, reading: witness.execute_takeover_call(request).await }
        }
        Output::Probe(probe_id) => witness.probe().await.ok().map(|()| Input::ProbeAnswered { probe_id })?,
        _ => return None,
    })
}
