//! The consecutively numbered files of one kind and partition.
//!
//! A file is created only if its number is unused, and names the checksum of its predecessor. So one request commits
//! its rows and its manifest, whatever other writers do. `head.json` names a recent file, which shows the loss of the last ones.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::{Context, Error, Result, anyhow, ensure};
use object_store::GetRange;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

use crate::checksum::{encode_document, verify_checksum};
use crate::data_file::{DataFile, decode_footer, decode_manifest, encode_data_file, encode_manifest, get_footer_bytes};
use crate::documents::{read_document, read_existing_mirrored_document, read_mirrored_document};
use crate::item::{GroupItems, Item};
use crate::manifest::{ChainKind, FileId, GroupManifest, Manifest};
use crate::part::Part;
use crate::store::BackupStore;

pub(crate) const FORMAT_VERSION: u32 = 2;
pub(crate) const DESCRIPTOR_NAME: &str = "backup.json";
pub(crate) const PRUNE_MARKER_NAME: &str = "pruned.json";
/// More unreadable files than this in one search count as a failure of the store.
pub(crate) const MAX_SKIPPED_FILE_COUNT: usize = 16;
const MAX_INLINE_BYTES: usize = 256 << 10;
const USUAL_FOOTER_BYTES: usize = 256 << 10;

#[derive(Default, Serialize, Deserialize)]
struct Head {
    /// That of the chain. Otherwise an empty head could replace any other. Its suffix stops a copier of release 0.5 that is
    /// between two rounds. One within a round overwrites it, and stops at the first file of format version 2.
    directory: String,
    last_file: u64,
    last_file_checksum: String,
    /// The log files up to `last_file` have every entry that was committed before this Unix time. 0 if that is unknown.
    #[serde(default)]
    complete_until_ms: u64,
    /// The output of [`encode_manifest`] for `last_file`, which spares the other parts of a divided backup that file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    manifest: Option<[String; 2]>,
}

#[derive(Debug, thiserror::Error)]
#[error("{url} is corrupt")]
pub(crate) struct CorruptFileError {
    url: String,
}

/// The part of `backup.json` that a chain needs.
#[derive(Deserialize)]
struct BackupIdentity {
    backup_id: String,
}

/// What `prune` has released.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PruneMarker {
    pub first_logical_time: u64,
    /// By the directory of the chain.
    pub chains: BTreeMap<String, PrunedChain>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct PrunedChain {
    pub first_needed_file: u64,
    /// It is lower while the deletion is unfinished.
    pub first_stored_file: u64,
}

impl PruneMarker {
    pub async fn read_from(store: &BackupStore) -> Result<Self> {
        Ok(read_mirrored_document(store, PRUNE_MARKER_NAME).await?.unwrap_or_default())
    }

    pub fn get_chain(&self, chain: &Chain) -> PrunedChain {
        let complete_chain = PrunedChain { first_needed_file: 1, first_stored_file: 1 };
        self.chains.get(&chain.get_directory()).copied().unwrap_or(complete_chain)
    }
}

/// The state of a chain after one of its files.
#[derive(Clone, Debug)]
pub(crate) struct ChainState {
    pub manifest: Manifest,
    pub checksum: String,
    /// Set if release 0.5 has written the file, and so can continue it.
    pub has_first_version: bool,
    /// That of the head, if this is the result of [`Chain::load_state`].
    pub complete_until_ms: u64,
}

impl From<DataFile> for ChainState {
    fn from(file: DataFile) -> Self {
        Self { has_first_version: file.has_first_version, ..Self::new(file.manifest, file.checksum) }
    }
}

impl ChainState {
    fn new(manifest: Manifest, checksum: String) -> Self {
        Self { manifest, checksum, has_first_version: false, complete_until_ms: 0 }
    }

    pub fn get_file_number(&self) -> u64 {
        self.manifest.file_id.number
    }

    /// Returns the manifest of a next file that changes nothing.
    pub fn create_next_manifest(&self) -> Manifest {
        let file_id = FileId { number: self.get_file_number() + 1, ..self.manifest.file_id };
        let mut manifest = Manifest { file_id, previous_checksum: self.checksum.clone(), ..self.manifest.clone() };
        manifest.extension.first_lost_indexes.clear();
        manifest
    }
}

fn format_file_name(number: u64) -> String {
    format!("{number:012}.parquet")
}

