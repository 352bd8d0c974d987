//! What a caller may do and see, by the role and the name of its certificate, and the log of administrative actions.
//!
//! The node to which a client connects decides, and forwards the call under its own certificate. The matches here name
//! every request and reply, so a new one does not compile until it is classified.

mod admin_log;
mod pages;
mod replies;
mod requests;
mod restriction;
#[cfg(test)]
mod tests;
mod visible_metadata;

pub(crate) use self::admin_log::{describe_admin_request, describe_call, log_metadata_edit};
pub(crate) use self::replies::{ReplyFilter, filter_status};
pub(crate) use self::requests::{authorize_admin_request, authorize_call, get_admin_permission};
pub(crate) use self::visible_metadata::VisibleMetadata;
