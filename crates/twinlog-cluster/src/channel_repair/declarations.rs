//! Declares a ledger again in a group whose forced recovery has lost its declaration (X24).

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use twinlog_proto::v1::{self as api, ledgers_request::Change};

use super::GroupCaller;
use super::reader::{CONCURRENT_CALL_COUNT, GroupView};

/// Returns each unchecked group with each prefix that it lacks, and that some group and every checked group has.
pub(super) fn list_lost_declarations(groups: &BTreeMap<u32, GroupView>) -> Vec<(u32, Bytes)> {
    let mut prefixes: BTreeSet<_> = groups.values().flat_map(|view| &view.ledger_prefixes).collect();
    // Otherwise the declaration has never succeeded, or its removal has begun.
    prefixes.retain(|prefix| groups.values().all(|view| view.is_unchecked() || view.ledger_prefixes.contains(prefix)));
    let pairs = groups.iter().flat_map(|(group, view)| {
        prefixes
            .iter()
            .filter(|prefix| !view.ledger_prefixes.contains(prefix))
            .map(|prefix| (*group, (*prefix).clone()))
    });
    pairs.collect()
}

/// `declarations` are in ascending order of group.
pub(super) async fn repeat_declarations(
    caller: &impl GroupCaller,
    declarations: &[(u32, Bytes)],
) -> Result<(), api::Error> {
    let declare_in_group = async |declarations: &[(u32, Bytes)]| {
        let request = api::LedgersRequest { group: declarations[0].0, ..Default::default() };
        let mut reply = api::LedgersReply::try_from(caller(request.group, request.clone().into()).await)?;
        for (group, prefix) in declarations {
            let (change, version) = (Some(Change::Add(prefix.clone())), reply.version);
            reply =
                caller(*group, api::LedgersRequest { change, version, ..request.clone() }.into()).await.try_into()?;
        }
        Ok(())
    };
    let groups = stream::iter(declarations.chunk_by(|first, second| first.0 == second.0));
    groups.map(declare_in_group).buffer_unordered(CONCURRENT_CALL_COUNT).try_collect().await
}