/// Runs `compute` on another thread unless its `input_bytes` are few, which keeps the simulator deterministic.
pub(crate) async fn run_computation<T: Send + 'static>(
    input_bytes: usize,
    compute: impl FnOnce() -> T + Send + 'static,
) -> Result<T> {
    Ok(if input_bytes <= MAX_INLINE_BYTES { compute() } else { spawn_blocking(compute).await? })
}

#[derive(Clone)]
pub(crate) struct Chain {
    pub store: BackupStore,
    pub backup_id: String,
    pub kind: ChainKind,
    pub partition: u32,
    pub groups: Range<u32>,
}

impl Chain {
    pub fn get_directory(&self) -> String {
        format!("{}/{:04}", if self.kind == ChainKind::Log { "log" } else { "base" }, self.partition)
    }

    fn get_head_directory(&self) -> String {
        format!("{} at format version {FORMAT_VERSION}", self.get_directory())
    }

    fn get_head_name(&self) -> String {
        format!("{}/head.json", self.get_directory())
    }

    fn get_file_name(&self, number: u64) -> String {
        format!("{}/{}", self.get_directory(), format_file_name(number))
    }

    pub fn get_file_url(&self, number: u64) -> String {
        self.store.get_url(&self.get_file_name(number))
    }

    pub fn create_empty_state(&self) -> ChainState {
        let manifest = Manifest {
            backup_id: self.backup_id.clone(),
            file_id: FileId { kind: self.kind, partition: self.partition, number: 0 },
            previous_checksum: String::new(),
            settings: Vec::new(),
            first_group: self.groups.start,
            groups: vec![GroupManifest::default(); self.groups.len()],
            extension: Default::default(),
        };
        ChainState::new(manifest, String::new())
    }

    /// Creates the head unless it exists. Returns whether it names no file.
    pub async fn create_head(&self) -> Result<bool> {
        let head = Head { directory: self.get_head_directory(), ..Head::default() };
        let is_created = self.store.create_object(&self.get_head_name(), encode_document(&head)).await?;
        Ok(is_created || self.read_head().await?.last_file == 0)
    }

    async fn read_head(&self) -> Result<Head> {
        let name = self.get_head_name();
        let url = self.store.get_url(&name);
        let head: Head = read_document(&self.store, &name).await?.with_context(|| format!("{url} is missing"))?;
        ensure!(
            [self.get_head_directory(), self.get_directory()].contains(&head.directory),
            "{url} belongs to {}",
            head.directory
        );
        Ok(head)
    }

    /// Returns a Unix time before which the files up to `last_file` have every committed entry.
    pub async fn read_complete_time_ms(&self, last_file: u64) -> Result<u64> {
        let head = self.read_head().await?;
        Ok(if head.last_file <= last_file { head.complete_until_ms } else { 0 })
    }

    /// Makes the last file of `state` durable, which another process may have created, and names it in the head.
    pub async fn write_head(&self, state: &ChainState, complete_until_ms: u64, part: Part) -> Result<()> {
        let head = Head {
            directory: self.get_head_directory(),
            last_file: state.get_file_number(),
            last_file_checksum: state.checksum.clone(),
            complete_until_ms,
            manifest: (!part.is_whole()).then(|| encode_manifest(&state.manifest)).transpose()?,
        };
        self.store.flush_name(&self.get_file_name(head.last_file)).await?;
        self.store.replace_object(&self.get_head_name(), encode_document(&head)).await
    }

    /// Returns a recent state of a chain that another process writes. `cached` saves the read of its file.
    pub async fn load_head_state(&self, cached: ChainState) -> Result<ChainState> {
        let Head { manifest, last_file_checksum, complete_until_ms, .. } = self.read_head().await?;
        let state = match manifest {
            _ if cached.checksum == last_file_checksum => cached,
            Some([text, extension_text]) => {
                ChainState::new(decode_manifest(&text, &extension_text)?, last_file_checksum)
            }
            None => return self.load_state(Some(cached)).await.map(|(state, _)| state),
        };
        ensure!(
            state.manifest.backup_id == self.backup_id,
            "{} is of another backup",
            self.store.get_url(&self.get_head_name())
        );
        Ok(ChainState { complete_until_ms, ..state })
    }

