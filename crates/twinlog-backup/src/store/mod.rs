//! The object store behind a URL.

mod directory;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::TryStreamExt;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, Checksum, S3ConditionalPut};
use object_store::local::LocalFileSystem;
use object_store::{
    ClientConfigKey, Error, GetOptions, GetRange, GetResult, GetResultPayload, ObjectStore, ObjectStoreExt, PutMode,
    PutOptions, path::Path,
};
use tokio::sync::{Semaphore, oneshot};
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use twinlog_witness::{CheckedConnector, ContentDigest, RedactingConnector};
use url::Url;

pub(crate) use self::directory::ReplacedDirectoryError;
use self::directory::{BackupDirectory, create_directories};

/// Ends a request whose reply is lost early enough for its repeat to keep the lag below a minute.
const SMALL_REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
/// Occupies the space in a directory that `prune` needs before its first deletion.
const RESERVE_NAME: &str = ".reserve";
const RESERVE_BYTES: usize = 256 << 10;
const MIN_BYTES_PER_SECOND: u64 = 500_000;
const MAX_WRITE_COUNT: usize = 4096;

/// How a store is opened.
#[derive(Clone, Copy, Debug, Default)]
pub struct StoreOptions {
    /// Creates the directory of a `file://` URL if it is missing.
    pub creates_directory: bool,
    /// Allows credentials from the instance metadata service if the environment has none.
    pub uses_instance_credentials: bool,
}

/// The objects below one URL. A write that has returned is durable.
#[derive(Clone)]
pub struct BackupStore {
    objects: Arc<dyn ObjectStore>,
    prefix: Path,
    url: String,
    /// Set for a `file://` URL.
    directory: Option<Arc<BackupDirectory>>,
    is_s3: bool,
    /// Each running write holds a permit.
    writes: Arc<Semaphore>,
}

