//! Processes on empty, old, copied and foreign directories.

use std::{fs, path::PathBuf};

use tokio_util::task::AbortOnDropHandle;
use twinlog_cas_server::ServerError;
use twinlog_net::{ConnectionLimits, Listener};

use super::*;

const LOST_STORE: &str = "the store is lost, and refuses to serve";

impl TestService {
    fn get_database_path(&self, index: usize) -> PathBuf {
        self.service.get_data_directory(index).join("witness.redb")
    }

    async fn stop_processes(&mut self, indexes: &[usize]) {
        for index in indexes {
            self.service.stop_server(*index).await.unwrap();
        }
    }

    async fn start_processes(&mut self, indexes: &[usize]) {
        for index in indexes {
            self.service.start_server(*index).await.unwrap();
        }
    }

    async fn wait_until_ready(&self, indexes: &[usize]) {
        for index in indexes {
            wait_until("the process is ready", async || self.get_status(*index).await.is_ready).await;
        }
    }

    /// Restarts the process `index`, and returns its database as it was in between.
    async fn back_up_process(&mut self, index: usize) -> Vec<u8> {
        self.stop_processes(&[index]).await;
        let database = fs::read(self.get_database_path(index)).unwrap();
        self.start_processes(&[index]).await;
        self.wait_until_ready(&[index]).await;
        database
    }

    async fn restore_process(&mut self, index: usize, database: &[u8]) {
        self.stop_processes(&[index]).await;
        fs::create_dir_all(self.service.get_data_directory(index)).unwrap();
        fs::write(self.get_database_path(index), database).unwrap();
    }

    /// Returns the contents and the path of the database and of the restart marker.
    fn read_files(&self, index: usize) -> [(Vec<u8>, PathBuf); 2] {
        [self.get_database_path(index), self.service.get_config(index).get_marker_path()]
            .map(|path| (fs::read(&path).unwrap(), path))
    }

    fn delete_marker(&self, index: usize) {
        fs::remove_file(self.service.get_config(index).get_marker_path()).unwrap();
    }

    /// Stops all processes after a write that process 2 lacks. Returns the count.
    async fn stop_after_missed_write(&mut self) -> u64 {
        let store = self.connect();
        increment_counter(&store).await;
        self.stop_processes(&[2]).await;
        let count = increment_counter(&store).await;
        self.stop_processes(&[0, 1]).await;
        count
    }
}

/// Waits until reads and probes fail with `expected_text`. None may succeed before.
async fn assert_refusal(store: &Arc<dyn Store>, expected_text: &str) {
    wait_until(expected_text, async || {
        let (read, probe) = tokio::join!(execute_once(store, Operation::Read), store.probe());
        [read.unwrap_err(), probe.unwrap_err()].iter().all(|error| error.to_string().contains(expected_text))
    })
    .await;
}

pub async fn listen_on_free_port() -> (Listener, String) {
    let listener = Network::default().listen("127.0.0.1:0", ConnectionLimits::default()).await.unwrap();
    let address = listener.get_local_address().to_string();
    (listener, address)
}

fn spawn_server(config: &ServerConfig, listener: Listener) -> AbortOnDropHandle<Result<(), ServerError>> {
    let server = CasServer::open(config, Network::default()).unwrap();
    AbortOnDropHandle::new(tokio::spawn(server.serve(listener, std::future::pending())))
}

#[tokio::test]
async fn processes_are_wiped_in_turn_without_losing_a_write() {
    let mut test = TestService::start().await;
    let store = test.connect();
    let mut expected_count = write_past_snapshot(&store).await;
    for index in 0..PROCESS_COUNT {
        test.wipe_process(index).await;
        test.service.start_server(index).await.unwrap();
        wait_until("the process has rejoined", async || test.get_status(index).await.is_ready).await;
        assert_eq!(read_counter(&store).await.0, expected_count);
        expected_count = increment_counter(&store).await;
    }
}

