//! Clients race on one key while processes are killed, paused, rebooted, wiped and rolled back.
//!
//! The seed determines the faults, but not the timing of the processes. `TWINLOG_CAS_SEEDS=100..200` selects others.

use std::{cell::RefCell, env, ops::Range, sync::Arc, time::Duration};

use futures::future::join_all;
use rand::{
    Rng, SeedableRng,
    rngs::SmallRng,
    seq::{IndexedRandom, SliceRandom},
};
use tokio::time::{sleep, timeout};
use twinlog_cas_server::PROCESS_COUNT;
use twinlog_net::Network;
use twinlog_tools::wait::wait_until;
use twinlog_witness::{Key, Operation, Outcome, ProcessStatus, Store, WitnessConfig};

use crate::cas_service::{
    history::{History, Value},
    service::{CONDITION_TIMEOUT, DatabaseFiles, PROGRAM, Service},
};

const ROUND_COUNT: usize = 10;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
const ALL_INDEXES: [usize; PROCESS_COUNT] = [0, 1, 2];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum DirectoryFault {
    Wipe,
    Rollback,
}

/// The faults of one round, in the order in which they are injected.
#[derive(Debug)]
struct Round {
    /// A process that misses writes, and whether it is paused instead of killed for that.
    lagging: (usize, bool),
    killed_indexes: Vec<usize>,
    /// At most two of the killed processes. Three empty directories are a new store.
    directory_faults: Vec<(usize, DirectoryFault)>,
    rebooted_indexes: Vec<usize>,
}

impl Round {
    fn draw(random: &mut SmallRng, max_directory_faults: usize) -> Self {
        let mut killed_indexes = ALL_INDEXES.to_vec();
        killed_indexes.shuffle(random);
        killed_indexes.truncate(random.random_range(1..=PROCESS_COUNT));
        let fault_count = random.random_range(0..=max_directory_faults);
        let directory_faults: Vec<_> = killed_indexes
            .iter()
            .take(fault_count)
            .map(|index| (*index, *[DirectoryFault::Wipe, DirectoryFault::Rollback].choose(random).unwrap()))
            .collect();
        // An old directory without its marker is undetectable together with a second lost one.
        let needs_marker =
            |index: usize| directory_faults.len() > 1 && directory_faults.contains(&(index, DirectoryFault::Rollback));
        let rebooted_indexes =
            killed_indexes.iter().copied().filter(|index| random.random_bool(0.3) && !needs_marker(*index)).collect();
        let lagging = (random.random_range(0..PROCESS_COUNT), random.random());
        Self { lagging, killed_indexes, directory_faults, rebooted_indexes }
    }
}

struct FaultDriver<'a> {
    service: Service,
    history: &'a RefCell<History>,
    random: SmallRng,
    /// Each start draws one of these binaries.
    programs: &'a [&'a str],
}

impl<'a> FaultDriver<'a> {
    fn start_process(&mut self, index: usize) {
        self.service.start_process(index, self.programs.choose(&mut self.random).unwrap());
    }

    async fn sleep_randomly(&mut self) {
        let max_ms = *[20, 200, 1500].choose(&mut self.random).unwrap();
        sleep(Duration::from_millis(self.random.random_range(0..max_ms))).await;
    }

