//! Runs the real copier of `twinlog backup run` on the simulated clock: up to two at once, which are killed at random.

mod archive;
mod check;
mod replay;
mod restore;
mod script;
mod store;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::time::Duration;

use futures::future::BoxFuture;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::{runtime::Runtime, sync::oneshot, task::JoinHandle};
use twinlog_backup::{
    Backup, BackupStore, Cluster, CompactionSummary, Copier, CopierOptions, CopierStatus, CreationOptions, Part,
};
use twinlog_consensus::{GroupId, Role};
use twinlog_proto::v1::{
    ClusterMetadata, DeleteCursorRequest, Error, ErrorCode, call::Request, call_reply::Result as CallResult,
};

pub(crate) use self::restore::{RESTORE_CLIENT_ID, RestoreCalls};
use self::{archive::create_compaction_options, check::BackupCheck, store::FaultyStore};
use crate::clock::convert_to_unix_ms;
use crate::{Simulation, Target, Violation, checker::OperationId, config::choose, event::Event, violation::violation};

const STEP_DURATION: Duration = Duration::from_millis(4);
/// Part of the error of a read of entries that no replica has.
const LOST_ENTRIES_TEXT: &str = "damage has destroyed";
const FAILING_ROUND_DURATION: Duration = Duration::from_secs(10);
const FINAL_RUN_TIMEOUT: Duration = Duration::from_secs(120);

/// One attempt of a copier's call.
struct QueuedCall {
    group: u32,
    /// Selects the node among those of the group's placement.
    attempt_count: usize,
    request: Request,
    sender: oneshot::Sender<CallResult>,
}

struct SimulatedCluster {
    metadata: Mutex<Arc<ClusterMetadata>>,
    unix_ms: AtomicU64,
    calls: mpsc::Sender<QueuedCall>,
}

impl Cluster for SimulatedCluster {
    fn execute_call(&self, request: Request, timeout: Duration) -> BoxFuture<'_, CallResult> {
        let group = request.validate_and_resolve_group(&self.lock_metadata()).expect("the copier's requests are valid");
        let deadline = tokio::time::Instant::now() + timeout;
        Box::pin(async move {
            let mut last_error = Error::outcome_unknown(ErrorCode::DeadlineExceeded, "no node has answered");
            for attempt_count in (0..).take_while(|_| tokio::time::Instant::now() < deadline) {
                let (sender, receiver) = oneshot::channel();
                let call = QueuedCall { group, attempt_count, request: request.clone(), sender };
                self.calls.send(call).expect("the simulation outlives its copiers");
                let end_time = deadline.min(tokio::time::Instant::now() + timeout * (1 + attempt_count as u32) / 4);
                match tokio::time::timeout_at(end_time, receiver).await {
                    Ok(Ok(CallResult::Error(error)))
                        if matches!(error.code(), ErrorCode::NotLeader | ErrorCode::Unavailable) =>
                    {
                        last_error = error
                    }
                    Ok(Ok(result)) => return result,
                    _ => {}
                }
                tokio::time::sleep(STEP_DURATION * attempt_count as u32).await;
            }
            CallResult::Error(last_error)
        })
    }

    fn fetch_metadata(&self) -> BoxFuture<'_, Result<Arc<ClusterMetadata>, Error>> {
        Box::pin(std::future::ready(Ok(self.lock_metadata().clone())))
    }

    fn get_cached_metadata(&self) -> Arc<ClusterMetadata> {
        self.lock_metadata().clone()
    }

    fn read_unix_ms(&self) -> u64 {
        self.unix_ms.load(Relaxed)
    }
}

impl SimulatedCluster {
    fn lock_metadata(&self) -> MutexGuard<'_, Arc<ClusterMetadata>> {
        self.metadata.lock().expect("a panic ends the simulation")
    }
}

