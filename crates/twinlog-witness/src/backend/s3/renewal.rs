//! Renews temporary credentials that the store reports as expired. Their provider renews them only by the local clock.

use std::{
    sync::{Arc, Mutex, PoisonError},
    time::{Duration, Instant},
};

use async_trait::async_trait;
use object_store::{
    CredentialProvider,
    aws::{AmazonS3Builder, AwsCredential, AwsCredentialProvider},
};

/// A new provider loads the system's certificates, and fixed credentials stay expired.
const MIN_DISCARD_INTERVAL: Duration = Duration::from_secs(5);

/// The credentials of `builder`.
pub(super) struct RenewableProvider {
    builder: AmazonS3Builder,
    provider: Mutex<AwsCredentialProvider>,
    next_discard_time: Mutex<Instant>,
}

impl RenewableProvider {
    pub fn new(builder: AmazonS3Builder) -> object_store::Result<Self> {
        Ok(Self {
            provider: Mutex::new(builder.clone().build()?.credentials().clone()),
            builder,
            next_discard_time: Mutex::new(Instant::now()),
        })
    }

    /// Makes the next request fetch its credentials. A provider's cache cannot be cleared, so this replaces the provider.
    pub fn discard_credentials(&self) {
        let mut next_time = self.next_discard_time.lock().unwrap_or_else(PoisonError::into_inner);
        if Instant::now() >= *next_time
            && let Ok(client) = self.builder.clone().build()
        {
            *next_time = Instant::now() + MIN_DISCARD_INTERVAL;
            *self.provider.lock().unwrap_or_else(PoisonError::into_inner) = client.credentials().clone();
        }
    }
}

/// Omits the builder, which can hold a secret.
impl std::fmt::Debug for RenewableProvider {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("RenewableProvider").finish_non_exhaustive()
    }
}

#[async_trait]
impl CredentialProvider for RenewableProvider {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let provider = self.provider.lock().unwrap_or_else(PoisonError::into_inner).clone();
        provider.get_credential().await
    }
}
