//! An object store that is slow, fails requests, and loses replies.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::stream::BoxStream;
use object_store::{memory::InMemory, path::Path, *};
use xxhash_rust::xxh3::xxh3_64;

#[derive(Debug)]
pub(super) struct FaultyStore {
    pub objects: Arc<InMemory>,
    pub has_faults: AtomicBool,
    random_state: AtomicU64,
}

impl FaultyStore {
    pub fn new(seed: u64) -> Self {
        Self { objects: Arc::default(), has_faults: true.into(), random_state: (seed << 32).into() }
    }

    /// Returns a store with the same objects and its own faults.
    pub fn create_view(&self, seed: u64) -> Self {
        Self { objects: self.objects.clone(), ..Self::new(seed) }
    }

    async fn delay_or_fail(&self) -> Result<()> {
        let random = xxh3_64(&self.random_state.fetch_add(1, Relaxed).to_le_bytes());
        let fault = self.has_faults.load(Relaxed).then_some(random % 50);
        tokio::time::sleep(Duration::from_millis((random >> 32) % if fault == Some(0) { 1500 } else { 4 })).await;
        if fault == Some(1) {
            Err(Error::Generic { store: "faulty", source: "injected failure".into() })
        } else {
            Ok(())
        }
    }
}

impl std::fmt::Display for FaultyStore {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.objects.fmt(formatter)
    }
}

#[async_trait::async_trait]
impl ObjectStore for FaultyStore {
    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        self.delay_or_fail().await?;
        let result = self.objects.put_opts(path, payload, options).await;
        self.delay_or_fail().await.and(result)
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let result = self.objects.get_opts(path, options).await;
        self.delay_or_fail().await.and(result)
    }

    async fn put_multipart_opts(&self, path: &Path, options: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        self.objects.put_multipart_opts(path, options).await
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        self.objects.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.objects.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.objects.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.objects.copy_opts(from, to, options).await
    }
}