pub(crate) struct SimulatedBackup {
    /// Its clock advances only in [`Simulation::step_backup`].
    runtime: Runtime,
    random: SmallRng,
    store: Arc<FaultyStore>,
    /// The backup through `store`, and without its faults.
    faulty_backup: Backup,
    backup: Backup,
    cluster: Arc<SimulatedCluster>,
    options: CopierOptions,
    skips_learners: bool,
    /// Those of `copiers`, which either share the groups or both copy all.
    parts: [Part; 2],
    copiers: [Option<JoinHandle<anyhow::Error>>; 2],
    /// The copier that runs after the faults, until the operator stops it.
    last_copier: Option<Copier>,
    /// Set in a third of the seeds, but not in the scripted tests, which have seed 0.
    archive_random: Option<SmallRng>,
    compaction: Option<JoinHandle<anyhow::Result<CompactionSummary>>>,
    queued_calls: mpsc::Receiver<QueuedCall>,
    running_calls: BTreeMap<OperationId, oneshot::Sender<CallResult>>,
    restorable_times: Vec<RangeInclusive<u64>>,
}

impl SimulatedBackup {
    fn create(seed: u64, metadata: Arc<ClusterMetadata>) -> anyhow::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build()?;
        let (mut random, store) = (SmallRng::seed_from_u64(seed.rotate_left(24)), Arc::new(FaultyStore::new(seed)));
        let creation = CreationOptions { backup_id: seed, groups_per_partition: choose(&mut random, &[2, 5, 500]) };
        store.has_faults.store(false, Relaxed);
        let (backup, faulty_backup) = runtime.block_on(async {
            let direct_store = BackupStore::from_object_store(store.objects.clone(), "memory:");
            let backup = Backup::open_or_create(direct_store, &metadata, creation).await?;
            anyhow::Ok((backup, Backup::open(BackupStore::from_object_store(store.clone(), "memory:")).await?))
        })?;
        let mut archive_random = (seed % 3 == 2).then(|| SmallRng::seed_from_u64(seed.rotate_left(40)));
        if let Some(random) = &mut archive_random {
            // From now on, `prune` keeps the log files that the archive lacks.
            runtime.block_on(backup.compact_files(create_compaction_options(0, 0, random), &|_, _| {}))?;
        }
        store.has_faults.store(true, Relaxed);
        let options = CopierOptions {
            interval: Duration::from_millis(choose(&mut random, &[200, 1000])),
            base_interval: Duration::from_secs(choose(&mut random, &[1, 4, 3600])),
            max_file_bytes: choose(&mut random, &[16 << 10, 64 << 10]),
            page_bytes: choose(&mut random, &[1 << 10, 16 << 10]),
            part: Part::WHOLE,
        };
        let can_divide = backup.check_part_count(Part::new(1, 2)?).is_ok();
        let part_count = if can_divide && seed % 2 == 1 { 2 } else { 1 };
        let parts = [Part::new(1, part_count)?, Part::new(part_count, part_count)?];
        let (calls, queued_calls) = mpsc::channel();
        let (cluster, (copiers, running_calls, restorable_times)) =
            (Arc::new(SimulatedCluster { metadata: metadata.into(), unix_ms: 0.into(), calls }), Default::default());
        Ok(Self {
            runtime,
            random,
            store,
            faulty_backup,
            backup,
            cluster,
            options,
            skips_learners: false,
            parts,
            copiers,
            last_copier: None,
            archive_random,
            compaction: None,
            queued_calls,
            running_calls,
            restorable_times,
        })
    }

    fn create_copier(&self) -> Copier {
        Copier::new(self.cluster.clone(), self.faulty_backup.clone(), self.options)
    }

    fn kill_copiers(&mut self) {
        self.last_copier = None;
        self.copiers.iter_mut().filter_map(Option::take).for_each(|task| task.abort());
    }

    /// A compaction starts about every second, and is killed after about as long. The faults of the store can end it sooner.
    fn start_or_kill_compaction(&mut self) {
        let Some(random) = &mut self.archive_random else { return };
        if random.random_ratio(1, 250) {
            self.compaction.take().inspect(JoinHandle::abort);
            let (store, unix_ms) = (self.store.create_view(random.random()), self.cluster.read_unix_ms());
            let options = create_compaction_options(unix_ms - random.random_range(0..4000), unix_ms, random);
            self.compaction = Some(self.runtime.spawn(async move {
                Backup::open(BackupStore::from_object_store(Arc::new(store), "memory:"))
                    .await?
                    .compact_files(options, &|_, _| {})
                    .await
            }));
        }
    }

    /// A copier runs for about 3 s, and is then absent for about 2 s.
    fn start_or_kill_copiers(&mut self) {
        for index in 0..self.copiers.len() {
            if let Some(task) = self.copiers[index].take_if(|_| self.random.random_ratio(1, 750)) {
                task.abort();
            } else if self.copiers[index].is_none() && self.random.random_ratio(1, 500) {
                let options = CopierOptions { part: self.parts[index], ..self.options };
                let copier = Copier::new(self.cluster.clone(), self.faulty_backup.clone(), options);
                self.copiers[index] = Some(self.runtime.spawn(async move { copier.run_continuously().await }));
            }
        }
    }
}