    /// Returns the state after the last file, and whether the head names that. `cached` saves the read of its file.
    pub async fn load_state(&self, cached: Option<ChainState>) -> Result<(ChainState, bool)> {
        let head = self.read_head().await?;
        // A failed or late write can leave the head at a file that is pruned.
        let first_needed_file = self.read_first_needed_file().await?;
        let is_head_pruned = head.last_file.max(1) < first_needed_file;
        let mut state = match cached {
            _ if is_head_pruned => self.read_file(first_needed_file).await?.into(),
            Some(state) if state.checksum == head.last_file_checksum => state,
            _ if head.last_file == 0 => self.create_empty_state(),
            _ => self.read_file(head.last_file).await?.into(),
        };
        let url = self.get_file_url(head.last_file);
        ensure!(
            is_head_pruned || state.checksum == head.last_file_checksum,
            "{url} is not the file that head.json names"
        );
        while let Some(file) = self.find_file(state.get_file_number() + 1).await? {
            self.check_predecessor(&state, &file.manifest)?;
            state = file.into();
        }
        let is_head_current = state.get_file_number() == head.last_file;
        Ok((ChainState { complete_until_ms: head.complete_until_ms, ..state }, is_head_current))
    }

    /// Returns the state after the last file. If that is unreadable, returns an earlier state and the cause.
    pub async fn load_readable_state(&self) -> Result<(ChainState, Option<Error>)> {
        let error = match self.load_state(None).await {
            Ok((state, _)) => return Ok((state, None)),
            Err(error) => error,
        };
        let first_file = self.read_first_needed_file().await?;
        let last_file = self.read_head().await.map_or(0, |head| head.last_file).max(first_file);
        let has_empty_state = first_file == 1 && last_file <= MAX_SKIPPED_FILE_COUNT as u64;
        let mut state = has_empty_state.then(|| self.create_empty_state());
        for number in (first_file..=last_file).rev().take(MAX_SKIPPED_FILE_COUNT) {
            if let Ok(file) = self.read_file(number).await {
                state = Some(file.into());
                break;
            }
        }
        let Some(mut state) = state else { return Err(error) };
        while let Ok(file) = self.read_file(state.get_file_number() + 1).await
            && self.check_predecessor(&state, &file.manifest).is_ok()
        {
            state = file.into();
        }
        Ok((state, Some(error)))
    }

    /// Returns the number and the original checksum of the file that the head names, if that no longer matches its contents.
    pub async fn find_corrupt_head_file(&self) -> Result<Option<(u64, String)>> {
        let head = self.read_head().await?;
        let Some(contents) = self.store.read_object(&self.get_file_name(head.last_file)).await? else {
            return Ok(None);
        };
        let is_corrupt = run_computation(contents.len(), move || verify_checksum(&contents).is_err()).await?;
        Ok(is_corrupt.then_some((head.last_file, head.last_file_checksum)))
    }

    /// Returns the numbers from `first_file` up to that in the head whose files are neither listed nor pruned.
    pub async fn list_unlisted_files(&self, first_file: u64) -> Result<BTreeSet<u64>> {
        let last_file = self.read_head().await?.last_file;
        let mut listed_flags = vec![false; (last_file + 1).saturating_sub(first_file) as usize];
        let mark_file = |name: &str| {
            let number = name.strip_suffix(".parquet").and_then(|digits| digits.parse().ok());
            let number =
                number.filter(|number| (first_file..=last_file).contains(number) && format_file_name(*number) == name);
            number.into_iter().for_each(|number| listed_flags[(number - first_file) as usize] = true);
        };
        self.store.list_objects(&self.get_directory(), &format_file_name(first_file - 1), mark_file).await?;
        let numbers = self.read_first_needed_file().await?.max(first_file)..=last_file;
        Ok(numbers.filter(|number| !listed_flags[(number - first_file) as usize]).collect())
    }

    pub async fn has_file(&self, number: u64) -> Result<bool> {
        self.store.has_object(&self.get_file_name(number)).await
    }

    /// Each round calls this, and most backups have no marker, so it does not look for the copy of a missing one.
    pub async fn read_first_needed_file(&self) -> Result<u64> {
        let marker: Option<PruneMarker> = read_existing_mirrored_document(&self.store, PRUNE_MARKER_NAME).await?;
        Ok(marker.unwrap_or_default().get_chain(self).first_needed_file)
    }

    pub fn check_predecessor(&self, previous: &ChainState, manifest: &Manifest) -> Result<()> {
        let [url, previous_url] = [manifest, &previous.manifest].map(|file| self.get_file_url(file.file_id.number));
        ensure!(manifest.previous_checksum == previous.checksum, "{url} does not continue {previous_url}");
        Ok(())
    }

    pub async fn read_file(&self, number: u64) -> Result<DataFile> {
        self.find_file(number).await?.ok_or_else(|| anyhow!("{} is missing", self.get_file_url(number)))
    }