#[tokio::test]
async fn wiped_process_does_not_elect_a_process_that_missed_a_write() {
    let mut test = TestService::start().await;
    let store = test.connect();
    let (wiped, outdated, current) = (0, 1, 2);
    test.service.stop_server(outdated).await.unwrap();
    let expected_count = increment_counter(&store).await;
    test.service.stop_server(current).await.unwrap();
    test.wipe_process(wiped).await;
    test.service.start_server(wiped).await.unwrap();
    test.service.start_server(outdated).await.unwrap();
    for _ in 0..2 {
        assert!(matches!(execute_once(&store, Operation::Read).await, Err(StoreError::Unavailable(_))));
    }
    test.service.start_server(current).await.unwrap();
    test.attest_process(outdated, "cannot prove").await;
    assert_eq!(read_counter(&store).await.0, expected_count);
}

#[tokio::test]
async fn former_leader_on_an_old_disk_does_not_undo_a_write() {
    let mut test = TestService::start().await;
    let leader = test.find_leader().await;
    let (outdated, current) = ((leader + 1) % PROCESS_COUNT, (leader + 2) % PROCESS_COUNT);
    let store = test.connect_to_process(leader);
    increment_counter(&store).await;
    test.service.stop_server(outdated).await.unwrap();
    // The old disk holds at least as much as the outdated process, which would therefore vote for it.
    increment_counter(&store).await;
    let database_path = test.service.get_data_directory(leader).join("witness.redb");
    let old_database = std::fs::read(&database_path).unwrap();
    let expected_count = increment_counter(&store).await;
    test.service.stop_server(leader).await.unwrap();
    std::fs::write(&database_path, old_database).unwrap();

    // The outdated process starts without learning the position of the current one.
    let addresses = test.service.get_addresses();
    test.injectors[outdated].set_faults(create_cut(vec![addresses[current].clone()]));
    test.injectors[current].set_faults(create_cut(vec![addresses[outdated].clone()]));
    test.service.start_server(outdated).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    test.service.start_server(leader).await.unwrap();
    test.attest_process(outdated, "waits for process").await;
    assert_eq!(read_counter(&store).await.0, expected_count);
}

#[tokio::test]
async fn two_empty_directories_are_refused_until_one_of_the_real_ones_returns() {
    let mut test = TestService::start().await;
    let expected_count = test.stop_after_missed_write().await;
    let latest_database = fs::read(test.get_database_path(0)).unwrap();
    test.wipe_process(0).await;
    test.wipe_process(1).await;
    test.start_processes(&[0, 1, 2]).await;
    let stores: Vec<_> = (0..PROCESS_COUNT).map(|index| test.connect_to_process(index)).collect();
    join_all(stores.iter().map(|store| assert_refusal(store, LOST_STORE))).await;
    test.restore_process(0, &latest_database).await;
    test.start_processes(&[0]).await;
    test.attest_process(0, "cannot prove").await;
    test.wait_until_ready(&[0, 1, 2]).await;
    assert_eq!(read_counter(&test.connect()).await.0, expected_count);
}

#[tokio::test]
async fn lost_store_serves_again_once_all_directories_are_empty() {
    let mut test = TestService::start().await;
    let old_database = test.back_up_process(0).await;
    test.stop_after_missed_write().await;
    test.restore_process(0, &old_database).await;
    test.wipe_process(1).await;
    test.start_processes(&[0, 1, 2]).await;
    for index in [0, 2] {
        assert_refusal(&test.connect(), LOST_STORE).await;
        test.wipe_process(index).await;
        test.start_processes(&[index]).await;
    }
    assert_eq!(read_counter(&test.connect()).await, (0, None));
}

#[tokio::test]
async fn restored_backup_of_all_directories_is_refused() {
    let mut test = TestService::start().await;
    let mut databases = Vec::new();
    for index in 0..PROCESS_COUNT {
        databases.push(test.back_up_process(index).await);
    }
    increment_counter(&test.connect()).await;
    for (index, database) in databases.iter().enumerate() {
        test.restore_process(index, database).await;
    }
    test.start_processes(&[0, 1, 2]).await;
    assert_refusal(&test.connect(), LOST_STORE).await;
}

#[tokio::test]
async fn old_directory_waits_for_the_process_that_is_down() {
    for (has_rebooted, expected_text) in [(false, "has an old copy"), (true, "has no restart marker")] {
        let mut test = TestService::start().await;
        let old_database = test.back_up_process(0).await;
        let expected_count = test.stop_after_missed_write().await;
        test.restore_process(0, &old_database).await;
        if has_rebooted {
            test.delete_marker(0);
        }
        test.start_processes(&[0, 2]).await;
        assert_refusal(&test.connect(), expected_text).await;
        test.start_processes(&[1]).await;
        if !has_rebooted {
            test.attest_process(1, "cannot prove").await;
        }
        test.wait_until_ready(&[0, 1, 2]).await;
        assert_eq!(read_counter(&test.connect()).await.0, expected_count);
    }
}