fn convert_error(error: impl Into<anyhow::Error>) -> Violation {
    violation!(Backup, "{:#}", error.into())
}

impl Simulation {
    /// Starts backups after `delay`.
    pub fn start_backup(&mut self, delay: Duration) {
        self.schedule(delay, Event::StepBackup);
    }

    fn create_backup(&mut self) -> Result<(), Violation> {
        if self.backup.is_none() {
            self.backup = Some(
                SimulatedBackup::create(self.config.seed, self.get_metadata().clone()).map_err(convert_error)?.into(),
            );
        }
        Ok(())
    }

    pub(crate) fn step_backup(&mut self) -> Result<(), Violation> {
        self.schedule(STEP_DURATION, Event::StepBackup);
        self.create_backup()?;
        let Some(mut state) = self.backup.take() else { return Ok(()) };
        *state.cluster.lock_metadata() = self.get_metadata().clone();
        state.cluster.unix_ms.store(convert_to_unix_ms(self.now), Relaxed);
        self.send_backup_calls(&mut state);
        state.runtime.block_on(async { tokio::time::sleep(STEP_DURATION).await });
        if state.store.has_faults.load(Relaxed) {
            if let Some(task) = state.copiers.iter_mut().flatten().find(|task| task.is_finished()) {
                return Err(violation!(Backup, "a copier has ended: {:?}", state.runtime.block_on(task)));
            }
            state.start_or_kill_copiers();
            state.start_or_kill_compaction();
            if state.random.random_ratio(1, 500) {
                let mut check = BackupCheck {
                    backup: &state.backup,
                    checker: &self.checker,
                    allows_lost_records: self.config.allows_lost_records,
                    statistics: &mut self.statistics,
                };
                state
                    .runtime
                    .block_on(check.check_snapshots(&mut state.restorable_times, &mut state.random))
                    .map_err(convert_error)?;
                if let Some(random) = &mut state.archive_random {
                    state.runtime.block_on(check.check_archive(None, random)).map_err(convert_error)?;
                }
            }
        }
        self.backup = Some(state);
        Ok(())
    }

    fn send_backup_calls(&mut self, state: &mut SimulatedBackup) {
        for QueuedCall { group, attempt_count, request, sender } in state.queued_calls.try_iter() {
            let mut node_ids = Vec::from_iter(self.get_metadata().groups[group as usize].list_node_ids());
            node_ids.sort_by_key(|node_id| {
                let replica = self.get_replica(*node_id, group);
                state.skips_learners && replica.is_none_or(|replica| replica.get_status().role == Role::Learner)
            });
            let processes = node_ids.iter().filter_map(|node_id| self.get_process(*node_id));
            let ranges = processes.flat_map(|process| process.shard.get_storage().iterate_lost_ranges(GroupId(group)));
            for offsets in Vec::from_iter(ranges) {
                self.checker.lost_ranges.insert((group, offsets.start, offsets.end));
            }
            let (operation_id, node_id) =
                (self.checker.add_operation(group as usize, request), node_ids[attempt_count % node_ids.len()]);
            self.send_message(Target::Clients, Target::Node(node_id), Event::DeliverCall { operation_id, node_id });
            state.running_calls.insert(operation_id, sender);
        }
    }

    pub(crate) fn handle_backup_reply(&mut self, operation_id: OperationId, result: &CallResult) {
        if let Some(sender) = self.backup.as_mut().and_then(|state| state.running_calls.remove(&operation_id)) {
            let _has_timed_out = sender.send(result.clone());
        }
    }

