//! The durable state of a process, and the thread that writes it with group commit.

mod change;
mod directory;
mod tables;
#[cfg(test)]
mod tests;
mod wal;

use std::{collections::BTreeMap, io, path::Path, thread};

use tokio::sync::{mpsc, oneshot};

use self::directory::{Contents, Directory};
pub use self::{
    change::{Change, Field},
    wal::replay_wal_bytes,
};
use crate::{
    format::{Versioned, decode},
    marker::RestartMarker,
    raft_types::Entry,
};

const QUEUE_CAPACITY: usize = 4096;

type Callback = Box<dyn FnOnce(io::Result<()>) + Send>;

enum Message {
    Write(Vec<Change>, Callback),
    EnableWal,
    Close(oneshot::Sender<()>),
}

/// The locked directory, and its contents at the start of the process.
pub struct DatabaseFile {
    directory: Directory,
    contents: Contents,
}

impl DatabaseFile {
    /// Opens or creates the directory, locks it, checks that it belongs to `process_index`, and reads its log.
    pub fn open(path: &Path, process_index: u64) -> io::Result<(Self, BTreeMap<u64, Entry>)> {
        let (directory, mut contents) = Directory::open(path, process_index)?;
        let entries =
            std::mem::take(&mut contents.entries).into_iter().map(|(index, bytes)| Ok((index, decode(&bytes)?)));
        Ok((Self { directory, contents }, entries.collect::<io::Result<_>>()?))
    }

    pub fn get_field<T: Versioned>(&self, field: Field) -> io::Result<Option<T>> {
        self.contents.get_field(field)
    }

    /// Starts the thread that writes to the file, and that records each write in `marker`.
    pub fn start_writer(self, marker: RestartMarker) -> io::Result<Database> {
        let (messages, queue) = mpsc::channel(QUEUE_CAPACITY);
        let directory = self.directory;
        thread::Builder::new().name("witness-writer".into()).spawn(move || run_writer(directory, marker, queue))?;
        Ok(Database { messages })
    }
}

/// Applies changes in the order of submission. After one failed commit, every later one fails.
#[derive(Clone)]
pub struct Database {
    messages: mpsc::Sender<Message>,
}

impl Database {
    /// Queues `changes` as one atomic write, and calls `callback` when they are durable.
    pub async fn submit(
        &self,
        changes: Vec<Change>,
        callback: impl FnOnce(io::Result<()>) + Send + 'static,
    ) -> io::Result<()> {
        self.messages.send(Message::Write(changes, Box::new(callback))).await.map_err(|_| create_closed_error())
    }

    /// Returns when `changes` and all earlier changes are durable.
    pub async fn write(&self, changes: Vec<Change>) -> io::Result<()> {
        let (sender, result) = oneshot::channel();
        self.submit(changes, move |result| drop(sender.send(result))).await?;
        result.await.map_err(|_| create_closed_error())?
    }

    /// Switches to the storage format with a WAL, which release 0.4.0 cannot open.
    pub async fn enable_wal(&self) -> io::Result<()> {
        self.messages.send(Message::EnableWal).await.map_err(|_| create_closed_error())?;
        self.write(Vec::new()).await
    }

    /// Finishes the queued writes and releases the file.
    pub async fn close(&self) {
        let (sender, closed) = oneshot::channel();
        if self.messages.send(Message::Close(sender)).await.is_ok() {
            let _writer_has_ended = closed.await;
        }
    }
}

fn create_closed_error() -> io::Error {
    io::Error::other("the database is closed")
}

fn run_writer(mut directory: Directory, mut marker: RestartMarker, mut queue: mpsc::Receiver<Message>) {
    // A failed flush may have dropped its pages, so a later success would prove nothing.
    let mut result = Ok(());
    let mut close_requests = Vec::new();
    let mut messages = Vec::new();
    while close_requests.is_empty() && queue.blocking_recv_many(&mut messages, QUEUE_CAPACITY) > 0 {
        let (mut all_changes, mut callbacks) = (Vec::new(), Vec::new());
        for message in messages.drain(..) {
            match message {
                Message::Write(changes, callback) => {
                    all_changes.extend(changes);
                    callbacks.push(callback);
                }
                Message::EnableWal => result = result.and_then(|()| directory.enable_wal()),
                Message::Close(request) => close_requests.push(request),
            }
        }
        result = result.and_then(|()| write_next_version(&mut directory, &mut marker, all_changes));
        for callback in callbacks {
            callback(result.as_ref().copied().map_err(|error| io::Error::other(error.to_string())));
        }
    }
    if let Ok(Err(error)) = result.map(|()| directory.finish_writes()) {
        tracing::warn!(%error, "the last checkpoint has failed, so the next start replays the WAL");
    }
    drop(directory);
    drop(close_requests);
}

fn write_next_version(
    directory: &mut Directory,
    marker: &mut RestartMarker,
    mut changes: Vec<Change>,
) -> io::Result<()> {
    if changes.is_empty() {
        return Ok(());
    }
    let version = marker.create_next_version();
    changes.push(Change::set_field(Field::DirectoryVersion, &version)?);
    directory.write_changes(changes)?;
    marker.record_write(version)
}