    /// Returns a condition that holds once several writes that are sent after this call have succeeded.
    fn create_progress_condition(&self) -> impl Fn() -> bool + use<'a> {
        let history = self.history;
        let target_number = history.borrow().get_highest_number() + 10;
        move || history.borrow().get_highest_number() >= target_number
    }

    async fn wait_for_writes(&self) {
        let has_progress = self.create_progress_condition();
        wait_until("writes to succeed", CONDITION_TIMEOUT, async || has_progress()).await.unwrap();
    }

    async fn back_up_databases(&self) -> Vec<DatabaseFiles> {
        let mut databases = Vec::new();
        for index in ALL_INDEXES {
            self.service.pause_process(index).await;
            databases.push(self.service.read_database(index));
            self.service.resume_process(index);
        }
        databases
    }

    async fn run_round(&mut self, round: &Round) {
        let old_databases = self.back_up_databases().await;
        let (lagging_index, is_paused) = round.lagging;
        if is_paused {
            self.service.pause_process(lagging_index).await;
        } else {
            self.service.kill_process(lagging_index);
        }
        self.wait_for_writes().await;
        round.killed_indexes.iter().for_each(|index| self.service.kill_process(*index));
        let mut latest_databases = Vec::new();
        for (index, fault) in &round.directory_faults {
            latest_databases.push((*index, self.service.read_database(*index)));
            let database = (*fault == DirectoryFault::Rollback).then_some(&old_databases[*index]);
            self.service.replace_directory(*index, database);
        }
        round.rebooted_indexes.iter().for_each(|index| self.service.delete_marker(*index));
        if is_paused && !round.killed_indexes.contains(&lagging_index) {
            self.service.resume_process(lagging_index);
        }
        self.start_in_random_order().await;
        if let [(index, database), _] = &latest_databases[..]
            && self.wait_for_refusal_or_writes().await
        {
            self.service.kill_process(*index);
            self.service.replace_directory(*index, Some(database));
            self.start_process(*index);
        }
        if !round.directory_faults.is_empty() {
            self.attest_until("readiness", |statuses| statuses.iter().all(|status| status.is_ready)).await;
        }
        self.service.wait_until_ready().await;
        self.wait_for_writes().await;
    }

    /// Acts as the operator. Beside a directory that is known to be lost, no round has an undetected old copy.
    async fn attest_until(&mut self, description: &str, condition: impl Fn(&[ProcessStatus]) -> bool) {
        let is_converged = async || {
            for index in ALL_INDEXES {
                self.service.attest_process(index).await;
            }
            condition(&join_all(ALL_INDEXES.map(|index| self.service.get_status(index))).await)
        };
        wait_until(description, CONDITION_TIMEOUT, is_converged).await.unwrap();
    }

    /// Starts every process that has ended, and interrupts some starts.
    async fn start_in_random_order(&mut self) {
        let mut indexes = ALL_INDEXES;
        indexes.shuffle(&mut self.random);
        for index in indexes {
            self.start_process(index);
            self.sleep_randomly().await;
            if self.random.random_bool(0.3) {
                let killed_index = self.random.random_range(0..PROCESS_COUNT);
                self.service.kill_process(killed_index);
                self.start_process(killed_index);
            }
        }
    }

    /// Returns whether the store refuses. It need not if a process has written nothing since its backup.
    async fn wait_for_refusal_or_writes(&mut self) -> bool {
        let has_progress = self.create_progress_condition();
        let is_refused = |status: &ProcessStatus| status.problem.contains("the store is lost, and refuses");
        self.attest_until("a refusal or writes", |statuses| has_progress() || statuses.iter().all(is_refused)).await;
        !has_progress()
    }
}

async fn execute_operation(store: &Arc<dyn Store>, operation: Operation) -> Option<Outcome> {
    // A read of a node's record alone is batched. Beside another key, it takes the path of the registers.
    let other_read =
        (operation == Operation::Read && rand::random()).then(|| (Key::Named("other".into()), Operation::Read));
    let operations = other_read.into_iter().chain([(Key::Named("records/1/0-1".into()), operation)]).collect();
    match timeout(REQUEST_TIMEOUT, store.execute(operations)).await {
        Ok(Ok(mut outcomes)) => outcomes.pop(),
        _ => {
            sleep(Duration::from_millis(10)).await;
            None
        }
    }
}