#[tokio::test]
async fn rebooted_processes_serve_once_the_dead_one_is_replaced_and_they_are_attested() {
    let mut test = TestService::start().await;
    let expected_count = test.stop_after_missed_write().await;
    (0..PROCESS_COUNT).for_each(|index| test.delete_marker(index));
    test.start_processes(&[0, 2]).await;
    assert_refusal(&test.connect(), "Start process 1, on an empty directory if its disk is lost").await;
    test.wipe_process(1).await;
    test.start_processes(&[1]).await;
    for index in [0, 2] {
        test.attest_process(index, "cannot prove").await;
    }
    assert_eq!(read_counter(&test.connect()).await.0, expected_count);
    test.wait_until_ready(&[0, 1, 2]).await;
}

#[tokio::test]
async fn undetectable_old_copy_does_not_serve_with_a_process_that_missed_a_write() {
    for (has_rebooted, is_third_wiped) in [(true, true), (false, true), (false, false)] {
        let mut test = TestService::start().await;
        test.stop_processes(&[0]).await;
        let files = test.read_files(0);
        test.start_processes(&[0]).await;
        test.wait_until_ready(&[0]).await;
        test.stop_after_missed_write().await;
        files.iter().for_each(|(contents, path)| fs::write(path, contents).unwrap());
        if has_rebooted {
            test.delete_marker(0);
        }
        if is_third_wiped {
            test.wipe_process(1).await;
            test.start_processes(&[1]).await;
        }
        test.start_processes(&[0, 2]).await;
        assert_refusal(&test.connect(), if is_third_wiped { "cannot prove" } else { "waits for process 1" }).await;
    }
}

#[tokio::test]
async fn old_copy_with_its_marker_does_not_serve_with_a_process_that_was_cut_off() {
    let mut test = TestService::start().await;
    let addresses = test.service.get_addresses();
    for (index, remotes) in [&addresses[2..], &addresses[2..], &addresses[..2]].into_iter().enumerate() {
        test.injectors[index].set_faults(create_cut(remotes.into()));
    }
    let has_noticed_cut = async || test.get_status(2).await.problem.contains("process 0 does not answer");
    wait_until("process 2 notices the cut", has_noticed_cut).await;
    test.stop_processes(&[0]).await;
    let files = test.read_files(0);
    test.start_processes(&[0]).await;
    let expected_count = increment_counter(&test.connect()).await;
    test.stop_processes(&[0, 1]).await;
    files.iter().for_each(|(contents, path)| fs::write(path, contents).unwrap());
    test.injectors.iter().for_each(|injector| injector.set_faults(Default::default()));
    test.start_processes(&[0]).await;
    let is_recognized = async || test.get_status(2).await.problem.contains("process 0 is not admitted");
    wait_until("process 2 reaches process 0", is_recognized).await;
    assert_refusal(&test.connect(), "unobserved by any process that takes part, so it waits for process 1").await;
    test.start_processes(&[1]).await;
    assert_eq!(read_counter(&test.connect()).await.0, expected_count);
}

#[tokio::test]
async fn processes_restart_in_turn_while_the_third_is_down() {
    let mut test = TestService::start().await;
    test.stop_processes(&[2]).await;
    for index in [0, 1, 0] {
        let expected_count = increment_counter(&test.connect()).await;
        test.back_up_process(index).await;
        assert_eq!(read_counter(&test.connect()).await.0, expected_count);
    }
}

