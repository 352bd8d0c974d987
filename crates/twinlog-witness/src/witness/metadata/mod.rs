//! The cluster metadata in the store.
//!
//! Stores limit the size of a value, and every node polls the metadata's version. So the encoded
//! metadata is split into immutable chunks, and a small head value names them. An update writes new
//! chunks, replaces the head with a compare-and-swap, and then deletes the old chunks.
//!
//! An update decodes and encodes the metadata, so it is rejected if that would drop unknown fields.

mod deltas;
mod uploads;

use bytes::{Bytes, BytesMut};
use prost::Message;
use serde::{Deserialize, Serialize};
use twinlog_consensus::StoreId;
use twinlog_core::{ClusterVersion, UnsupportedFormatVersion};
use twinlog_proto::v1::ClusterMetadata;
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Key, Operation, Outcome, StoredValue, Witness, WitnessError,
    codec::{decode_value, encode_head_value},
    store::CHUNK_KEY_PREFIX,
    witness::get_identity_key,
};

const CHUNK_BYTES: usize = 256 << 10;

/// The fields that identify one version of the metadata.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MetadataSummary {
    pub cluster_id: u64,
    pub store_id: StoreId,
    pub version: u64,
}

/// The metadata as it was read from or written to the store. It is the precondition of
/// [`Witness::replace_metadata`].
#[derive(Clone, Debug, PartialEq)]
pub struct StoredMetadata {
    pub metadata: ClusterMetadata,
    head: StoredHead,
    /// The size of the stored fields that `metadata` lacks.
    unknown_field_bytes: usize,
}

impl StoredMetadata {
    /// Returns the checksum of the metadata as it was read, unless the store has fields that it lacks.
    pub fn get_checksum(&self) -> Option<u64> {
        (self.unknown_field_bytes == 0).then_some(self.head.head.checksum)
    }

    fn check_replaceable(&self) -> Result<(), WitnessError> {
        let reason = if self.metadata.format_version > ClusterVersion::NEWEST.get_number() {
            UnsupportedFormatVersion(self.metadata.format_version).to_string()
        } else if self.unknown_field_bytes > 0 {
            format!("it has {} bytes of unknown fields", self.unknown_field_bytes)
        } else {
            return Ok(());
        };
        Err(WitnessError::MetadataOfLaterRelease(reason))
    }
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "MetadataSummary")]
struct MetadataSummaryV1 {
    cluster_id: u64,
    store_id: StoreId,
    version: u64,
}

/// The stored head. The order of its fields is the encoding, and is frozen.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Head {
    #[serde(with = "MetadataSummaryV1")]
    summary: MetadataSummary,
    upload: Upload,
    checksum: u64,
}

#[derive(Clone, Debug, PartialEq)]
struct StoredHead {
    head: Head,
    stored: StoredValue,
}

/// The chunks of one version of the metadata. The order of its fields is the encoding, and is frozen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Upload {
    /// Drawn for each update, so that concurrent updates write distinct chunks.
    id: u128,
    chunk_count: u16,
}

impl Upload {
    fn list_chunk_keys(self) -> impl Iterator<Item = Key> {
        (0..self.chunk_count).map(move |index| Key::Named(format!("{CHUNK_KEY_PREFIX}{:032x}-{index}", self.id)))
    }
}

impl Head {
    fn new(metadata: &ClusterMetadata, encoded: &[u8]) -> Result<Self, WitnessError> {
        let ClusterMetadata { cluster_id, store_id, version, .. } = *metadata;
        let chunk_count =
            u16::try_from(encoded.len().div_ceil(CHUNK_BYTES)).map_err(|_| WitnessError::InvalidValue {
                key: get_head_key(),
                reason: format!("its {} bytes need more than {} chunks", encoded.len(), u16::MAX),
            })?;
        Ok(Self {
            summary: MetadataSummary { cluster_id, store_id: StoreId(store_id), version },
            upload: Upload { id: rand::random(), chunk_count },
            checksum: xxh3_64(encoded),
        })
    }

    /// Returns whether a store that has held the head `other_value` can never hold this one afterwards. An earlier
    /// head proves nothing, because a cache can return it after this one was written.
    fn is_superseded_by(&self, other_value: &[u8]) -> bool {
        decode_value::<Self>(&get_head_key(), other_value).is_ok_and(|other| {
            other.upload != self.upload
                && other.summary.store_id == self.summary.store_id
                && other.summary.version >= self.summary.version
        })
    }
}

