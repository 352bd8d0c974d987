//! Deletes overwritten versions of a node's record from a versioned bucket. Solo leaders write that record for each batch, and
//! each version makes MinIO's requests on it slower.

use std::{
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant},
};

use object_store::{ObjectStoreExt, aws::AmazonS3, client::HttpClient, path::Path, signer::Signer};
use reqwest::Method;
use tokio::sync::OnceCell;

use super::{BoxedError, transport::Transport};

/// One version stays per interval, so that a bucket that is restored to an earlier time has a record that shows this.
const KEPT_VERSION_INTERVAL: Duration = Duration::from_secs(4);
/// No version is deleted for this long after a failure.
const RETRY_INTERVAL: Duration = Duration::from_secs(60);

pub(super) struct VersionPruner {
    client: AmazonS3,
    http_client: HttpClient,
    transport: Transport,
    test_path: Path,
    is_tested: OnceCell<()>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The path and the ID of the version that the next write of that path makes deletable.
    previous_version: Option<(Path, String)>,
    last_kept_time: Option<Instant>,
    last_failure_time: Option<Instant>,
}

impl VersionPruner {
    pub fn new(client: AmazonS3, http_client: HttpClient, transport: Transport, test_path: Path) -> Self {
        Self { client, http_client, transport, test_path, is_tested: OnceCell::new(), state: Mutex::default() }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Call it before a write of `path` is sent, so that the result is older than that write however late its reply comes.
    pub fn take_previous_version(&self, path: &Path) -> Option<String> {
        Some(self.lock_state().previous_version.take_if(|(previous_path, _)| previous_path == path)?.1)
    }

    /// Reports that a write has created `version_id`, and starts to delete `previous_id`.
    pub fn record_write(self: &Arc<Self>, path: &Path, previous_id: Option<String>, version_id: String) {
        // While versioning is suspended, each write has this ID.
        if version_id == "null" || previous_id.as_ref() == Some(&version_id) {
            return;
        }
        let mut state = self.lock_state();
        if state.last_kept_time.is_none_or(|time| time.elapsed() >= KEPT_VERSION_INTERVAL) {
            state.last_kept_time = Some(Instant::now());
        } else if state.last_failure_time.is_none_or(|time| time.elapsed() >= RETRY_INTERVAL) {
            state.previous_version = Some((path.clone(), version_id));
        }
        let Some(previous_id) = previous_id else { return };
        let (pruner, path) = (self.clone(), path.clone());
        tokio::spawn(async move {
            let deletion = async {
                pruner.is_tested.get_or_try_init(|| pruner.test_deletion()).await?;
                pruner.delete_version(&path, &previous_id).await
            };
            if let Err(error) = deletion.await {
                pruner.lock_state().last_failure_time = Some(Instant::now());
                tracing::warn!(
                    %error,
                    "the bucket keeps a version for each batch on one copy; allow s3:DeleteObjectVersion, or suspend versioning"
                );
            }
        });
    }

    /// Fails on a store that returns version IDs but ignores them, and so would delete the record itself.
    async fn test_deletion(&self) -> Result<(), BoxedError> {
        let path = &self.test_path;
        let first_id = self.client.put(path, "first".into()).await?.version.ok_or("a write has no version ID")?;
        let second_id = self.client.put(path, "second".into()).await?.version.ok_or("a write has no version ID")?;
        self.delete_version(path, &first_id).await?;
        if self.client.get(path).await?.bytes().await? != "second" {
            return Err("the deletion of an old version has changed the current one".into());
        }
        self.delete_version(path, &second_id).await
    }

    /// `object_store` has no such call.
    async fn delete_version(&self, path: &Path, version_id: &str) -> Result<(), BoxedError> {
        let mut url = self.client.signed_url(Method::DELETE, path, RETRY_INTERVAL).await?;
        url.query_pairs_mut().clear().append_pair("versionId", version_id);
        let request = self.transport.create_signed_request(Method::DELETE, url.as_str()).await?;
        let status = self.http_client.execute(request).await?.status();
        if status.is_success() {
            Ok(())
        } else {
            Err(format!("deleting a version of {path} has status {status}").into())
        }
    }
}
