//! The files of a data directory. In storage format 1 each write is a transaction on the tables. In format 2 it is a
//! record of the WAL, and *checkpoints* copy those into the tables in the background.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
    thread::{self, JoinHandle},
};

use super::{
    change::{Change, ChangeSet, Field},
    tables::{Rows, commit_changes, open_tables, read_tables},
    wal::{self, Wal},
};
use crate::format::{Versioned, decode};

/// Every release up to 0.4.0 accepts only this version, and ignores the fields that it does not know.
const TABLE_FORMAT_VERSION: u64 = 1;
const WAL_FORMAT_VERSION: u64 = 2;
/// A checkpoint starts at the latest when a file of the WAL has this size.
const MAX_WAL_FILE_BYTES: usize = 64 << 20;

/// The contents of the tables.
pub(super) struct Contents {
    fields: Rows<String>,
    pub entries: Rows<u64>,
}

impl Contents {
    fn read(tables: &redb::Database) -> io::Result<Self> {
        read_tables(tables).map(|(fields, entries)| Self { fields, entries }).map_err(io::Error::other)
    }

    pub fn get_field<T: Versioned>(&self, field: Field) -> io::Result<Option<T>> {
        self.fields.get(field.get_name()).map(|bytes| decode(bytes)).transpose()
    }
}

/// A locked data directory. No method may be called after one has failed.
pub(super) struct Directory {
    path: PathBuf,
    tables: Arc<redb::Database>,
    /// `None` in storage format 1.
    wal: Option<Wal>,
    /// The changes in the current file of the WAL.
    logged_changes: ChangeSet,
    /// Copies the changes of the other file.
    checkpoint: Option<JoinHandle<io::Result<()>>>,
}

impl Directory {
    /// Opens or creates the directory, checks that it belongs to `process_index`, and replays its WAL.
    pub fn open(path: &Path, process_index: u64) -> io::Result<(Self, Contents)> {
        let tables = Arc::new(open_tables(path, &wal::FILE_NAMES)?);
        let contents = Contents::read(&tables)?;
        let (mut wal, mut changes) = (None, Vec::new());
        match contents.get_field::<u64>(Field::FormatVersion)? {
            None => changes.push(Change::set_field(Field::FormatVersion, &TABLE_FORMAT_VERSION)?),
            Some(TABLE_FORMAT_VERSION) => {}
            Some(WAL_FORMAT_VERSION) => {
                let checkpoint = contents.get_field(Field::WalPosition)?;
                let opened = Wal::open(path, checkpoint.ok_or_else(|| io::Error::other("it has no wal_position"))?)?;
                changes = opened.1;
                changes.push(Change::set_field(Field::WalPosition, &wal.insert(opened.0).get_position())?);
            }
            Some(version) => {
                let reason = format!("its format_version is {version}, expected at most {WAL_FORMAT_VERSION}");
                return Err(io::Error::other(reason));
            }
        }
        match contents.get_field::<u64>(Field::ProcessIndex)? {
            None => changes.push(Change::set_field(Field::ProcessIndex, &process_index)?),
            Some(stored) if stored == process_index => {}
            Some(stored) => {
                return Err(io::Error::other(format!("its process_index is {stored}, expected {process_index}")));
            }
        }
        commit_changes(&tables, &changes)?;
        let contents = Contents::read(&tables)?;
        Ok((Self { path: path.into(), tables, wal, logged_changes: ChangeSet::default(), checkpoint: None }, contents))
    }

    /// Switches to storage format 2, unless the directory has it.
    pub fn enable_wal(&mut self) -> io::Result<()> {
        if self.wal.is_some() {
            return Ok(());
        }
        let position = self.wal.insert(Wal::create(&self.path)?).get_position();
        tracing::info!(WAL_FORMAT_VERSION, "switching the storage format, which release 0.4.0 cannot open");
        let version_change = Change::set_field(Field::FormatVersion, &WAL_FORMAT_VERSION)?;
        commit_changes(&self.tables, &[version_change, Change::set_field(Field::WalPosition, &position)?])?;
        // After a crash redb drops a corrupt last commit, which must not hide the WAL.
        commit_changes(&self.tables, &[])
    }

    /// Applies `changes` atomically and durably.
    pub fn write_changes(&mut self, changes: Vec<Change>) -> io::Result<()> {
        if self.checkpoint.as_ref().is_some_and(JoinHandle::is_finished) {
            self.wait_for_checkpoint()?;
        }
        let Some(wal) = &mut self.wal else { return commit_changes(&self.tables, &changes) };
        wal.append_record(&changes)?;
        changes.into_iter().for_each(|change| self.logged_changes.add_change(change));
        // A checkpoint is smallest right after a purge of the log.
        let is_checkpoint_cheap = self.logged_changes.has_field(Field::LastPurged) && self.checkpoint.is_none();
        if is_checkpoint_cheap || wal.get_used_bytes() >= MAX_WAL_FILE_BYTES {
            self.start_checkpoint()?;
        }
        Ok(())
    }

    /// Copies the whole WAL into the tables, so that a corrupt last record cannot pass for a torn one.
    pub fn finish_writes(&mut self) -> io::Result<()> {
        self.start_checkpoint()?;
        self.wait_for_checkpoint()
    }

    fn start_checkpoint(&mut self) -> io::Result<()> {
        self.wait_for_checkpoint()?;
        let Some(wal) = &mut self.wal else { return Ok(()) };
        let (tables, mut changes) = (self.tables.clone(), std::mem::take(&mut self.logged_changes));
        changes.add_change(Change::set_field(Field::WalPosition, &wal.get_position())?);
        wal.switch_file();
        let builder = thread::Builder::new().name("witness-checkpoint".into());
        self.checkpoint = Some(builder.spawn(move || commit_changes(&tables, &changes.into_changes()))?);
        Ok(())
    }

    fn wait_for_checkpoint(&mut self) -> io::Result<()> {
        let Some(checkpoint) = self.checkpoint.take() else { return Ok(()) };
        checkpoint.join().map_err(|_| io::Error::other("the checkpoint has panicked"))?
    }
}

impl Drop for Directory {
    /// The checkpoint holds the lock of the directory too.
    fn drop(&mut self) {
        let _wal_has_the_changes = self.wait_for_checkpoint();
    }
}