/// Reads the key and tries to replace the value that it has read, for ever.
async fn run_client(endpoints: Vec<String>, history: &RefCell<History>) {
    let witness = WitnessConfig { endpoints, ..WitnessConfig::default() }.connect(&Network::default()).unwrap();
    let parse_outcome = |outcome| match outcome {
        Outcome::Found(stored) => (Value::decode(&stored.value), Some(stored.version)),
        Outcome::Absent => (Value::default(), None),
        outcome => panic!("unexpected outcome {outcome:?}"),
    };
    loop {
        let min_number = history.borrow().get_highest_number();
        let Some(outcome) = execute_operation(witness.get_store(), Operation::Read).await else { continue };
        let (expected, version) = parse_outcome(outcome);
        history.borrow_mut().record_value(expected, min_number);

        let min_number = history.borrow().get_highest_number();
        let value = history.borrow_mut().start_write(expected);
        match execute_operation(witness.get_store(), Operation::new_conditional_write(version, value.encode())).await {
            Some(Outcome::Written(_)) => history.borrow_mut().record_value(value, min_number),
            Some(outcome) => {
                let (current, _) = parse_outcome(outcome);
                history.borrow_mut().record_value(current, min_number);
                history.borrow_mut().record_failed_write(value, current);
            }
            None => {}
        }
    }
}

/// Switches all processes to the storage format with a WAL.
async fn finalize_service(service: &Service) {
    let config = WitnessConfig { endpoints: service.get_addresses(), ..WitnessConfig::default() };
    let witness = config.connect(&Network::default()).unwrap();
    let is_finalized = async || {
        let result =
            witness.get_store().execute_record_call(vec![(Key::Named("filler".into()), Operation::Delete)], true).await;
        let has_records = |index| {
            service.get_config(index).data_directory.join("witness-0.wal").metadata().is_ok_and(|file| file.len() > 0)
        };
        result.is_ok() && ALL_INDEXES.into_iter().all(has_records)
    };
    wait_until("every process to use its WAL", CONDITION_TIMEOUT, is_finalized).await.unwrap();
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum StorageFormat {
    Tables,
    Wal,
}

async fn run_seed(seed: u64, programs: &[&str], max_directory_faults: usize, format: StorageFormat) {
    let history = RefCell::default();
    let service = Service::new();
    let addresses = service.get_addresses();
    // One client for each process, so that none can serve old values unnoticed, and two that fail over.
    let endpoint_lists = addresses.chunks(1).chain([&addresses[..]; 2]);
    let clients = join_all(endpoint_lists.map(|endpoints| run_client(endpoints.to_vec(), &history)));
    let mut driver = FaultDriver { service, history: &history, random: SmallRng::seed_from_u64(seed), programs };
    let faults = async {
        driver.start_in_random_order().await;
        driver.service.wait_until_ready().await;
        if format == StorageFormat::Wal {
            finalize_service(&driver.service).await;
        }
        for _ in 0..ROUND_COUNT {
            let round = Round::draw(&mut driver.random, max_directory_faults);
            println!("seed {seed}, number {}: {round:?}", history.borrow().get_highest_number());
            driver.run_round(&round).await;
        }
    };
    tokio::select! {
        _ = clients => unreachable!("the clients never end"),
        () = faults => {}
    }
}

fn get_seeds() -> Range<u64> {
    let Ok(text) = env::var("TWINLOG_CAS_SEEDS") else { return 0..3 };
    let (start, end) = text.split_once("..").expect("TWINLOG_CAS_SEEDS must be START..END");
    start.parse().unwrap()..end.parse().unwrap()
}

async fn run_seeds(programs: &[&str], max_directory_faults: usize, format: StorageFormat) {
    for seeds in get_seeds().collect::<Vec<_>>().chunks(3) {
        join_all(seeds.iter().map(|seed| run_seed(*seed, programs, max_directory_faults, format))).await;
    }
}

#[tokio::test]
async fn history_is_linearizable_and_the_service_recovers() {
    run_seeds(&[PROGRAM], 2, StorageFormat::Tables).await;
}

#[tokio::test]
async fn history_is_linearizable_and_the_service_recovers_with_a_wal() {
    run_seeds(&[PROGRAM], 2, StorageFormat::Wal).await;
}

#[tokio::test]
#[ignore = "run .ci/test-upgrade"]
async fn each_start_can_use_this_release_or_the_previous_one() {
    let previous_program = env::var("TWINLOG_0_6").expect("run .ci/test-upgrade");
    for storage_format in [StorageFormat::Tables, StorageFormat::Wal] {
        run_seeds(&[PROGRAM, &previous_program], 2, storage_format).await;
    }
}