    /// Returns the manifest of the file `number`. It reads only the footer if that is intact, so the rest may be corrupt.
    pub async fn read_manifest(&self, number: u64) -> Result<Manifest> {
        let name = self.get_file_name(number);
        let read_suffix = async |byte_count: usize| {
            self.store
                .read_range(&name, Some(GetRange::Suffix(byte_count as u64)))
                .await
                .ok()
                .flatten()
                .unwrap_or_default()
        };
        let mut suffix = read_suffix(USUAL_FOOTER_BYTES).await;
        if let Some(byte_count) = get_footer_bytes(&suffix).filter(|byte_count| *byte_count > suffix.len()) {
            suffix = read_suffix(byte_count).await;
        }
        match decode_footer(&suffix) {
            Some(manifest) => self.check_identity(number, &manifest).map(|()| manifest),
            // This also names what is wrong with the file.
            None => Ok(self.read_file(number).await?.manifest),
        }
    }

    /// Returns the file `number` and its items.
    pub async fn read_items(&self, number: u64) -> Result<(DataFile, GroupItems)> {
        self.read_group_items(number, 0..u32::MAX).await
    }

    /// Like [`Self::read_items`], but decodes only the items of `groups`.
    pub async fn read_group_items(&self, number: u64, groups: Range<u32>) -> Result<(DataFile, GroupItems)> {
        let file = self.read_file(number).await?;
        let decode = move |file: DataFile| file.decode_items(groups).map(|items| (file, items));
        let result = run_computation(file.byte_count as usize, move || decode(file)).await?;
        result.with_context(|| format!("{} is corrupt", self.get_file_url(number)))
    }

    async fn find_file(&self, number: u64) -> Result<Option<DataFile>> {
        let Some(contents) = self.store.read_object(&self.get_file_name(number)).await? else { return Ok(None) };
        let url = self.get_file_url(number);
        let file = run_computation(contents.len(), || DataFile::open(contents))
            .await?
            .with_context(|| CorruptFileError { url })?;
        self.check_identity(number, &file.manifest).map(|()| Some(file))
    }

    /// Fails unless `manifest` is that of the file `number`.
    fn check_identity(&self, number: u64, manifest: &Manifest) -> Result<()> {
        let (url, Manifest { backup_id, file_id, first_group, groups, .. }) = (self.get_file_url(number), manifest);
        ensure!(*backup_id == self.backup_id, "{url} belongs to backup {backup_id}, not to {}", self.backup_id);
        if *file_id != (FileId { kind: self.kind, partition: self.partition, number }) {
            let chain = Self { kind: file_id.kind, partition: file_id.partition, ..self.clone() };
            return Err(anyhow!("{url} has the contents of {}", chain.get_file_name(file_id.number)));
        }
        ensure!((*first_group, groups.len()) == (self.groups.start, self.groups.len()), "{url} has other groups");
        Ok(())
    }

    /// Returns the state after the new file and its size, or `None` if its number is in use.
    pub async fn create_file(&self, manifest: Manifest, items: GroupItems) -> Result<Option<(ChainState, u64)>> {
        let name = self.get_file_name(manifest.file_id.number);
        let item_bytes = items.values().flatten().map(Item::get_byte_count).sum();
        let ((contents, checksum), manifest) =
            run_computation(item_bytes, || encode_data_file(&manifest, items).map(|file| (file, manifest))).await??;
        let byte_count = contents.len() as u64;
        let identity: Option<BackupIdentity> = read_mirrored_document(&self.store, DESCRIPTOR_NAME).await?;
        ensure!(
            identity.is_some_and(|identity| identity.backup_id == self.backup_id),
            "{} no longer describes backup {}",
            self.store.get_url(DESCRIPTOR_NAME),
            self.backup_id
        );
        if !self.store.create_object(&name, contents).await? {
            return Ok(None);
        }
        // While this process was paused, the number may have been used and pruned.
        if manifest.file_id.number < self.read_first_needed_file().await? {
            return self.store.delete_object(&name).await.map(|()| None);
        }
        Ok(Some((ChainState::new(manifest, checksum), byte_count)))
    }

    pub async fn has_file_version(&self, number: u64) -> bool {
        self.store.has_version(&self.get_file_name(number)).await
    }

    pub async fn delete_file(&self, number: u64) -> Result<()> {
        self.store.delete_object(&self.get_file_name(number)).await
    }
}
