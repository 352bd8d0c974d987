//! The JSON documents of a backup. Those that every restore needs are *mirrored*: each has a copy, which is written after it.

use anyhow::{Context, Result, anyhow, bail};
use serde::{Serialize, de::DeserializeOwned};

use crate::checksum::{decode_document, encode_document};
use crate::store::BackupStore;

/// Returns the JSON document `name`, or `None` if it does not exist.
pub(crate) async fn read_document<T: DeserializeOwned>(store: &BackupStore, name: &str) -> Result<Option<T>> {
    let document = store.read_object(name).await?.map(|contents| decode_document(&contents));
    document.transpose().with_context(|| format!("{} is corrupt", store.get_url(name)))
}

fn get_copy_name(name: &str) -> String {
    name.replace(".json", ".copy.json")
}

/// Returns the document `name`, or its copy if it is corrupt or missing. Returns `None` if neither exists.
pub(crate) async fn read_mirrored_document<T: DeserializeOwned>(store: &BackupStore, name: &str) -> Result<Option<T>> {
    match read_existing_mirrored_document(store, name).await? {
        None => read_document(store, &get_copy_name(name)).await,
        document => Ok(document),
    }
}

/// Like [`read_mirrored_document`], but returns `None` after one request if `name` is missing.
pub(crate) async fn read_existing_mirrored_document<T: DeserializeOwned>(
    store: &BackupStore,
    name: &str,
) -> Result<Option<T>> {
    let Some(contents) = store.read_object(name).await? else { return Ok(None) };
    let document = match decode_document(&contents) {
        Ok(document) => Ok(document),
        Err(error) => read_document(store, &get_copy_name(name)).await.ok().flatten().ok_or(error),
    };
    document.map(Some).with_context(|| format!("{} is corrupt", store.get_url(name)))
}

pub(crate) async fn write_mirrored_document(store: &BackupStore, name: &str, document: &impl Serialize) -> Result<()> {
    store.replace_with_reserve(name, encode_document(document)).await?;
    store.replace_with_reserve(&get_copy_name(name), encode_document(document)).await
}

/// Fails if `name` or its copy is corrupt, or if only the copy exists. The error names `repair_command` if that can help.
pub(crate) async fn check_mirrored_document<T: DeserializeOwned>(
    store: &BackupStore,
    name: &str,
    repair_command: &str,
) -> Result<()> {
    if read_mirrored_document::<T>(store, name).await?.is_some() && store.read_object(name).await?.is_none() {
        bail!("{} is missing. `twinlog backup {repair_command}` restores it from its copy", store.get_url(name));
    }
    for name in [name, &get_copy_name(name)] {
        if let Some(Err(error)) = store.read_object(name).await?.map(|contents| decode_document::<T>(&contents)) {
            let url = store.get_url(name);
            return Err(anyhow!(
                "{url} is corrupt: {error:#}. `twinlog backup {repair_command}` restores it from the other copy"
            ));
        }
    }
    Ok(())
}

/// Restores `name` from its copy if it is corrupt or missing, and otherwise makes the copy equal to it. Release 0.5 wrote no copy.
pub(crate) async fn repair_mirrored_document<T: DeserializeOwned>(store: &BackupStore, name: &str) {
    let copy_name = get_copy_name(name);
    let repair = async {
        let Some(contents) = store.read_object(name).await? else {
            let copy = store.read_object(&copy_name).await?.filter(|copy| decode_document::<T>(copy).is_ok());
            let Some(copy) = copy else { return Ok(()) };
            return store.create_object(name, copy).await.map(drop);
        };
        match store.read_object(&copy_name).await? {
            Some(copy) if copy == contents => Ok(()),
            _ if decode_document::<T>(&contents).is_ok() => store.replace_object(&copy_name, contents).await,
            Some(copy) if decode_document::<T>(&copy).is_ok() => store.replace_object(name, copy).await,
            _ => Ok(()),
        }
    };
    if let Err(error) = repair.await {
        tracing::warn!(problem = format!("{error:#}"), "cannot repair a document of the backup");
    }
}