fn get_head_key() -> Key {
    Key::Named("metadata".into())
}

impl Witness {
    /// Returns the identity and version of the stored metadata, with one small read.
    pub async fn get_metadata_summary(&self) -> Result<Option<MetadataSummary>, WitnessError> {
        Ok(self.read_head().await?.map(|stored| stored.head.summary))
    }

    /// Like [`Self::get_metadata_summary`], and also returns the checksum of the stored metadata.
    pub async fn get_metadata_checksum(&self) -> Result<Option<(MetadataSummary, u64)>, WitnessError> {
        Ok(self.read_head().await?.map(|stored| (stored.head.summary, stored.head.checksum)))
    }

    /// Deletes the identities `store_ids`, so that no node acts on their registers any more (R17).
    pub async fn revoke_identities(&self, store_ids: impl Iterator<Item = StoreId>) -> Result<(), WitnessError> {
        for store_id in store_ids {
            self.execute_with_retries(vec![(get_identity_key(store_id), Operation::Delete)]).await?;
            self.delete_anchor(store_id).await?;
        }
        Ok(())
    }

    /// Returns the stored metadata, or `None` if the store has none.
    pub async fn get_metadata(&self) -> Result<Option<StoredMetadata>, WitnessError> {
        self.get_metadata_since(None).await
    }

    /// Like [`Self::get_metadata`], but reads only the changes since the `known` metadata if the store has those.
    pub async fn get_metadata_since(
        &self,
        known: Option<&ClusterMetadata>,
    ) -> Result<Option<StoredMetadata>, WitnessError> {
        self.read_metadata(self.read_head().await?, known).await
    }

    /// Like [`Self::get_metadata_checksum`], and also returns the metadata if that is newer than the `known` one. It can
    /// then be newer than the summary too.
    pub async fn poll_metadata(
        &self,
        known: Option<&ClusterMetadata>,
    ) -> Result<Option<(MetadataSummary, u64, Option<StoredMetadata>)>, WitnessError> {
        let Some(head) = self.read_head().await? else { return Ok(None) };
        let Head { summary, checksum, .. } = head.head;
        let is_newer =
            known.is_none_or(|known| known.cluster_id == summary.cluster_id && known.version < summary.version);
        Ok(Some((summary, checksum, self.read_metadata(is_newer.then_some(head), known).await?)))
    }

    async fn read_metadata(
        &self,
        mut current_head: Option<StoredHead>,
        known: Option<&ClusterMetadata>,
    ) -> Result<Option<StoredMetadata>, WitnessError> {
        while let Some(head) = current_head {
            if let Some(known) = known
                && let Some(metadata) = self.read_changes(&head.head, known).await?
            {
                return Ok(Some(StoredMetadata { metadata, head, unknown_field_bytes: 0 }));
            }
            if let Some(encoded) = self.read_chunks(&head.head).await?
                && let Ok(metadata) = ClusterMetadata::decode(&*encoded)
            {
                let unknown_field_bytes = encoded.len().saturating_sub(metadata.encoded_len());
                return Ok(Some(StoredMetadata { metadata, head, unknown_field_bytes }));
            }
            // A concurrent update deletes the chunks, but only after it has replaced the head.
            current_head = self.read_head().await?;
            if current_head.as_ref() == Some(&head) {
                return Err(WitnessError::DamagedChunk { upload_id: head.head.upload.id });
            }
        }
        Ok(None)
    }

    /// If the store has a head of the cluster of `cached` without its chunks, returns `cached` with that head's identity and
    /// version, so that [`Self::replace_metadata`] can replace it.
    pub async fn find_damaged_metadata(
        &self,
        cached: &ClusterMetadata,
    ) -> Result<Option<StoredMetadata>, WitnessError> {
        let upload_id = match self.get_metadata().await {
            Err(WitnessError::DamagedChunk { upload_id }) => upload_id,
            result => return result.map(|_| None),
        };
        let is_damaged = |StoredHead { head, .. }: &StoredHead| {
            (head.upload.id, head.summary.cluster_id) == (upload_id, cached.cluster_id)
        };
        Ok(self.read_head().await?.filter(is_damaged).map(|head| {
            let MetadataSummary { store_id: StoreId(store_id), version, .. } = head.head.summary;
            StoredMetadata {
                metadata: ClusterMetadata { store_id, version, ..cached.clone() },
                head,
                unknown_field_bytes: 0,
            }
        }))
    }

