//! The descriptors of the data files that lookups read, so that a lookup is one system call.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use super::data_file::format_file_name;
use crate::{File, FileSystem, OpenMode};

const MAX_OPEN_FILE_COUNT: usize = 256;

#[derive(Default)]
pub(crate) struct OpenFiles {
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    files: BTreeMap<u64, Arc<dyn File>>,
    /// The keys of `files`, from the one that was opened first.
    file_ids: VecDeque<u64>,
}

impl OpenFiles {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns a data file that is open for random reads. No system call is made under the lock.
    pub fn open_file(&self, file_system: &dyn FileSystem, file_id: u64) -> io::Result<Arc<dyn File>> {
        if let Some(file) = self.lock_state().files.get(&file_id) {
            return Ok(file.clone());
        }
        let file: Arc<dyn File> = file_system.open_file(&format_file_name(file_id), OpenMode::ReadRandom)?.into();
        let mut state = self.lock_state();
        let mut replaced_file = state.files.insert(file_id, file.clone());
        if replaced_file.is_none() {
            state.file_ids.push_back(file_id);
        }
        if state.file_ids.len() > MAX_OPEN_FILE_COUNT {
            replaced_file = state.file_ids.pop_front().and_then(|oldest_id| state.files.remove(&oldest_id));
        }
        drop(state);
        drop(replaced_file);
        Ok(file)
    }

    /// Closes a file that has been deleted.
    pub fn close_file(&self, file_id: u64) {
        let mut state = self.lock_state();
        let file = state.files.remove(&file_id);
        state.file_ids.retain(|open_id| *open_id != file_id);
        drop(state);
        drop(file);
    }
}
