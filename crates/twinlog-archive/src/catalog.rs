//! The objects of one log's archive: their names, and how each is read and published.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use serde::{Serialize, de::DeserializeOwned};
use tokio::task::spawn_blocking;
use twinlog_client::{Client, Error};
use twinlog_proto::format::FormatVersion;
use xxhash_rust::xxh3::Xxh3;

use crate::ArchiveStore;
use crate::manifest::{Descriptor, Manifest, encode_document, set_checksum, verify_checksum};
use crate::record_file::RecordFile;

pub(crate) const LOG_PREFIX: &str = "log=";
const ARCHIVE_VERSION: u32 = 1;
/// More partitions allow more parallel work and narrower queries, and cost more objects.
const TARGET_PARTITION_COUNT: u32 = 16;
const MIN_GROUPS_PER_PARTITION: u32 = 4;
const MAX_GROUPS_PER_PARTITION: u32 = 250;

/// An object is missing or has other contents than were written. Unlike after a failure of the store, no retry helps.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Damage(String);

/// The archive of one log.
pub struct Archive {
    store: ArchiveStore,
    pub(crate) log: String,
    pub(crate) descriptor: Descriptor,
}

/// The files of consecutive groups.
#[derive(Clone)]
pub(crate) struct Partition {
    store: ArchiveStore,
    directory: String,
    source: String,
    pub groups: Range<u32>,
}

impl Archive {
    /// Opens the existing archive of `log`.
    pub async fn open(store: ArchiveStore, log: &str) -> Result<Self> {
        let url = store.get_url(&get_descriptor_name(log));
        Self::find(store, log).await?.with_context(|| format!("there is no archive of log {log}: {url} is missing"))
    }

    async fn find(store: ArchiveStore, log: &str) -> Result<Option<Self>> {
        let Some(descriptor) = read_document::<Descriptor>(&store, &get_descriptor_name(log)).await? else {
            return Ok(None);
        };
        let version = descriptor.archive_version;
        ensure!(
            version == ARCHIVE_VERSION,
            "the archive has version {version}, and this release reads {ARCHIVE_VERSION}"
        );
        Ok(Some(Self { store, log: log.to_owned(), descriptor }))
    }

    /// Opens the archive of the log of `client` for writing, and creates it if there is none.
    pub async fn open_or_create(store: ArchiveStore, client: &Client) -> Result<Self> {
        check_format_version(client)?;
        let (log, descriptor) = (client.get_log_name(), create_descriptor(client));
        let source = descriptor.source.clone();
        let archive = match Self::find(store.clone(), log).await? {
            Some(archive) => archive,
            None => Self { store, log: log.to_owned(), descriptor }.create_objects().await?,
        };
        let (name, archived_source) = (get_descriptor_name(log), &archive.descriptor.source);
        ensure!(
            *archived_source == source,
            "{} belongs to another cluster or log ({archived_source}, not {source}): use a new URL",
            archive.store.get_url(&name)
        );
        let is_replaced = archive.store.create_object(&name, encode_file(&archive.descriptor)).await?;
        ensure!(!is_replaced, "the store ignores If-None-Match, so two archivers could replace each other's files");
        Ok(archive)
    }

    /// The descriptor comes last, so that a missing manifest is always damage.
    async fn create_objects(self) -> Result<Self> {
        try_join_all(self.list_partitions().iter().map(Partition::create_manifest)).await?;
        self.store.create_object(&get_descriptor_name(&self.log), encode_file(&self.descriptor)).await?;
        Self::open(self.store, &self.log).await
    }

    /// Returns the name of the cursor that holds the log's history for this archive.
    pub fn get_cursor_name(&self) -> &str {
        &self.descriptor.cursor
    }

    pub(crate) fn list_partitions(&self) -> Vec<Partition> {
        let Descriptor { group_count, groups_per_partition, .. } = self.descriptor;
        let create_partition = |first_group: u32| {
            let groups = first_group..group_count.min(first_group + groups_per_partition);
            let directory = format!("{LOG_PREFIX}{}/groups={first_group}-{}", self.log, groups.end - 1);
            Partition { store: self.store.clone(), directory, source: self.descriptor.source.clone(), groups }
        };
        (0..group_count).step_by(groups_per_partition as usize).map(create_partition).collect()
    }
}

pub(crate) fn check_format_version(client: &Client) -> Result<(), Error> {
    let is_allowed = client.get_metadata().allows_format_version(FormatVersion::V3);
    if is_allowed { Ok(()) } else { Err(Error::upgrade_not_finalized("the archive", FormatVersion::V3)) }
}

/// Describes the log of `client`, with a new cursor name.
pub(crate) fn create_descriptor(client: &Client) -> Descriptor {
    let (metadata, group_count) = (client.get_metadata(), client.get_group_count());
    let mut hasher = Xxh3::new();
    for (start, group) in metadata.hash_ranges.iter().flat_map(|map| map.range_starts.iter().zip(&map.range_groups)) {
        hasher.update(&start.to_le_bytes());
        hasher.update(&group.to_le_bytes());
    }
    let groups_per_partition = group_count.div_ceil(TARGET_PARTITION_COUNT);
    Descriptor {
        archive_version: ARCHIVE_VERSION,
        source: format!("{:016x}/{}", metadata.cluster_id, client.get_log_id()),
        cursor: format!("archive-{:08x}", rand::random::<u32>()),
        group_count,
        groups_per_partition: groups_per_partition.clamp(MIN_GROUPS_PER_PARTITION, MAX_GROUPS_PER_PARTITION),
        routing: format!("{:016x}", hasher.digest()),
    }
}