impl BackupStore {
    /// Opens `s3://BUCKET/PREFIX`, `file:///DIRECTORY`, or a path without a colon.
    pub fn open(url_text: &str, options: StoreOptions) -> Result<Self> {
        let describe_url =
            || format!("the URL is {url_text:?}, but must be s3://BUCKET/PREFIX or file:///ABSOLUTE/PATH");
        let convert_path = || Url::from_file_path(std::path::absolute(url_text).ok()?).ok();
        let url = if url_text.contains(':') { Url::parse(url_text).ok() } else { convert_path() }
            .with_context(describe_url)?;
        ensure!(url.username().is_empty(), "the URL has credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
        ensure!(url.query().is_none() && url.fragment().is_none(), "{}, without ? and #", describe_url());
        let directory = url.to_file_path().ok().filter(|_| url.scheme() == "file");
        let (objects, prefix, directory) = match (url.scheme(), url.host_str(), &directory) {
            ("s3", Some(bucket), _) if url.port().is_none() => {
                (open_bucket(bucket, options)?, Path::from_url_path(url.path())?, None)
            }
            (_, _, Some(path)) => {
                let (objects, directory) = open_directory(path, options)
                    .with_context(|| format!("cannot open the directory {}", path.display()))?;
                (objects, Path::default(), Some(Arc::new(directory)))
            }
            _ => bail!(describe_url()),
        };
        Ok(Self {
            objects,
            prefix,
            is_s3: directory.is_none(),
            directory,
            writes: Arc::new(Semaphore::new(MAX_WRITE_COUNT)),
            url: url_text.trim_end_matches('/').to_owned(),
        })
    }

    /// Uses all of `objects`. Messages name it `url`.
    pub fn from_object_store(objects: Arc<dyn ObjectStore>, url: &str) -> Self {
        Self {
            objects,
            prefix: Path::default(),
            url: url.to_owned(),
            directory: None,
            is_s3: false,
            writes: Arc::new(Semaphore::new(MAX_WRITE_COUNT)),
        }
    }

    pub(crate) fn get_url(&self, name: &str) -> String {
        format!("{}/{name}", self.url)
    }

    fn get_path(&self, name: &str) -> Path {
        self.prefix.parts().chain(name.split('/').map(Into::into)).collect()
    }

    /// Returns the contents of `name`, or `None` if it does not exist.
    pub(crate) async fn read_object(&self, name: &str) -> Result<Option<Bytes>> {
        self.read_range(name, None).await
    }

    /// Like [`Self::read_object`], but returns only the bytes in any `range`.
    pub(crate) async fn read_range(&self, name: &str, range: Option<GetRange>) -> Result<Option<Bytes>> {
        let read = async {
            let options = GetOptions::new().with_range(range);
            match limit_duration(self.objects.get_opts(&self.get_path(name), options)).await? {
                Err(Error::NotFound { .. }) => anyhow::Ok(None),
                Err(error) => Err(error.into()),
                Ok(object) => Ok(Some(read_body(object).await?)),
            }
        };
        let result = read.await;
        self.use_directory(|_| Ok(())).await?;
        result.with_context(|| format!("cannot read {}", self.get_url(name)))
    }

    /// Returns whether `name` exists. Unlike that of a `HEAD`, the 404 of this request has the store's error code.
    pub(crate) async fn has_object(&self, name: &str) -> Result<bool> {
        match limit_duration(self.objects.get(&self.get_path(name))).await? {
            Err(Error::NotFound { .. }) => Ok(false),
            result => result.map(|_| true).with_context(|| format!("cannot read {}", self.get_url(name))),
        }
    }

    /// Returns whether `name` is known to have a version ID, with which a bucket keeps it after its deletion.
    pub(crate) async fn has_version(&self, name: &str) -> bool {
        self.is_s3
            && limit_duration(self.objects.head(&self.get_path(name)))
                .await
                .is_ok_and(|result| result.is_ok_and(|object| object.version.is_some_and(|id| id != "null")))
    }

    /// Visits the last components of the names in `directory_name` that follow `after_name`. A proxy's page counts as an
    /// empty listing.
    pub(crate) async fn list_objects(
        &self,
        directory_name: &str,
        after_name: &str,
        mut visit_name: impl FnMut(&str),
    ) -> Result<()> {
        let list = async {
            let offset = self.get_path(&format!("{directory_name}/{after_name}"));
            let mut objects = self.objects.list_with_offset(Some(&self.get_path(directory_name)), &offset);
            while let Some(object) = limit_duration(objects.try_next()).await?? {
                object.location.filename().into_iter().for_each(&mut visit_name);
            }
            self.use_directory(|_| Ok(())).await.map(drop)
        };
        list.await.with_context(|| format!("cannot list {}", self.get_url(directory_name)))
    }

    /// Like [`Self::run_in_directory`], with the timeout of a small request.
    async fn use_directory<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&BackupDirectory) -> std::io::Result<T> + Send + 'static,
    ) -> Result<Option<T>> {
        limit_duration(self.run_in_directory(operation)).await?
    }

    /// Runs `operation` for a `file://` URL, and then fails if that names another directory than at the start.
    async fn run_in_directory<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&BackupDirectory) -> std::io::Result<T> + Send + 'static,
    ) -> Result<Option<T>> {
        let Some(directory) = self.directory.clone() else { return Ok(None) };
        let task = spawn_blocking(move || {
            let result = operation(&directory);
            directory.check_path()?;
            Ok(Some(result?))
        });
        task.await?
    }

    /// Writes `name` unless it exists. False can also mean that an earlier attempt of this call has written it.
    pub(crate) async fn create_object(&self, name: &str, contents: Bytes) -> Result<bool> {
        self.put_object(name, contents, PutMode::Create).await
    }

    pub(crate) async fn replace_object(&self, name: &str, contents: Bytes) -> Result<()> {
        let is_written = self.put_object(name, contents, PutMode::Overwrite).await?;
        ensure!(is_written, "cannot write {}: another request conflicts with this one", self.get_url(name));
        Ok(())
    }

    /// Deletes the files that killed processes have left in a directory.
    pub(crate) async fn delete_unfinished_files(&self) {
        if let Err(error) = self.use_directory(BackupDirectory::delete_unfinished_files).await {
            tracing::warn!(problem = format!("{error:#}"), "cannot delete the unfinished files of the backup");
        }
    }

    /// Creates the reserve of a directory unless it exists. A failure only costs [`Self::replace_with_reserve`] its space.
    pub(crate) async fn create_reserve(&self) {
        if self.directory.is_some() && matches!(self.read_object(RESERVE_NAME).await, Ok(None)) {
            // A file system cannot compress these.
            let contents = Bytes::from_iter(rand::random_iter::<u8>().take(RESERVE_BYTES));
            if let Err(error) = self.create_object(RESERVE_NAME, contents).await {
                tracing::warn!(problem = format!("{error:#}"), "cannot reserve space for `twinlog backup prune`");
            }
        }
    }

    /// Like [`Self::replace_object`]. If that fails in a directory, which may be full, it uses the space of the reserve.
    pub(crate) async fn replace_with_reserve(&self, name: &str, contents: Bytes) -> Result<()> {
        let result = self.replace_object(name, contents.clone()).await;
        if result.is_ok() || self.directory.is_none() {
            return result;
        }
        self.delete_object(RESERVE_NAME).await?;
        self.replace_object(name, contents).await
    }

    /// Succeeds also if `name` does not exist.
    pub(crate) async fn delete_object(&self, name: &str) -> Result<()> {
        let delete = async {
            let file_name = name.to_owned();
            if self.use_directory(move |directory| directory.delete_file(&file_name)).await?.is_some() {
                return Ok(());
            }
            match limit_duration(self.objects.delete(&self.get_path(name))).await? {
                Err(Error::NotFound { .. }) => anyhow::Ok(()),
                result => Ok(result?),
            }
        };
        delete.await.with_context(|| format!("cannot delete {}", self.get_url(name)))
    }

    /// Makes the directory entry of the existing object `name` durable. Its contents were flushed before it got that name.
    pub(crate) async fn flush_name(&self, name: &str) -> Result<()> {
        let file_name = name.to_owned();
        let result = self.use_directory(move |directory| directory.flush_name(&file_name)).await;
        result.map(drop).with_context(|| format!("cannot flush the directory of {}", self.get_url(name)))
    }

    async fn put_object(&self, name: &str, contents: Bytes, mode: PutMode) -> Result<bool> {
        let (path, byte_count) = (self.get_path(name), contents.len() as u64);
        let write = async {
            let (file_name, bytes, replaces) = (name.to_owned(), contents.clone(), mode == PutMode::Overwrite);
            // After a timeout, the thread must not replace what a later write has stored.
            let (sender, _receiver) = oneshot::channel::<()>();
            let publication = self.run_in_directory(move |directory| {
                directory.publish_file(&file_name, &bytes, replaces, &|| sender.is_closed())
            });
            if let Some(is_written) = self.limit_write(byte_count, publication).await?? {
                return Ok(is_written);
            }
            let (mut options, bytes) = (PutOptions::from(mode), contents.clone());
            if self.is_s3 {
                options.extensions.insert(spawn_blocking(move || ContentDigest::new(&bytes)).await?);
            }
            match self.limit_write(byte_count, self.objects.put_opts(&path, contents.into(), options)).await? {
                Err(Error::AlreadyExists { .. }) => anyhow::Ok(false),
                result => Ok(result.map(|_| true)?),
            }
        };
        write.await.with_context(|| format!("cannot write {}", self.get_url(name)))
    }

    /// Bounds a write of `byte_count` bytes, whose progress is unknown. Concurrent ones share [`MIN_BYTES_PER_SECOND`].
    async fn limit_write<T>(&self, mut byte_count: u64, request: impl Future<Output = T>) -> Result<T> {
        let (_permit, mut request) = (self.writes.acquire().await?, pin!(request));
        while byte_count >= MIN_BYTES_PER_SECOND {
            if let Ok(result) = timeout(Duration::from_secs(1), &mut request).await {
                return Ok(result);
            }
            byte_count -= MIN_BYTES_PER_SECOND / (MAX_WRITE_COUNT - self.writes.available_permits()) as u64;
        }
        limit_duration(request).await
    }
}