    /// Ends the faults of the store and the kills, so that the backup no longer holds back retention.
    fn end_backup_faults(&mut self) -> Result<(), Violation> {
        self.create_backup()?;
        let Some(state) = self.backup.as_mut().filter(|state| state.store.has_faults.swap(false, Relaxed)) else {
            return Ok(());
        };
        state.kill_copiers();
        let copier = state.create_copier();
        state.last_copier = Some(copier.clone());
        state.copiers = [Some(state.runtime.spawn(async move { copier.run_continuously().await })), None];
        Ok(())
    }

    /// Stops the backup and deletes its cursors, as an operator must before a trim of records that it lacks.
    pub fn release_backup_cursors(&mut self) -> Result<(), Violation> {
        let Some(state) = &mut self.backup else { return Ok(()) };
        state.kill_copiers();
        let name = state.backup.get_cursor_name();
        for group in 0..self.config.group_count {
            let request = DeleteCursorRequest { group, name: name.clone(), holding: true, ..Default::default() };
            self.execute_request(group, request.into())?;
        }
        Ok(())
    }

    /// Deletes the cursors of a backup that the operator or lost entries have stopped, since they hold back retention.
    pub(crate) fn release_stopped_backup(&mut self) -> Result<(), Violation> {
        if self.backup.is_some() && self.config.allows_lost_records {
            self.run_for(FAILING_ROUND_DURATION)?;
        }
        let status = self.backup.as_ref().and_then(|state| state.last_copier.as_ref()).map(Copier::get_status);
        let is_stopped =
            status.is_none_or(|status| status.problems.iter().any(|problem| problem.contains(LOST_ENTRIES_TEXT)));
        if is_stopped { self.release_backup_cursors() } else { Ok(()) }
    }

    /// Stops all copiers, and returns the result of `twinlog backup run --once`.
    fn run_single_copier(&mut self) -> Result<anyhow::Result<CopierStatus>, Violation> {
        let state = self.backup.as_mut().expect("the backup has started");
        state.kill_copiers();
        let copier = state.create_copier();
        let task = state.runtime.spawn(async move { copier.run_once(FINAL_RUN_TIMEOUT / 4).await });
        self.run_until("a single run of the backup ends", FINAL_RUN_TIMEOUT, |_| Ok(task.is_finished()))?;
        self.backup.as_ref().expect("a backup is never removed").runtime.block_on(task).map_err(convert_error)
    }

    /// Like [`Self::finish`], and requires that a single run then succeeds, that its snapshot has everything, and
    /// that a new cluster can be restored from the backup.
    pub fn finish_with_backup(&mut self) -> Result<(), Violation> {
        self.end_backup_faults()?;
        self.finish()?;
        if self.backup.is_none() {
            return Ok(());
        }
        let histories = (0..self.config.group_count).map(|group| self.checker.get_history(group as usize).1);
        let offsets = Vec::from_iter(histories.map(|history| history.start_offset..history.get_end_offset()));
        match self.run_single_copier()? {
            Err(error) if self.config.allows_lost_records && format!("{error:#}").contains(LOST_ENTRIES_TEXT) => {
                self.statistics.add_count("backups_stopped_by_lost_records", 1);
                return Ok(());
            }
            result => result.map_err(convert_error)?,
        };
        let state = self.backup.as_mut().expect("a backup is never removed");
        let mut check = BackupCheck {
            backup: &state.backup,
            checker: &self.checker,
            allows_lost_records: self.config.allows_lost_records,
            statistics: &mut self.statistics,
        };
        if let Some(random) = &mut state.archive_random {
            state.compaction.take().inspect(JoinHandle::abort);
            let end_offsets = Vec::from_iter(offsets.iter().map(|offsets| offsets.end));
            state.runtime.block_on(check.check_final_archive(&end_offsets, random)).map_err(convert_error)?;
        }
        let restore = state.runtime.block_on(check.check_completeness(&offsets, &mut state.random));
        restore.map_err(convert_error)?.run_in_new_cluster(self)
    }
}
