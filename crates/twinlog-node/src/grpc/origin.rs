//! Tells a forwarding node from a client, and refuses the calls of one that may have dropped a field.
//!
//! A node that is lost during an upgrade can return with its old release and metadata. It still accepts calls, and
//! forwards them without the fields that it does not know, such as an idempotency key.

use http::{HeaderMap, header::USER_AGENT};
use twinlog_net::Role;
use twinlog_proto::{
    format::FormatVersion,
    v1::{ClusterMetadata, Error, ErrorCode, call::Request},
};

/// In a user agent, this precedes `NODE_ID.NEWEST_FORMAT_VERSION`.
const NODE_PRODUCT_PREFIX: &str = "twinlog-node/";
/// The whole user agent of releases 0.1.0 and 0.2.0.
const EARLY_RELEASE_USER_AGENT: &str = "tonic/0.14.11";

/// The kind of program that has opened a `Batch` stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Origin {
    Client,
    Node {
        node_id: u32,
        newest_format_version: u32,
    },
    /// A program before release 0.3 with a node's certificate.
    UnidentifiedNode,
    /// A program with [`EARLY_RELEASE_USER_AGENT`] and without TLS: such a node, or a client with the same library.
    UnidentifiedProgram,
}

/// Returns the user agent of the streams on which a node forwards.
pub(super) fn create_node_user_agent(node_id: u32) -> String {
    format!("{} {NODE_PRODUCT_PREFIX}{node_id}.{}", twinlog_net::USER_AGENT, FormatVersion::NEWEST)
}

impl Origin {
    pub fn from_request(headers: &HeaderMap, role: Option<Role>) -> Self {
        let user_agent = headers.get(USER_AGENT).and_then(|value| value.to_str().ok()).unwrap_or_default();
        let node = user_agent.split(' ').find_map(|product| {
            let (node_id, version) = product.strip_prefix(NODE_PRODUCT_PREFIX)?.split_once('.')?;
            Some(Self::Node { node_id: node_id.parse().ok()?, newest_format_version: version.parse().ok()? })
        });
        match node {
            Some(node) => node,
            None if role == Some(Role::Node) && !user_agent.starts_with("twinlog/") => Self::UnidentifiedNode,
            None if role.is_none() && user_agent == EARLY_RELEASE_USER_AGENT => Self::UnidentifiedProgram,
            None => Self::Client,
        }
    }

    /// Fails if `request` comes from a node that `metadata` does not list, or whose release is older than its format.
    pub fn check_request(self, request: &Request, metadata: &ClusterMetadata) -> Result<(), Error> {
        let format_version = metadata.format_version;
        let cause = match self {
            Self::Node { node_id, .. } if metadata.find_node(node_id).is_none() => {
                format!("node {node_id}, which is not a member of the cluster")
            }
            Self::Node { node_id, newest_format_version } if newest_format_version < format_version => {
                format!("node {node_id}, whose release does not support the cluster's format version {format_version}")
            }
            Self::UnidentifiedNode if request.get_no_forward() && format_version > 2 => {
                format!("a node whose release does not support the cluster's format version {format_version}")
            }
            Self::UnidentifiedNode if format_version == 2 && may_be_from_first_release(request) => {
                "a node of release 0.1, or of release 0.2 for a certificate without a common name".into()
            }
            Self::UnidentifiedProgram
                if format_version > 2
                    && matches!(request, Request::Append(append) if append.no_forward && !append.is_deduplicated()) =>
            {
                format!(
                    "a node before release 0.3, by its user agent {EARLY_RELEASE_USER_AGENT} (a client must set another)"
                )
            }
            _ => return Ok(()),
        };
        let message = format!("the call was forwarded by {cause}; send it to another node");
        Err(Error::not_applied(ErrorCode::ForwardingRefused, message))
    }
}

/// Returns whether release 0.1 may have forwarded `request`. Release 0.2 adds the name of the client's certificate.
fn may_be_from_first_release(request: &Request) -> bool {
    matches!(request, Request::Append(append) if append.no_forward && append.writer.is_empty() && append.idempotency_key.is_empty())
}