/// Reads the contents of `object`. Concurrent reads share the link, so only a lack of progress is a failure.
async fn read_body(object: GetResult) -> Result<Bytes> {
    if matches!(object.payload, GetResultPayload::File(..)) {
        // The stream of a file has chunks of 8 KiB, each from another thread.
        let duration = SMALL_REQUEST_TIMEOUT + Duration::from_secs(object.meta.size / MIN_BYTES_PER_SECOND);
        return Ok(timeout(duration, object.bytes())
            .await
            .with_context(|| format!("no success within {duration:?}"))??);
    }
    let (mut contents, mut chunks) = (Vec::new(), object.into_stream());
    while let Some(chunk) = limit_duration(chunks.try_next()).await?? {
        contents.extend_from_slice(&chunk);
    }
    Ok(contents.into())
}

/// Bounds a small `request`, with its retries.
async fn limit_duration<T>(request: impl Future<Output = T>) -> Result<T> {
    timeout(SMALL_REQUEST_TIMEOUT, request)
        .await
        .ok()
        .with_context(|| format!("no success within {SMALL_REQUEST_TIMEOUT:?}"))
}

fn open_directory(path: &std::path::Path, options: StoreOptions) -> Result<(Arc<dyn ObjectStore>, BackupDirectory)> {
    if options.creates_directory {
        create_directories(path)?;
    }
    ensure!(path.metadata()?.is_dir(), "it is not a directory");
    Ok((Arc::new(LocalFileSystem::new_with_prefix(path)?), BackupDirectory::open(path)?))
}

