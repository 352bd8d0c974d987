//! The cluster metadata on this node. Everything reads [`MetadataCache`], and only [`MetadataSync`] changes it.

mod access_list_requests;
mod access_lists;
mod cache;
pub(crate) mod files;
mod former_identity;
mod generations;
mod peer_access_lists;
mod record_counters;
mod sync;
mod validation;

pub(crate) use self::{
    cache::MetadataCache,
    former_identity::revoke_former_identities,
    generations::record_generations,
    peer_access_lists::fetch_peer_access_lists,
    record_counters::read_record_counters,
    sync::{Generations, MetadataSync},
};