#[tokio::test]
async fn two_rebooted_processes_serve_without_the_third_once_their_directories_are_attested() {
    let mut test = TestService::start().await;
    let expected_count = test.stop_after_missed_write().await;
    let indexes = [0, 2];
    indexes.iter().for_each(|index| test.delete_marker(*index));
    test.start_processes(&indexes).await;
    let mut state_ids = Vec::new();
    for index in indexes {
        let find_state_id =
            async || Some(test.get_status(index).await.problem.split_once("--trust-directory ")?.1.to_owned());
        state_ids.push(retry_until_some("the process names the flag", find_state_id).await);
    }
    test.stop_processes(&indexes).await;

    let backups = indexes.map(|index| (index, fs::read(test.get_database_path(index)).unwrap()));
    for (is_flag_outdated, is_restored) in [(false, false), (true, false), (true, true)] {
        for (index, database) in backups.iter().filter(|_| is_restored) {
            test.restore_process(*index, database).await;
        }
        let (stop_token, mut tasks) = (tokio_util::sync::CancellationToken::new(), tokio::task::JoinSet::new());
        for (index, state_id) in indexes.into_iter().zip(&state_ids) {
            test.delete_marker(index);
            let config = test.service.get_config(index);
            let listener =
                Network::default().listen(&config.addresses[index], ConnectionLimits::default()).await.unwrap();
            let mut server = CasServer::open(&config, Network::default()).unwrap();
            server.trust_directory(state_id);
            tasks.spawn(server.serve(listener, stop_token.clone().cancelled_owned()));
        }
        if is_flag_outdated {
            assert_refusal(&test.connect(), "waits for process 1").await;
        } else {
            assert_eq!(increment_counter(&test.connect()).await, expected_count + 1);
        }
        stop_token.cancel();
        assert!(tasks.join_all().await.iter().all(Result::is_ok));
    }
}

/// Lets two processes adopt a log that only the third has, and then empties that one. Returns the indexes of the two.
async fn lose_uncommitted_entry(test: &mut TestService, has_rebooted: bool) -> [usize; 2] {
    let leader = test.find_leader().await;
    let followers = [1, 2].map(|offset| (leader + offset) % PROCESS_COUNT);
    test.stop_processes(&followers).await;
    let files = followers.map(|index| test.read_files(index));
    test.start_processes(&followers).await;
    // With their files reset, the followers have never received this entry.
    let store = test.connect_to_process(leader);
    let (key, value) = (Key::Named("uncommitted".into()), "the value of an uncommitted entry");
    let write = vec![(key, Operation::Create { value: value.into() })];
    wait_until("a write succeeds", async || store.execute(write.clone()).await.is_ok()).await;
    let has_entry =
        async || String::from_utf8_lossy(&fs::read(test.get_database_path(leader)).unwrap()).contains(value);
    wait_until("the process has the entry", has_entry).await;
    test.stop_processes(&[0, 1, 2]).await;
    files.iter().flatten().for_each(|(contents, path)| fs::write(path, contents).unwrap());
    followers.iter().filter(|_| has_rebooted).for_each(|index| test.delete_marker(*index));
    // Reports pass at this round trip, and votes time out.
    test.set_round_trip(400);
    test.start_processes(&[leader]).await;
    test.start_processes(&followers).await;
    for index in followers {
        wait_until("the process waits", async || test.get_status(index).await.problem.contains("waits for a leader"))
            .await;
    }
    test.wipe_process(leader).await;
    test.set_round_trip(0);
    test.start_processes(&[leader]).await;
    followers
}

#[tokio::test]
async fn processes_wait_for_an_entry_that_none_has_until_their_directories_are_attested() {
    for has_rebooted in [false, true] {
        let mut test = TestService::start().await;
        let expected_count = increment_counter(&test.connect()).await;
        for index in lose_uncommitted_entry(&mut test, has_rebooted).await {
            assert_refusal(&test.connect_to_process(index), "--trust-directory").await;
            test.attest_process(index, "waits for a leader").await;
        }
        test.wait_until_ready(&[0, 1, 2]).await;
        assert_eq!(read_counter(&test.connect()).await.0, expected_count);
    }
}

#[tokio::test]
async fn replaced_directory_counts_as_old_when_it_returns() {
    let mut test = TestService::start().await;
    write_past_snapshot(&test.connect()).await;
    let replaced_database = test.back_up_process(0).await;
    test.wipe_process(0).await;
    test.start_processes(&[0]).await;
    test.wait_until_ready(&[0]).await;
    test.stop_after_missed_write().await;
    test.restore_process(0, &replaced_database).await;
    test.start_processes(&[0, 2]).await;
    assert_refusal(&test.connect(), "process 0 has an old copy").await;
}

