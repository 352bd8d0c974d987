//! Crashes and corruption of a data directory. Dropping a `Directory` leaves its files as a crash does.

use std::{fs, ops::Bound, path::Path};

use tempfile::TempDir;

use super::{
    Change, Directory, Field,
    tables::FILE_NAME,
    wal::{BLOCK_BYTES, FILE_NAMES},
};

const VALUE: &[u8] = b"the value of a fence";

fn open_with_wal(path: &Path) -> Directory {
    let mut directory = Directory::open(path, 0).unwrap().0;
    directory.enable_wal().unwrap();
    directory
}

fn write_entries(directory: &mut Directory, indexes: impl IntoIterator<Item = u64>) {
    indexes.into_iter().for_each(|index| directory.write_changes(vec![Change::PutEntry(index, VALUE.into())]).unwrap());
}

fn read_indexes(path: &Path) -> Result<Vec<u64>, String> {
    let (_, contents) = Directory::open(path, 0).map_err(|error| error.to_string())?;
    assert!(contents.entries.values().all(|entry| entry == VALUE));
    Ok(contents.entries.into_keys().collect())
}

fn corrupt_wal_block(path: &Path, block_index: usize) {
    let path = path.join(FILE_NAMES[0]);
    let mut contents = fs::read(&path).unwrap();
    contents[block_index * BLOCK_BYTES + 40] ^= 1;
    fs::write(path, contents).unwrap();
}

#[test]
fn file_with_a_flipped_bit_is_refused_at_every_start() {
    let root = TempDir::new().unwrap();
    let path = root.path().join(FILE_NAME);
    let (mut directory, _) = Directory::open(root.path(), 0).unwrap();
    write_entries(&mut directory, [0]);
    directory.write_changes(Vec::new()).unwrap();
    let contents_after_crash = fs::read(&path).unwrap();
    drop(directory);
    for mut contents in [contents_after_crash, fs::read(&path).unwrap()] {
        fs::write(&path, &contents).unwrap();
        assert_eq!(read_indexes(root.path()), Ok(vec![0]));
        // Free pages can hold further copies.
        while let Some(offset) = contents.windows(VALUE.len()).position(|bytes| bytes == VALUE) {
            contents[offset] ^= 1;
        }
        fs::write(&path, contents).unwrap();
        for _ in 0..2 {
            assert!(read_indexes(root.path()).unwrap_err().contains("witness.redb is corrupt"));
        }
    }
}

#[test]
fn crash_keeps_every_write_across_the_format_switch_and_checkpoints() {
    for purge_count in 0..5 {
        let root = TempDir::new().unwrap();
        write_entries(&mut Directory::open(root.path(), 0).unwrap().0, 0..10);
        let mut directory = open_with_wal(root.path());
        for index in 0..purge_count {
            // Each round is shorter than the last, so outdated records follow the current ones.
            write_entries(&mut directory, 10 + index..30 - index);
            let purge = Change::RemoveEntries((Bound::Unbounded, Bound::Included(index)));
            directory.write_changes(vec![purge, Change::set_field(Field::LastPurged, &index).unwrap()]).unwrap();
            directory.finish_writes().unwrap();
        }
        write_entries(&mut directory, 10..20);
        directory.write_changes(vec![Change::RemoveEntries((Bound::Included(15), Bound::Unbounded))]).unwrap();
        write_entries(&mut directory, [15]);
        drop(directory);
        write_entries(&mut open_with_wal(root.path()), [16]);
        assert_eq!(read_indexes(root.path()), Ok((purge_count..=16).collect()));
    }
}

#[test]
fn only_the_last_record_before_a_crash_may_be_invalid() {
    for (block_index, is_crash, expected_count) in
        [(2, true, Some(2)), (1, true, None), (0, true, None), (2, false, Some(3))]
    {
        let root = TempDir::new().unwrap();
        let mut directory = open_with_wal(root.path());
        write_entries(&mut directory, 0..3);
        if !is_crash {
            directory.finish_writes().unwrap();
        }
        drop(directory);
        corrupt_wal_block(root.path(), block_index);
        for _ in 0..2 {
            match expected_count {
                Some(count) => assert_eq!(read_indexes(root.path()), Ok((0..count).collect())),
                None => assert!(read_indexes(root.path()).unwrap_err().contains("the WAL is corrupt")),
            }
        }
    }
}

#[test]
fn missing_wal_file_and_outdated_tables_are_rejected() {
    let root = TempDir::new().unwrap();
    write_entries(&mut open_with_wal(root.path()), [0]);
    let outdated_tables = fs::read(root.path().join(FILE_NAME)).unwrap();
    write_entries(&mut open_with_wal(root.path()), [1]);
    fs::write(root.path().join(FILE_NAME), outdated_tables).unwrap();
    assert!(read_indexes(root.path()).unwrap_err().contains("record 2 does not follow record 0"));
    fs::remove_file(root.path().join(FILE_NAMES[0])).unwrap();
    assert!(read_indexes(root.path()).unwrap_err().contains("witness-0.wal is missing"));
}

#[test]
fn missing_tables_beside_a_wal_are_rejected() {
    let root = TempDir::new().unwrap();
    write_entries(&mut open_with_wal(root.path()), [0]);
    let read_wal_files = || FILE_NAMES.map(|name| fs::read(root.path().join(name)).unwrap());
    let expected_contents = read_wal_files();
    fs::remove_file(root.path().join(FILE_NAME)).unwrap();
    for _ in 0..2 {
        assert!(read_indexes(root.path()).unwrap_err().contains("it is missing, although witness-0.wal exists"));
    }
    assert!(read_wal_files() == expected_contents);
}
