//! Tells a lookup on disk which of its results the checkpoints since its start have left valid.

use std::sync::{Arc, OnceLock};

use twinlog_consensus::LogIndex;

use crate::disk::key_run::KeyRun;

/// The checkpoints of one replica from some time on. They are kept only while a lookup has a watch before them.
#[derive(Clone, Default)]
pub(crate) struct CheckpointWatch(Arc<OnceLock<WatchedCheckpoint>>);

struct WatchedCheckpoint {
    previous_index: LogIndex,
    last_index: LogIndex,
    run: Option<KeyRun>,
    next_watch: CheckpointWatch,
}

impl CheckpointWatch {
    /// Records that `run` has the keys of the entries after `previous_index` up to `last_index`. Returns the watch for
    /// the next checkpoint, unless no lookup needs one.
    pub fn record_checkpoint(
        self,
        previous_index: LogIndex,
        last_index: LogIndex,
        run: Option<&KeyRun>,
    ) -> Option<Self> {
        let create_checkpoint =
            || WatchedCheckpoint { previous_index, last_index, run: run.cloned(), next_watch: Self::default() };
        (Arc::strong_count(&self.0) > 1).then(|| self.0.get_or_init(create_checkpoint).next_watch.clone())
    }

    /// Returns the runs of the entries after `previous_index` up to `last_index`, if all of them are recorded.
    pub fn list_runs(&self, mut previous_index: LogIndex, last_index: LogIndex) -> Option<Vec<&KeyRun>> {
        let (mut watch, mut runs) = (self, Vec::new());
        while previous_index != last_index {
            let checkpoint = watch.0.get().filter(|checkpoint| checkpoint.previous_index == previous_index)?;
            runs.extend(&checkpoint.run);
            (watch, previous_index) = (&checkpoint.next_watch, checkpoint.last_index);
        }
        Some(runs)
    }
}