#[tokio::test]
async fn interrupted_first_start_is_completed() {
    let mut test = TestService::start().await;
    // The later restarts fall before and into the first election.
    for (index, delay_ms) in [(0, 0), (1, 30), (2, 60), (0, 120), (1, 250)] {
        for index in 0..PROCESS_COUNT {
            test.wipe_process(index).await;
        }
        let directory = test.service.get_data_directory(index);
        fs::create_dir(&directory).unwrap();
        fs::write(directory.join("witness.redb.new"), [0; 4096]).unwrap();
        test.start_processes(&[0, 1, 2]).await;
        sleep(Duration::from_millis(delay_ms)).await;
        test.stop_processes(&[0, 1, 2]).await;
        (0..PROCESS_COUNT).for_each(|index| test.delete_marker(index));
        test.start_processes(&[0, 1, 2]).await;
        assert_eq!(increment_counter(&test.connect()).await, 1);
    }
}

#[tokio::test]
async fn copy_of_a_process_serves_nothing_and_disturbs_nothing() {
    for is_in_own_addresses in [false, true] {
        let mut test = TestService::start().await;
        let copy_directory = TempDir::new().unwrap();
        let mut config = test.service.get_config(0);
        test.stop_processes(&[0]).await;
        let marker = fs::read(config.get_marker_path()).unwrap();
        fs::copy(test.get_database_path(0), copy_directory.path().join("witness.redb")).unwrap();
        test.start_processes(&[0]).await;
        let (listener, address) = listen_on_free_port().await;
        config.data_directory = copy_directory.path().into();
        config.marker_directory = copy_directory.path().into();
        if is_in_own_addresses {
            config.addresses[0].clone_from(&address);
        }
        fs::write(config.get_marker_path(), marker).unwrap();
        let _copy = spawn_server(&config, listener);
        let copy_store = connect_to(vec![address], &Network::default());
        assert_refusal(&copy_store, "Stop any copy of process 0").await;
        test.stop_processes(&[1]).await;
        assert_eq!(increment_counter(&test.connect()).await, 1);
        assert!(execute_once(&copy_store, Operation::Read).await.is_err());
    }
}

#[tokio::test]
async fn process_moves_to_a_new_address_once_both_others_have_it() {
    check_move_to_new_address(false).await;
}

#[tokio::test]
async fn process_moves_to_a_new_address_on_an_empty_directory() {
    check_move_to_new_address(true).await;
}

async fn check_move_to_new_address(is_wiped: bool) {
    let mut test = TestService::start().await;
    let expected_count = increment_counter(&test.connect()).await;
    let (listener, address) = listen_on_free_port().await;
    let mut configs: Vec<_> = (0..PROCESS_COUNT).map(|index| test.service.get_config(index)).collect();
    configs.iter_mut().for_each(|config| config.addresses[2].clone_from(&address));
    test.stop_processes(&[2]).await;
    if is_wiped {
        test.wipe_process(2).await;
    }
    let mut servers = vec![spawn_server(&configs[2], listener)];
    let moved_store = connect_to(vec![address], &Network::default());
    for config in &configs[..2] {
        let index = config.index;
        assert_refusal(&moved_store, &format!("process {index} does not reach the running process 2")).await;
        assert_eq!(read_counter(&test.connect()).await.0, expected_count);
        test.stop_processes(&[index]).await;
        let listener = Network::default().listen(&config.addresses[index], ConnectionLimits::default()).await;
        servers.push(spawn_server(config, listener.unwrap()));
    }
    assert_eq!(read_counter(&moved_store).await.0, expected_count);
}

#[tokio::test]
async fn directory_of_another_service_is_refused() {
    let (mut test, mut other_test) = tokio::join!(TestService::start(), TestService::start());
    write_past_snapshot(&other_test.connect()).await;
    let foreign_database = other_test.back_up_process(0).await;
    test.restore_process(0, &foreign_database).await;
    test.start_processes(&[0]).await;
    assert_refusal(&test.connect_to_process(0), "belong to different services").await;
    assert_eq!(read_counter(&test.connect()).await, (0, None));
    test.wipe_process(0).await;
    test.start_processes(&[0]).await;
    assert_eq!(read_counter(&test.connect_to_process(0)).await, (0, None));
}
