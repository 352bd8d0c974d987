//! Reads from memory and disk, and the checks on writes.

use bytes::Bytes;
use twinlog_consensus::{Entry, EntryPayload, LogIndex};
use twinlog_state_machine::{ProducerId, ProducerTag};
use twinlog_storage::{
    Event, JobClass, KeyDetail, Lookup, ReadLimits, SimulatedFileSystem, StorageConfig, StorageError,
};

use crate::model::{ModelLog, create_result};
use crate::node::{ALL_VALUES, GROUP, OTHER_GROUP, TestNode, format_key, format_value};

/// Returns a node with keys 0 to 99 on disk and keys 100 to 104 in memory.
fn create_node() -> (TestNode, ModelLog) {
    let mut node = TestNode::open(&SimulatedFileSystem::default());
    let mut log = node.create_group(GROUP);
    node.put_keys(GROUP, &mut log, 0..100);
    node.run_checkpoint();
    node.put_keys(GROUP, &mut log, 100..105);
    (node, log)
}

#[test]
fn key_lookup_reflects_writes_during_its_disk_read() {
    for has_checkpoint in [false, true] {
        let (mut node, mut log) = create_node();
        assert!(matches!(node.storage.read_keys(GROUP, &[format_key(1)], ALL_VALUES), Ok(Lookup::Pending(_))));
        node.storage.poll_jobs(node.now, &mut node.jobs);
        let stale_result = node.jobs.extract_if(.., |job| job.get_class() == JobClass::Lookup).next().unwrap().run();
        node.put_keys(GROUP, &mut log, [1]);
        if has_checkpoint {
            node.run_checkpoint();
        }
        node.storage.complete_job(stale_result);
        node.run_jobs();
        let Some(Event::KeysRead { result, .. }) = node.events.pop_back() else { panic!("the lookup has no event") };
        assert_eq!(result.unwrap()[0].as_ref().unwrap().value, format_value(GROUP, 105));
        node.verify_group(GROUP, &log);
    }
}

#[test]
fn key_lookup_ends_although_each_of_its_disk_reads_outlasts_checkpoints() {
    let (mut node, mut log) = create_node();
    let keys: Vec<_> = (0..50).map(format_key).collect();
    assert!(matches!(node.storage.read_keys(GROUP, &keys, ALL_VALUES), Ok(Lookup::Pending(_))));
    let result = (0..10).find_map(|attempt| {
        node.storage.poll_jobs(node.now, &mut node.jobs);
        let job_result = node.jobs.extract_if(.., |job| job.get_class() == JobClass::Lookup).next().unwrap().run();
        // Only the first checkpoint changes a requested key.
        for key_number in [7 + 200 * attempt, 100] {
            node.put_keys(GROUP, &mut log, [key_number]);
            node.run_checkpoint();
        }
        node.storage.complete_job(job_result);
        std::iter::from_fn(|| node.storage.poll_event())
            .find_map(|event| if let Event::KeysRead { result, .. } = event { Some(result) } else { None })
    });
    let expected = log.compute_state(log.get_last_index()).latest_records;
    assert_eq!(result, Some(Ok(keys.iter().map(|key| expected.get(&key[..]).cloned()).collect())));
    node.verify_group(GROUP, &log);
}

#[test]
fn pending_read_returns_nothing_of_a_replaced_replica() {
    let (mut node, _) = create_node();
    node.storage.read_records(GROUP, 0, ReadLimits { max_records: 1, max_bytes: 1 }).unwrap();
    node.storage.quarantine_replica(GROUP).unwrap();
    node.storage.create_replica(GROUP, Bytes::new()).unwrap();
    node.run_jobs();
    assert!(
        matches!(node.events.pop_back(), Some(Event::RecordsRead { result: Ok(records), .. }) if records.is_empty())
    );
}

#[test]
fn cached_key_is_ready_until_it_is_overwritten() {
    let (mut node, mut log) = create_node();
    let expected = node.read_keys(GROUP, &[format_key(1), format_key(999)], ALL_VALUES).unwrap();
    assert_eq!(
        node.storage.read_keys(GROUP, &[format_key(1), format_key(999)], ALL_VALUES),
        Ok(Lookup::Ready(expected))
    );
    node.put_keys(GROUP, &mut log, [1, 999]);
    node.run_checkpoint();
    node.verify_group(GROUP, &log);
}