    /// Stores the first metadata of a store identity. Returns `None` if the store has metadata.
    pub async fn create_metadata(&self, metadata: ClusterMetadata) -> Result<Option<StoredMetadata>, WitnessError> {
        // A head without its identity key is a leftover of a stale writer, and is overwritten.
        let leftover = match self.read_value(get_head_key()).await? {
            Some(_) if self.read_head().await?.is_some() => return Ok(None),
            stored => stored,
        };
        self.create_identities([StoreId(metadata.store_id)].into_iter()).await?;
        self.write_metadata(None, leftover, metadata).await
    }

    /// Replaces `expected` with `metadata`, whose `version` the caller has increased. After `None`
    /// the caller reads the metadata again: the write may have been applied and then overwritten.
    pub async fn replace_metadata(
        &self,
        expected: &StoredMetadata,
        metadata: ClusterMetadata,
    ) -> Result<Option<StoredMetadata>, WitnessError> {
        expected.check_replaceable()?;
        let store_id = StoreId(metadata.store_id);
        if store_id != expected.head.head.summary.store_id {
            self.create_identities([store_id].into_iter()).await?;
        }
        self.write_metadata(Some(expected.head.clone()), None, metadata).await
    }

    /// Replaces the head `previous`, or else the invalid head `leftover`.
    async fn write_metadata(
        &self,
        mut previous: Option<StoredHead>,
        leftover: Option<StoredValue>,
        metadata: ClusterMetadata,
    ) -> Result<Option<StoredMetadata>, WitnessError> {
        let encoded = Bytes::from(metadata.encode_to_vec());
        let head = Head::new(&metadata, &encoded)?;
        let upload = head.upload;
        let Some(uploads) = self.register_upload(upload, previous.as_mut()).await? else { return Ok(None) };
        self.write_chunks(upload, &encoded).await?;
        self.write_deltas(&head, &metadata, encoded.len()).await?;
        let previous_value = previous.as_ref().map(|previous| &previous.stored).or(leftover.as_ref());
        // After an error the head may still be written, so the chunks must stay.
        let result = self.write_head(previous_value, previous.is_some(), head.clone()).await?;
        let cleanup_result = match &result {
            Ok(_) => self.delete_unused_uploads(uploads, upload).await,
            Err(Outcome::Found(stored)) if head.is_superseded_by(&stored.value) => {
                self.delete_uploads(&[upload].into()).await
            }
            // The edit that has cancelled this one may have removed its entry before the last chunk was written.
            Err(_) => self.update_uploads(|uploads| uploads.extend([upload])).await.map(drop),
        };
        if let Err(error) = cleanup_result {
            tracing::warn!(%error, "unused metadata chunks remain in the store");
        }
        Ok(result.ok().map(|head| StoredMetadata { metadata, head, unknown_field_bytes: 0 }))
    }

    async fn write_chunks(&self, upload: Upload, encoded: &Bytes) -> Result<(), WitnessError> {
        for (key, chunk) in upload.list_chunk_keys().zip(encoded.chunks(CHUNK_BYTES)) {
            let create = (key.clone(), Operation::Create { value: encoded.slice_ref(chunk) });
            if !matches!(self.execute_with_retries(vec![create]).await?[..], [Outcome::Written(_)]) {
                let reason = "a corrupt request has written it, so the metadata is unchanged; try again".into();
                return Err(WitnessError::InvalidValue { key, reason });
            }
        }
        Ok(())
    }

