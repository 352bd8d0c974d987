//! Tails under random appends, backfills, trims, deletions, reads, crashes and full disks, checked against a model.
//!
//! Jobs run in random order, and a crash can stop any of them between any two file operations.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use twinlog_consensus::{LogIndex, StoredTail, TailKey, TailState, TailWrite, Verification};
use twinlog_storage::{
    Event, FileSystem, JobResult, SimulatedFileSystem, StorageConfig, TailEvent, TailReadError, WriteSequence,
};

use crate::node::TestNode;
use crate::tails::{create_entry, create_key, create_update, read_tail};

const TAIL_COUNT: usize = 4;
const INITIAL_BASE_INDEX: u64 = 10_000;

/// The base index, the commit index and the last index of each tail.
type Model = BTreeMap<TailKey, [u64; 3]>;

struct Simulation {
    random: SmallRng,
    disk: SimulatedFileSystem,
    node: TestNode,
    model: Model,
    /// The states that a crash may leave. The first is durable.
    history: Vec<(WriteSequence, Model)>,
    results: Vec<JobResult>,
    /// The first index of each running read.
    reads: BTreeMap<TailKey, u64>,
    /// Supplies group IDs and boot IDs.
    counter: u32,
    coverage: BTreeMap<&'static str, u64>,
}

impl Simulation {
    fn run_step(&mut self) {
        if self.model.len() < TAIL_COUNT {
            self.counter += 1;
            return self.update_tail(create_key(self.counter), [INITIAL_BASE_INDEX; 3], []);
        }
        let (&key, &[base, commit, last]) = self.model.iter().nth(self.random.random_range(0..TAIL_COUNT)).unwrap();
        let count = self.random.random_range(1..6);
        match self.random.random_range(0..1000) {
            0..150 => {
                let commit = if self.random.random() { commit } else { self.random.random_range(commit..=last) };
                self.update_tail(key, [base, commit, last + count], last + 1..=last + count);
            }
            150..180 if base <= INITIAL_BASE_INDEX => {
                self.update_tail(key, [base - count, commit, last], base - count + 1..=base)
            }
            180..184 => self.trim_tail(key),
            184..188 => self.delete_tail(key),
            188..220 if base < last && !self.reads.contains_key(&key) => {
                let index = self.random.random_range(base + 1..=last);
                self.reads.insert(key, index);
                self.node.storage.read_tail(key, LogIndex(index), 1000);
            }
            220..270 => {
                self.node.now =
                    self.node.now + Duration::from_millis(*[1, 20, 100, 500].choose(&mut self.random).unwrap())
            }
            270..273 => self.disk.limit_operations(Some(self.random.random_range(0..40))),
            273 => self.disk.fail_next_flush(),
            274 => self.disk.set_capacity(Some(self.disk.get_used_bytes() + self.random.random_range(0..20_000))),
            275..280 => self.disk.set_capacity(None),
            280..290 => self.move_tail(key),
            _ => self.run_random_job(),
        }
        if self.disk.is_operation_limit_reached() {
            self.crash_node();
        }
    }

    fn update_tail(&mut self, key: TailKey, bounds: [u64; 3], indexes: impl IntoIterator<Item = u64>) {
        self.model.insert(key, bounds);
        let sequence = self.node.storage.write_tail(create_update(key, bounds[0], bounds[1], indexes));
        self.history.push((sequence, self.model.clone()));
    }

    /// Trims only beyond the initial base, which ends the backfills.
    fn trim_tail(&mut self, key: TailKey) {
        if let Some(&[_, commit, last]) = self.model.get(&key).filter(|bounds| bounds[1] > INITIAL_BASE_INDEX) {
            self.update_tail(key, [commit, commit, last], []);
        }
    }

    /// Copies the tail of `source` to the next epoch, and deletes it.
    fn move_tail(&mut self, source: TailKey) {
        let mut key = source;
        key.tail_id.epoch.subterm.0 += 1;
        if self.model.contains_key(&key) {
            return self.delete_tail(source);
        }
        self.model.insert(key, self.model[&source]);
        let write = TailWrite::Copy { key, source_id: source.tail_id, state: TailState::new(Verification::Verified) };
        self.history.push((self.node.storage.write_tail(write), self.model.clone()));
        self.delete_tail(source);
    }

    fn delete_tail(&mut self, key: TailKey) {
        self.model.remove(&key);
        self.history.push((self.node.storage.write_tail(TailWrite::Delete(key)), self.model.clone()));
    }

    fn record_coverage(&mut self, name: &'static str, count: u64) {
        *self.coverage.entry(name).or_default() += count;
    }