impl Partition {
    fn get_manifest_name(&self) -> String {
        format!("{}/manifest.json", self.directory)
    }

    fn get_file_name(&self, number: u64) -> String {
        format!("{}/{:06}/{number:09}.parquet", self.directory, number / 1000)
    }

    pub fn get_file_url(&self, number: u64) -> String {
        self.store.get_url(&self.get_file_name(number))
    }

    async fn create_manifest(&self) -> Result<()> {
        let manifest = Manifest { source: self.source.clone(), first_group: self.groups.start, ..Manifest::default() };
        self.store.create_object(&self.get_manifest_name(), encode_file(&manifest)).await.map(drop)
    }

    /// Returns the state after the last file. The stored manifest is older if an archiver has stopped before it wrote
    /// that, or if a delayed write has replaced a newer one.
    pub async fn load_manifest(&self) -> Result<Manifest> {
        let (name, url) = (self.get_manifest_name(), self.store.get_url(&self.get_manifest_name()));
        let mut manifest: Manifest =
            read_document(&self.store, &name).await?.context(Damage(format!("{url} is missing")))?;
        ensure!(self.owns_manifest(&manifest), Damage(format!("{url} belongs to another archive or other groups")));
        while let Some(file) = self.find_file(manifest.file_count).await? {
            manifest.groups.extend(file.manifest.groups);
            manifest.file_count += 1;
        }
        Ok(manifest)
    }

    /// Like [`Self::load_manifest`], but counts only the files before the first damaged one, and describes any damage.
    pub async fn load_intact_prefix(&self) -> Result<(Manifest, Option<String>)> {
        let (mut manifest, mut damage) = match self.load_manifest().await {
            Ok(manifest) => (manifest, None),
            Err(error) => (Manifest::default(), Some(error.downcast::<Damage>()?)),
        };
        let listed_count = std::mem::take(&mut manifest.file_count);
        loop {
            let number = manifest.file_count;
            let file = if number < listed_count {
                self.read_file(number).await.map(Some)
            } else {
                self.find_file(number).await
            };
            match file {
                Ok(Some(_)) => manifest.file_count += 1,
                Ok(None) => break,
                Err(error) => {
                    damage = Some(error.downcast()?);
                    break;
                }
            }
        }
        let Some(damage) = damage else { return Ok((manifest, None)) };
        let warning =
            format!("{damage}, so groups {:?} end after their first {} files", self.groups, manifest.file_count);
        Ok((Manifest { complete_until_ms: None, ..manifest }, Some(warning)))
    }

    /// Makes the last file of `manifest` durable, because its writer may have been killed before it did.
    pub async fn flush_last_file(&self, manifest: &Manifest) -> Result<()> {
        let Some(number) = manifest.file_count.checked_sub(1) else { return Ok(()) };
        self.store.flush_name(&self.get_file_name(number)).await
    }

    pub async fn save_manifest(&self, manifest: &Manifest) -> Result<()> {
        self.store.replace_object(&self.get_manifest_name(), encode_file(manifest)).await
    }

    fn owns_manifest(&self, manifest: &Manifest) -> bool {
        manifest.source == self.source && manifest.first_group == self.groups.start
    }

    /// Returns false if the file exists already.
    pub async fn create_file(&self, number: u64, contents: Bytes) -> Result<bool> {
        self.store.create_object(&self.get_file_name(number), contents).await
    }

    /// Reads a file, and checks its checksum and that it has the right number and groups.
    pub async fn read_file(&self, number: u64) -> Result<RecordFile> {
        self.find_file(number).await?.with_context(|| Damage(format!("{} is missing", self.get_file_url(number))))
    }

    async fn find_file(&self, number: u64) -> Result<Option<RecordFile>> {
        let Some(contents) = self.store.read_object(&self.get_file_name(number)).await? else { return Ok(None) };
        let url = self.get_file_url(number);
        let file = spawn_blocking(|| RecordFile::open(contents))
            .await?
            .with_context(|| Damage(format!("{url} is damaged")))?;
        let is_expected = self.owns_manifest(&file.manifest) && file.manifest.file_count == number + 1;
        ensure!(is_expected, Damage(format!("{url} is a copy of another file")));
        Ok(Some(file))
    }
}

fn get_descriptor_name(log: &str) -> String {
    format!("{LOG_PREFIX}{log}/archive.json")
}

fn encode_file(document: &impl Serialize) -> Bytes {
    set_checksum(encode_document(document).into_bytes())
}

async fn read_document<T: DeserializeOwned>(store: &ArchiveStore, name: &str) -> Result<Option<T>> {
    let Some(contents) = store.read_object(name).await? else { return Ok(None) };
    let document = verify_checksum(&contents).and_then(|()| Ok(serde_json::from_slice(&contents)?));
    document.map(Some).with_context(|| Damage(format!("{} is damaged", store.get_url(name))))
}
