//! The redb file, which has a table of log entries and one of single values.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    path::Path,
};

use redb::{ReadableDatabase, ReadableTable, TableDefinition};

use super::change::Change;

pub(super) const FILE_NAME: &str = "witness.redb";
/// The name of the file until it is a valid database.
const NEW_FILE_NAME: &str = "witness.redb.new";
const CACHE_BYTES: usize = 16 << 20;

const LOG_TABLE: TableDefinition<u64, &[u8]> = TableDefinition::new("log");
const FIELD_TABLE: TableDefinition<&str, &[u8]> = TableDefinition::new("fields");

/// Opens or creates the file in `directory`, and locks it. It is not created beside one of `wal_file_names`.
pub(super) fn open_tables(directory: &Path, wal_file_names: &[&str]) -> io::Result<redb::Database> {
    let path = directory.join(FILE_NAME);
    if !path.try_exists()? {
        // The database is durable before any WAL file is created.
        if let Some(name) = wal_file_names.iter().find(|name| directory.join(name).exists()) {
            return Err(create_corruption_error(FILE_NAME, &format!("it is missing, although {name} exists")));
        }
        create_file(directory)?;
    }
    let database = open_verified_file(&path)?;
    commit_changes(&database, &[])?;
    // A power loss must not undo the creation of the file or of its directory.
    for path in directory.canonicalize()?.ancestors().take(2) {
        File::open(path)?.sync_all()?;
    }
    Ok(database)
}

pub(super) fn create_corruption_error(file_name: &str, reason: &str) -> io::Error {
    io::Error::other(format!(
        "{file_name} is corrupt ({reason}); start this process on an empty directory while both others are ready"
    ))
}

/// By default redb verifies its checksums only after a crash, and stored values have none of their own. After a crash it
/// drops a last commit that is corrupt, which the restart marker then shows as a rollback.
fn open_verified_file(path: &Path) -> io::Result<redb::Database> {
    let result = redb::Builder::new().set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true).create(path);
    result.map_err(|error| match error {
        redb::DatabaseError::Storage(redb::StorageError::Corrupted(reason)) => {
            create_corruption_error(FILE_NAME, &reason)
        }
        error => io::Error::other(error),
    })
}

/// redb refuses a file whose creation was interrupted, so only a complete one gets the final name.
fn create_file(directory: &Path) -> io::Result<()> {
    fs::create_dir_all(directory)?;
    let new_path = directory.join(NEW_FILE_NAME);
    File::create(&new_path)?;
    drop(redb::Database::create(&new_path).map_err(io::Error::other)?);
    fs::rename(new_path, directory.join(FILE_NAME))
}

/// Applies `changes` atomically and durably.
pub(super) fn commit_changes(database: &redb::Database, changes: &[Change]) -> io::Result<()> {
    run_transaction(database, changes).map_err(io::Error::other)
}

fn run_transaction(database: &redb::Database, changes: &[Change]) -> Result<(), redb::Error> {
    let transaction = database.begin_write()?;
    {
        let mut log = transaction.open_table(LOG_TABLE)?;
        let mut fields = transaction.open_table(FIELD_TABLE)?;
        for change in changes {
            match change {
                Change::SetField(field, value) => drop(fields.insert(field.get_name(), &value[..])?),
                Change::PutEntry(index, entry) => drop(log.insert(index, &entry[..])?),
                Change::RemoveEntries(range) => log.retain_in(*range, |_, _| false)?,
            }
        }
    }
    Ok(transaction.commit()?)
}

pub(super) type Rows<K> = BTreeMap<K, Vec<u8>>;

pub(super) fn read_tables(database: &redb::Database) -> Result<(Rows<String>, Rows<u64>), redb::Error> {
    let transaction = database.begin_read()?;
    let (mut fields, mut entries) = (Rows::new(), Rows::new());
    for row in transaction.open_table(FIELD_TABLE)?.iter()? {
        let (name, value) = row?;
        fields.insert(name.value().to_owned(), value.value().to_vec());
    }
    for row in transaction.open_table(LOG_TABLE)?.iter()? {
        let (index, entry) = row?;
        entries.insert(index.value(), entry.value().to_vec());
    }
    Ok((fields, entries))
}