#[test]
fn key_index_finds_every_key_of_large_runs() {
    let config = StorageConfig { checkpoint_bytes: 256 << 10, min_wal_file_bytes: 4 << 10, ..StorageConfig::default() };
    let mut node = TestNode::open_with_config(&SimulatedFileSystem::default(), config, 0);
    let mut log = node.create_group(GROUP);
    for batch in 0..3000 {
        let records: Vec<_> =
            (0..10).map(|record| (format_key((batch * 10 + record) % 20_000), Some(vec![batch as u8]))).collect();
        node.commit_entry(GROUP, log.push_records(&records, None));
    }
    node.run_checkpoint();
    let absent_keys: Vec<_> = (20_000..22_000).map(format_key).collect();
    assert_eq!(node.read_keys(GROUP, &absent_keys, KeyDetail::Version), Ok(vec![None; 2000]));
    node.verify_group(GROUP, &log);
}

#[test]
fn reads_keep_to_their_limits() {
    let (mut node, _) = create_node();
    let mut read_offsets = |from_offset, max_records, max_bytes| {
        let records = node.read_records(GROUP, from_offset, ReadLimits { max_records, max_bytes }).unwrap();
        records.iter().map(|record| record.offset).collect::<Vec<_>>()
    };
    assert_eq!(read_offsets(98, 4, usize::MAX), [98, 99, 100, 101]);
    assert_eq!(read_offsets(50, 100, 250), [50, 51]);
    assert_eq!(read_offsets(50, 100, 1), [50]);
    assert_eq!(read_offsets(103, 100, 1), [103]);
    assert_eq!(read_offsets(105, 100, 1000), [0; 0]);
    for first_key in [10, 100] {
        let keys: Vec<_> = (first_key..first_key + 4).map(format_key).collect();
        let result = node.read_keys(GROUP, &keys, KeyDetail::Value { max_bytes: 250 });
        assert_eq!(result, Err(StorageError::ValuesTooLarge { group_id: GROUP, max_bytes: 250 }));
    }
}

#[test]
fn invalid_write_changes_nothing() {
    let (mut node, log) = create_node();
    let mut longer_log = log.clone();
    let [first, second] = [1, 2].map(|number| longer_log.push_records(&[(format_key(number), Some(vec![1]))], None));
    let EntryPayload::Command(command) = &second.payload else { unreachable!() };
    let cut_command = Entry { payload: EntryPayload::Command(command.slice(..command.len() - 1)), ..second.clone() };
    let repeated_offset = Entry { index: second.index, ..first.clone() };
    let (storage, expected_last_index) = (&mut node.storage, log.get_last_index());
    let last_sequence = storage.get_last_sequence();
    for invalid in [cut_command, repeated_offset] {
        assert!(matches!(
            storage.append_entries(GROUP, &[first.clone(), invalid]),
            Err(StorageError::InvalidEntry { .. })
        ));
    }
    assert!(matches!(storage.append_entries(GROUP, &[second]), Err(StorageError::IndexOutOfRange { .. })));
    assert!(matches!(storage.truncate_log(GROUP, LogIndex(3)), Err(StorageError::IndexOutOfRange { .. })));
    assert!(matches!(storage.commit(GROUP, first.index), Err(StorageError::IndexOutOfRange { .. })));
    assert_eq!(storage.create_replica(GROUP, Bytes::new()), Err(StorageError::ReplicaExists(GROUP)));
    assert_eq!(storage.append_entries(OTHER_GROUP, &[first]), Err(StorageError::UnknownGroup(OTHER_GROUP)));
    assert_eq!(storage.get_last_sequence(), last_sequence);
    assert_eq!(node.get_last_index(GROUP), expected_last_index);
    node.verify_group(GROUP, &log);
}

#[test]
fn producer_results_are_kept_in_any_order_until_confirmed() {
    let (mut node, mut log) = create_node();
    let producer_id = ProducerId::from_name("payments");
    for (sequence, confirmed_sequence) in [(3, 0), (1, 0), (2, 0), (5, 1)] {
        let tag = ProducerTag { producer_id, sequence, confirmed_sequence };
        let outcome = [sequence as u8];
        node.commit_entry(GROUP, log.push_records(&[(Vec::new(), Some(vec![1]))], Some(create_result(tag, &outcome))));
    }
    let producer = node.storage.get_log(GROUP).unwrap().get_state().get_producer(producer_id).unwrap();
    let results = [1, 2, 3, 4, 5]
        .map(|sequence| producer.get_result(sequence).map(|result| (result.first_offset, result.outcome[0])));
    assert_eq!(results, [None, Some((Some(107), 2)), Some((Some(105), 3)), None, Some((Some(108), 5))]);
}
