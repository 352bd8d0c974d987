//! Bounds the chunks that interrupted edits leave (journal/witness/metadata-uploads.md).
//!
//! An edit adds its chunks and those that it replaces to a list in the store, before it writes any. Its write of the head
//! expects bytes that it has read earlier, and those never repeat. So once a write of the head is applied, every other
//! upload that was listed before that write is unused for ever.

use std::{collections::BTreeSet, time::Duration};

use tokio::time::{Instant, sleep};

use super::{CHUNK_BYTES, StoredHead, Upload};
use crate::{
    Key, Operation, Outcome, StoreError, Witness, WitnessError,
    cas::get_transfer_timeout,
    codec::{decode_value, encode_value},
};

/// 8 MiB. An edit beyond it waits for the listed ones, and then cancels them.
const MAX_PENDING_CHUNKS: usize = 32;
const HEAD_POLL_INTERVAL: Duration = Duration::from_millis(200);

pub(super) type Uploads = BTreeSet<Upload>;

fn get_list_key() -> Key {
    Key::Named("metadata-uploads".into())
}

impl Witness {
    /// Lists `upload`, which is to replace `previous`. Returns the list, or `None` if another edit has replaced `previous`.
    /// If this call cancels other edits, it updates `previous`.
    pub(super) async fn register_upload(
        &self,
        upload: Upload,
        mut previous: Option<&mut StoredHead>,
    ) -> Result<Option<Uploads>, WitnessError> {
        let current_upload = previous.as_ref().map(|previous| previous.head.upload);
        loop {
            let uploads = self
                .update_uploads(|uploads| {
                    let pending_uploads = uploads.iter().filter(|other| Some(**other) != current_upload);
                    let chunk_count: usize = pending_uploads.map(|other| usize::from(other.chunk_count)).sum();
                    if current_upload.is_none() || chunk_count < MAX_PENDING_CHUNKS {
                        uploads.extend(current_upload.into_iter().chain([upload]));
                    }
                })
                .await?;
            let Some(previous) = previous.as_deref_mut().filter(|_| !uploads.contains(&upload)) else {
                return Ok(Some(uploads));
            };
            let Some(rewritten) = self.cancel_pending_edits(previous).await? else { return Ok(None) };
            self.delete_unused_uploads(uploads, rewritten.head.upload).await?;
            *previous = rewritten;
        }
    }

    /// Gives the head new bytes, unless an edit replaces it within the time of an upload. Without that wait, concurrent
    /// edits could cancel each other for ever.
    async fn cancel_pending_edits(&self, current: &StoredHead) -> Result<Option<StoredHead>, WitnessError> {
        let deadline =
            Instant::now() + get_transfer_timeout(usize::from(current.head.upload.chunk_count) * CHUNK_BYTES);
        while Instant::now() < deadline {
            sleep(HEAD_POLL_INTERVAL).await;
            if self.read_head().await?.as_ref() != Some(current) {
                return Ok(None);
            }
        }
        self.write_head(Some(&current.stored), true, current.head.clone()).await.map(Result::ok)
    }

    /// Deletes all of `uploads` but `current`. They must have been listed before the caller wrote the head.
    pub(super) async fn delete_unused_uploads(&self, mut uploads: Uploads, current: Upload) -> Result<(), StoreError> {
        uploads.remove(&current);
        self.delete_uploads(&uploads).await
    }

    /// Deletes the chunks of `uploads`, and then their entries in the list.
    pub(super) async fn delete_uploads(&self, uploads: &Uploads) -> Result<(), StoreError> {
        let keys = uploads.iter().flat_map(|upload| upload.list_chunk_keys().chain(upload.list_delta_keys()));
        self.execute_with_retries(keys.map(|key| (key, Operation::Delete)).collect()).await?;
        self.update_uploads(|listed| listed.retain(|upload| !uploads.contains(upload))).await.map(drop)
    }

    /// Applies `update` to the stored list, and returns the result. An invalid list counts as empty.
    pub(super) async fn update_uploads(&self, update: impl Fn(&mut Uploads)) -> Result<Uploads, StoreError> {
        let mut stored = self.read_value(get_list_key()).await?;
        loop {
            let previous = stored.as_ref().and_then(|stored| decode_value(&get_list_key(), &stored.value).ok());
            let previous: Uploads = previous.unwrap_or_default();
            let mut uploads = previous.clone();
            update(&mut uploads);
            if uploads == previous {
                return Ok(uploads);
            }
            let write = Operation::new_conditional_write(stored.map(|stored| stored.version), encode_value(&uploads));
            stored = match self.execute_with_retries(vec![(get_list_key(), write)]).await?.pop() {
                Some(Outcome::Written(_)) => return Ok(uploads),
                Some(Outcome::Found(stored)) => Some(stored),
                _ => None,
            };
        }
    }
}