fn open_bucket(bucket: &str, options: StoreOptions) -> Result<Arc<dyn ObjectStore>> {
    let mut builder = AmazonS3Builder::from_env();
    ensure!(
        options.uses_instance_credentials || twinlog_witness::has_s3_credentials(&builder),
        "an s3:// URL needs credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or --use-instance-credentials"
    );
    let endpoint = builder.get_config_value(&AmazonS3ConfigKey::S3Endpoint);
    let endpoint = endpoint.or_else(|| builder.get_config_value(&AmazonS3ConfigKey::Endpoint));
    if endpoint.is_some_and(|endpoint| endpoint.starts_with("http://")) {
        builder = builder
            .with_allow_http(true)
            .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::NoSystemCertificates), "true");
    }
    twinlog_witness::install_tls_provider();
    if builder.get_config_value(&AmazonS3ConfigKey::Checksum).is_none() {
        // A bucket with a default Object Lock retention rejects a write without a checksum.
        builder = builder.with_checksum_algorithm(Checksum::SHA256);
    }
    let builder = builder.with_bucket_name(bucket).with_conditional_put(S3ConditionalPut::ETagMatch);
    Ok(Arc::new(builder.with_http_connector(RedactingConnector(CheckedConnector)).build()?))
}

#[cfg(test)]
mod tests {
    use futures::{StreamExt, future::try_join_all, stream};
    use object_store::{PutPayload, memory::InMemory};
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn read_fails_only_if_it_makes_no_progress() {
        let (objects, path) = (InMemory::new(), Path::from("file"));
        objects.put(&path, PutPayload::from("ab")).await.unwrap();
        for (pause_s, expected) in [(19, Some(Bytes::from("ab"))), (21, None)] {
            let chunks = stream::iter(["a", "b"]).then(move |chunk| async move {
                sleep(Duration::from_secs(pause_s)).await;
                Ok(Bytes::from(chunk))
            });
            let object =
                GetResult { payload: GetResultPayload::Stream(chunks.boxed()), ..objects.get(&path).await.unwrap() };
            assert_eq!(read_body(object).await.ok(), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn concurrent_writes_share_the_minimum_rate() {
        let store = BackupStore::from_object_store(Arc::new(InMemory::new()), "memory");
        let write = || store.limit_write(100 * MIN_BYTES_PER_SECOND, sleep(Duration::from_secs(700)));
        assert!(try_join_all([(); 8].map(|()| write())).await.is_ok());
        assert!(write().await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn blocked_operation_in_a_directory_times_out() {
        let directory = tempfile::tempdir().unwrap();
        let store = BackupStore::open(directory.path().to_str().unwrap(), StoreOptions::default()).unwrap();
        let (_sender, receiver) = std::sync::mpsc::channel::<()>();
        let mut operation = pin!(store.use_directory(move |_| Ok(receiver.recv_timeout(Duration::from_secs(5)))));
        assert!(futures::poll!(&mut operation).is_pending());
        tokio::time::advance(2 * SMALL_REQUEST_TIMEOUT).await;
        assert!(operation.await.is_err());
    }
}