    fn run_random_job(&mut self) {
        let TestNode { storage, now, jobs, .. } = &mut self.node;
        storage.poll_jobs(*now, jobs);
        if !jobs.is_empty() && self.random.random_bool(0.5) {
            self.results.push(jobs.swap_remove(self.random.random_range(0..jobs.len())).run());
        }
        if self.disk.is_operation_limit_reached() {
            return;
        }
        if !self.results.is_empty() && self.random.random_bool(0.5) {
            storage.complete_job(self.results.swap_remove(self.random.random_range(0..self.results.len())));
        }
        while let Some(event) = self.node.storage.poll_event() {
            self.handle_event(event);
        }
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Durable(sequence) => {
                self.history.drain(..self.history.partition_point(|(written, _)| *written <= sequence) - 1);
            }
            Event::Tail(TailEvent::TrimDue(batches)) => {
                self.record_coverage("trims for space", 1);
                batches[0].iter().for_each(|key| self.trim_tail(*key));
            }
            Event::Tail(TailEvent::EntriesRead { key, result: Ok(entries) }) => {
                let expected = (self.reads.remove(&key).unwrap()..).map(|index| create_entry(key, index));
                assert!(expected.take(entries.len().max(1)).eq(entries));
                self.record_coverage("reads", 1);
            }
            Event::Tail(TailEvent::EntriesRead { key, result: Err(TailReadError::Transient) }) => {
                self.reads.remove(&key).unwrap();
                assert!(self.model.get(&key).is_none_or(|bounds| bounds[0] > INITIAL_BASE_INDEX));
            }
            Event::Failed { .. } => self.crash_node(),
            event => panic!("unexpected {event:?}"),
        }
    }

    fn crash_node(&mut self) {
        self.record_coverage("crashes", 1);
        self.record_coverage("checkpoints", self.node.get_metric("checkpoints"));
        self.disk.limit_operations(None);
        if self.random.random() {
            self.disk.lose_power(self.random.random());
        }
        self.counter += 1;
        let open_node = || {
            TestNode::try_open(Arc::new(self.disk.clone()), StorageConfig::new_for_simulation(), 0, self.counter.into())
        };
        // A flush failure that is still pending fails the first attempt.
        self.node = open_node().or_else(|_| open_node()).unwrap();
        let describe_tail = |(key, tail): (TailKey, &StoredTail)| {
            assert_ne!(tail.state.verification, Verification::RolledBack);
            (key, [tail.base, tail.commit, tail.get_last_position()].map(|position| position.index.0))
        };
        self.model = self.node.storage.iterate_tails().map(describe_tail).collect();
        assert!(self.history.iter().any(|(_, model)| *model == self.model), "recovery lost a durable write");
        self.history = vec![(WriteSequence(0), self.model.clone())];
        (self.results, self.reads) = Default::default();
        for key in self.model.keys() {
            read_tail(&mut self.node, *key).unwrap();
        }
    }
}

fn run_seed(seed: u64) -> BTreeMap<&'static str, u64> {
    let disk = SimulatedFileSystem::default();
    let node = TestNode::try_open(Arc::new(disk.clone()), StorageConfig::new_for_simulation(), 0, 1).unwrap();
    let (model, results, reads, coverage) = Default::default();
    let (random, history) = (SmallRng::seed_from_u64(seed), vec![Default::default()]);
    let mut simulation = Simulation { random, disk, node, model, history, results, reads, counter: 1, coverage };
    (0..5000).for_each(|_| simulation.run_step());

    simulation.disk.set_capacity(None);
    // The first process may meet a pending flush failure.
    for _ in 0..2 {
        simulation.crash_node();
        simulation.model.clone().into_keys().for_each(|key| simulation.delete_tail(key));
        simulation.node.run_checkpoint();
    }
    let files = simulation.disk.list_files().unwrap();
    assert!(files.iter().all(|(name, _)| !name.ends_with(".data")), "{files:?}");
    simulation.coverage
}

#[test]
fn random_faults_lose_no_entry_of_a_tail() {
    let mut coverage = BTreeMap::<_, u64>::new();
    for seed in 0..100 {
        let counts = std::panic::catch_unwind(|| run_seed(seed)).unwrap_or_else(|_| panic!("seed {seed} failed"));
        counts.into_iter().for_each(|(name, count)| *coverage.entry(name).or_default() += count);
    }
    for name in ["crashes", "checkpoints", "reads", "trims for space"] {
        assert!(coverage.get(name) > Some(&100), "{coverage:?}");
    }
}
