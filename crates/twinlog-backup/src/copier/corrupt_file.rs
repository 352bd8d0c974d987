//! Continues a log chain whose last file is corrupt.
//!
//! The next file has no rows. It repeats the manifest from before the corrupt file, and ends every series. So each group is
//! copied again, and no later snapshot needs the corrupt file.

use anyhow::Result;

use crate::chain::{Chain, ChainState};
use crate::item::GroupItems;
use crate::manifest_extension::SkippedFile;
use crate::part::Part;

/// Moves the head of the log `chain` past its file if that fails its checksum. Returns whether it did.
pub(super) async fn skip_corrupt_file(chain: &Chain) -> Result<bool> {
    let Some((number, checksum)) = chain.find_corrupt_head_file().await? else { return Ok(false) };
    let mut corrupt_state: ChainState =
        if number == 1 { chain.create_empty_state() } else { chain.read_file(number - 1).await?.into() };
    (corrupt_state.manifest.file_id.number, corrupt_state.checksum) = (number, checksum);
    let mut manifest = corrupt_state.create_next_manifest();
    for group in &mut manifest.groups {
        group.series.push(group.series.last().copied().unwrap_or_default().create_placeholder());
    }
    let pending_groups = chain.groups.clone().collect();
    manifest.extension.skipped_file = Some(SkippedFile { number, pending_groups, required_time: 0 });
    if chain.create_file(manifest, GroupItems::new()).await?.is_some() {
        tracing::warn!(url = chain.get_file_url(number), "the last file is corrupt, so its groups are copied again");
    }
    // Another copier can have created the file, also before the corruption.
    let state: ChainState = chain.read_file(number + 1).await?.into();
    chain.check_predecessor(&corrupt_state, &state.manifest)?;
    chain.write_head(&state, 0, Part::WHOLE).await.map(|()| true)
}