    /// Replaces `previous` with `head`, or returns the outcome of a write that does not count. Unless `previous` `is_valid`,
    /// the new value belongs to no chain.
    async fn write_head(
        &self,
        previous: Option<&StoredValue>,
        is_valid: bool,
        head: Head,
    ) -> Result<Result<StoredHead, Outcome>, WitnessError> {
        let value = match previous {
            Some(previous) if is_valid && !self.get_store().refuses_cas_on_absent_key().await => {
                encode_head_value(&(&head, self.prepare_successor(&get_head_key(), &previous.value).await?))
            }
            _ => encode_head_value(&head),
        };
        let operation = Operation::new_conditional_write(previous.map(|stored| stored.version.clone()), value.clone());
        Ok(match self.execute_with_retries(vec![(get_head_key(), operation)]).await?.remove(0) {
            Outcome::Written(version)
                if self.record_value(&get_head_key(), &value, true).await?.is_some()
                    && self.check_identity(head.summary.store_id).await? =>
            {
                Ok(StoredHead { head, stored: StoredValue { value, version } })
            }
            outcome => Err(outcome),
        })
    }

    async fn read_head(&self) -> Result<Option<StoredHead>, WitnessError> {
        let Some(stored) = self.read_value(get_head_key()).await? else { return Ok(None) };
        let mut outcome = Outcome::Found(stored);
        if !self.get_store().refuses_cas_on_absent_key().await {
            self.check_read(get_head_key(), &mut outcome).await?;
        }
        let Outcome::Found(stored) = outcome else { return Ok(None) };
        let head: Head = decode_value(&get_head_key(), &stored.value)?;
        let is_valid = self.check_identity(head.summary.store_id).await?;
        Ok(is_valid.then_some(StoredHead { head, stored }))
    }

    /// Returns `None` if a chunk is missing or damaged.
    async fn read_chunks(&self, head: &Head) -> Result<Option<BytesMut>, WitnessError> {
        let mut encoded = BytesMut::new();
        for key in head.upload.list_chunk_keys() {
            let Some(chunk) = self.read_value(key).await? else { return Ok(None) };
            encoded.extend_from_slice(&chunk.value);
        }
        Ok((xxh3_64(&encoded) == head.checksum).then_some(encoded))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::{MemoryStore, codec::encode_value};

    async fn create_store(format_version: u32) -> (Witness, StoredMetadata) {
        let witness = Witness::new(Arc::new(MemoryStore::default()));
        let stored = witness.create_metadata(ClusterMetadata { format_version, ..Default::default() }).await;
        (witness, stored.unwrap().unwrap())
    }

    async fn assert_replacement_refused(witness: &Witness, expected_text: &str) {
        let stored = witness.get_metadata().await.unwrap().unwrap();
        let successor = ClusterMetadata { version: 9, ..stored.metadata.clone() };
        let message = witness.replace_metadata(&stored, successor).await.unwrap_err().to_string();
        assert!(message.contains(expected_text), "{message}");
        assert_eq!(witness.get_metadata().await.unwrap(), Some(stored));
    }

    #[tokio::test]
    async fn metadata_of_a_later_format_version_is_not_replaced() {
        assert_replacement_refused(&create_store(99).await.0, "format version 99").await;
    }

    #[tokio::test]
    async fn metadata_with_an_unknown_field_is_not_replaced() {
        // Field 15 at the top level, in `retention` and in an element of `nodes`.
        for field in [&[0x78, 1][..], &[0x42, 2, 0x78, 1], &[0x2a, 2, 0x78, 1]] {
            let (witness, stored) = create_store(3).await;
            let encoded = [&stored.metadata.encode_to_vec(), field].concat();
            let head =
                Head { upload: Upload { id: 1, chunk_count: 1 }, checksum: xxh3_64(&encoded), ..stored.head.head };
            let operations = vec![
                (head.upload.list_chunk_keys().next().unwrap(), Operation::Create { value: encoded.into() }),
                (
                    get_head_key(),
                    Operation::new_conditional_write(Some(stored.head.stored.version), encode_value(&head)),
                ),
            ];
            witness.execute_with_retries(operations).await.unwrap();
            assert_replacement_refused(&witness, "2 bytes of unknown fields").await;
        }
    }

    #[test]
    fn head_that_release_0_1_0_wrote_is_read() {
        let value = "01eec7bdeaa97f2fee313ec6282a172aa40102ac028080808080808080800805060eaccc80573be847";
        let summary = MetadataSummary { cluster_id: 1, store_id: StoreId(2), version: 300 };
        let expected = Head { summary, upload: Upload { id: 4 << 64, chunk_count: 5 }, checksum: 6 };
        assert_eq!(decode_value::<Head>(&get_head_key(), &hex::decode(value).unwrap()).unwrap(), expected);
    }
}
