//! Selects the secret of `username`.
//!
//! A changed `password_file` can belong to another access key, which applies only after a restart. So the secret in use
//! is replaced only when the store refuses it.

use std::{
    fmt, mem,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use async_trait::async_trait;
use object_store::{CredentialProvider, aws::AwsCredential};

use super::files::ReloadingFile;
use crate::config::Credentials;

pub(super) struct SecretProvider {
    file: ReloadingFile<AwsCredential>,
    secrets: Mutex<Secrets>,
}

struct Secrets {
    active: Arc<AwsCredential>,
    /// Tried again if the file's secret is refused too, because a corrupt request also causes a refusal.
    previous: Arc<AwsCredential>,
}

impl SecretProvider {
    pub fn new(credentials: Credentials) -> Result<Self, String> {
        let path = credentials.password_file.clone();
        let file = ReloadingFile::load_file(&path, move |contents| {
            let secret_key = credentials.parse_password(contents)?;
            Ok(AwsCredential { key_id: credentials.username.clone(), secret_key, token: None })
        })?;
        let active = file.get_value();
        Ok(Self { file, secrets: Mutex::new(Secrets { previous: active.clone(), active }) })
    }

    fn lock_secrets(&self) -> MutexGuard<'_, Secrets> {
        self.secrets.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn get_active_secret(&self) -> Arc<AwsCredential> {
        self.lock_secrets().active.clone()
    }

    /// Selects another secret, unless a concurrent request has replaced `refused_secret` already.
    pub fn replace_secret(&self, refused_secret: &Arc<AwsCredential>) {
        let file_secret = self.file.get_value();
        let Secrets { active, previous } = &mut *self.lock_secrets();
        if active == refused_secret {
            let next_secret = if file_secret == *active { previous.clone() } else { file_secret };
            *previous = mem::replace(active, next_secret);
        }
    }
}

impl fmt::Debug for SecretProvider {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.file.fmt(formatter)
    }
}

#[async_trait]
impl CredentialProvider for SecretProvider {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        Ok(self.get_active_secret())
    }
}
