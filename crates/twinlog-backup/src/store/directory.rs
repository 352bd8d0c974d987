//! Writes the objects of a `file://` backup.
//!
//! `object_store` flushes a file in one burst. Where a node shares the disk, each of those stalls its commits
//! (`journal/ledger/backup.md`).

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::{path::Path, thread::sleep, time::Duration};

use rustix::fs::{Advice, fadvise};

const STEP_BYTES: usize = 256 << 10;
const STEP_PAUSE: Duration = Duration::from_millis(2);

/// Creates `directory` and its missing ancestors durably.
pub(crate) fn create_directories(directory: &Path) -> io::Result<()> {
    let missing_count = directory.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    fs::create_dir_all(directory)?;
    flush_ancestors(directory, missing_count)
}

/// Flushes the `count` directories above `path`.
pub(crate) fn flush_ancestors(path: &Path, count: usize) -> io::Result<()> {
    path.ancestors().skip(1).take(count).try_for_each(|directory| File::open(directory)?.sync_all())
}

/// Gives `contents` the name `path` once they are durable. Returns false if that exists and `replaces` is false.
pub(crate) fn publish_file(path: &Path, contents: &[u8], replaces: bool) -> io::Result<bool> {
    let directory = path.parent().expect("an object is below the backup's directory");
    fs::create_dir_all(directory)?;
    let mut file = tempfile::Builder::new().prefix(".unfinished-").make_in(directory, |path| File::create_new(path))?;
    for step in contents.chunks(STEP_BYTES) {
        file.write_all(step)?;
        // This starts the write-back of the step.
        fadvise(&file, 0, None, Advice::DontNeed)?;
        sleep(STEP_PAUSE);
    }
    file.as_file().sync_all()?;
    match if replaces { file.persist(path) } else { file.persist_noclobber(path) } {
        Err(failure) if failure.error.kind() == ErrorKind::AlreadyExists => Ok(false),
        result => Ok(result.map(|_| true)?),
    }
}
