//! The deltas that each upload has beside its chunks, so that a reader of an earlier version needs one small value.

use prost::Message;
use twinlog_proto::v1::{ClusterMetadata, MetadataDelta};

use super::{Head, Upload};
use crate::{Key, Operation, StoreError, Witness, store::CHUNK_KEY_PREFIX};

/// The number of edits in each delta. A reader gets at most four times as many as it lacks.
const EDIT_COUNTS: [u64; 5] = [1, 4, 16, 64, 256];
/// All deltas of an upload together are no larger than one chunk.
const MAX_DELTA_BYTES: usize = super::CHUNK_BYTES / EDIT_COUNTS.len();

impl Upload {
    fn get_delta_key(self, edit_count: u64) -> Key {
        Key::Named(format!("{CHUNK_KEY_PREFIX}{:032x}-last-{edit_count}", self.id))
    }

    pub(super) fn list_delta_keys(self) -> [Key; EDIT_COUNTS.len()] {
        EDIT_COUNTS.map(|edit_count| self.get_delta_key(edit_count))
    }
}

impl Witness {
    /// Writes the deltas of `metadata` that save at least half of its `encoded_bytes`.
    pub(super) async fn write_deltas(
        &self,
        head: &Head,
        metadata: &ClusterMetadata,
        encoded_bytes: usize,
    ) -> Result<(), StoreError> {
        if metadata.edit_history.is_none() {
            return Ok(());
        }
        let create_write = |edit_count| {
            let value =
                metadata.create_delta(metadata.version.saturating_sub(edit_count), head.checksum).encode_to_vec();
            (value.len() <= MAX_DELTA_BYTES.min(encoded_bytes / 2))
                .then(|| (head.upload.get_delta_key(edit_count), Operation::Create { value: value.into() }))
        };
        self.execute_with_retries(EDIT_COUNTS.into_iter().map_while(create_write).collect()).await.map(drop)
    }

    /// Returns the metadata of `head`, if that is `known` or follows from it by a stored delta.
    pub(super) async fn read_changes(
        &self,
        head: &Head,
        known: &ClusterMetadata,
    ) -> Result<Option<ClusterMetadata>, StoreError> {
        let Some(missed_count) = head.summary.version.checked_sub(known.version) else { return Ok(None) };
        if missed_count == 0 {
            return Ok((known.compute_checksum() == head.checksum).then(|| known.clone()));
        }
        let Some(edit_count) = EDIT_COUNTS.into_iter().find(|count| *count >= missed_count) else { return Ok(None) };
        let stored = self.read_value(head.upload.get_delta_key(edit_count)).await?;
        let delta = stored.and_then(|stored| MetadataDelta::decode(stored.value).ok());
        Ok(delta.filter(|delta| delta.checksum == head.checksum).and_then(|delta| known.apply_delta(&delta)))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use twinlog_proto::v1::{EditHistory, GroupPlacement};

    use super::*;
    use crate::{MemoryStore, StoredMetadata};

    /// Returns a store after 20 edits of one group each, and every version of its metadata.
    async fn create_edited_store() -> (Witness, Vec<StoredMetadata>) {
        let witness = Witness::new(Arc::new(MemoryStore::default()));
        let (groups, edit_history) = (vec![GroupPlacement::default(); 1000], Some(EditHistory::default()));
        let mut metadata = ClusterMetadata { format_version: 5, groups, edit_history, ..Default::default() };
        let mut versions = vec![witness.create_metadata(metadata.clone()).await.unwrap().unwrap()];
        for group in 0..20 {
            metadata.version += 1;
            metadata.groups[group].moved = true;
            metadata.edit_history.as_mut().unwrap().set_group_version(group as u32, metadata.version);
            versions.push(witness.replace_metadata(&versions[group], metadata.clone()).await.unwrap().unwrap());
        }
        (witness, versions)
    }

    async fn delete_keys(witness: &Witness, keys: impl IntoIterator<Item = Key>) {
        witness.execute_with_retries(keys.into_iter().map(|key| (key, Operation::Delete)).collect()).await.unwrap();
    }

    #[tokio::test]
    async fn reader_of_any_earlier_version_needs_no_chunk_and_an_edit_deletes_the_former_deltas() {
        let (witness, versions) = create_edited_store().await;
        delete_keys(&witness, versions[20].head.head.upload.list_chunk_keys()).await;
        for known in &versions {
            assert_eq!(witness.get_metadata_since(Some(&known.metadata)).await.unwrap().as_ref(), versions.last());
        }
        for key in versions[19].head.head.upload.list_delta_keys() {
            assert_eq!(witness.read_value(key).await, Ok(None));
        }
    }

    #[tokio::test]
    async fn diverged_copy_and_corrupt_or_missing_delta_fall_back_to_the_chunks() {
        let (witness, versions) = create_edited_store().await;
        let upload = versions[20].head.head.upload;
        delete_keys(&witness, [upload.get_delta_key(4), upload.get_delta_key(16)]).await;
        let corruption = Operation::Create { value: vec![0xff; 9].into() };
        witness.execute_with_retries(vec![(upload.get_delta_key(4), corruption)]).await.unwrap();
        for (version, is_diverged) in [(20, true), (19, true), (17, false), (10, false)] {
            let mut known = versions[version].metadata.clone();
            known.groups[999].moved = is_diverged;
            assert_eq!(witness.get_metadata_since(Some(&known)).await.unwrap().as_ref(), versions.last());
        }
    }
}
