//! Tells a forwarding node from a client, and rejects the programs of a release that may drop a field.
//!
//! A node that is lost during an upgrade can return with its old release and metadata. It still accepts calls, and
//! forwards them without the fields that it does not know, such as an idempotency key.

use http::{HeaderMap, header::USER_AGENT};
use tonic::Status;
use twinlog_core::ClusterVersion;
use twinlog_net::Role;
use twinlog_proto::v1::{ClusterMetadata, Error, ErrorCode, call::Request};

/// In a user agent, this precedes `NODE_ID.NEWEST_FORMAT_VERSION`.
const NODE_PRODUCT_PREFIX: &str = "twinlog-node/";
/// In a user agent, this precedes `NODE_ID`.
const CONSUMER_PRODUCT_PREFIX: &str = "twinlog-consumer/";
/// The whole user agent of releases 0.1 and 0.2.
const EARLY_RELEASE_USER_AGENT: &str = "tonic/0.14.11";

/// The kind of program that has opened a `Batch` stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Origin {
    Client,
    Node {
        node_id: u32,
        newest_format_version: u32,
    },
    /// The client with which a node serves `Consume`. It finds the leaders itself.
    Consumer {
        node_id: u32,
    },
    /// A program before release 0.3. Only a certificate tells such a node from a client.
    EarlyRelease {
        is_node: bool,
    },
}

/// Returns the user agent of the streams on which a node forwards.
pub(super) fn create_node_user_agent(node_id: u32) -> String {
    format!("{} {NODE_PRODUCT_PREFIX}{node_id}.{}", twinlog_net::USER_AGENT, ClusterVersion::NEWEST)
}

/// Returns the user agent of the streams on which a node reads for its `Consume` calls.
pub(super) fn create_consumer_user_agent(node_id: u32) -> String {
    format!("{} {CONSUMER_PRODUCT_PREFIX}{node_id}", twinlog_net::USER_AGENT)
}

/// Fails unless `metadata` lists `node_id`. No command waits until a removed node applies a withdrawal.
pub(super) fn check_membership(node_id: u32, metadata: &ClusterMetadata) -> Result<(), Error> {
    if metadata.find_node(node_id).is_some() {
        return Ok(());
    }
    let error = create_refusal(&format!("node {node_id}, which is not a member of the cluster"));
    Err(Error { metadata_version: metadata.version, ..error })
}

fn create_refusal(cause: &str) -> Error {
    Error::not_applied(
        ErrorCode::ForwardingRefused,
        format!("the call was forwarded by {cause}; send it to another node"),
    )
}

/// Rejects a request to the `Admin` service from a command or a controller before release 0.4.
pub(super) fn check_admin_release(headers: &HeaderMap) -> Result<(), Status> {
    let user_agent = get_user_agent(headers);
    if user_agent != EARLY_RELEASE_USER_AGENT && !user_agent.starts_with("twinlog/0.3.") {
        return Ok(());
    }
    Err(Status::failed_precondition(format!(
        "not applied: the user agent {user_agent:?} is that of twinlog before release 0.4; run the command of release \
         {}, or give your own program another user agent",
        env!("CARGO_PKG_VERSION")
    )))
}

fn get_user_agent(headers: &HeaderMap) -> &str {
    headers.get(USER_AGENT).and_then(|value| value.to_str().ok()).unwrap_or_default()
}

impl Origin {
    pub fn from_request(headers: &HeaderMap, role: Option<Role>) -> Self {
        let user_agent = get_user_agent(headers);
        let node = user_agent.split(' ').find_map(|product| {
            if let Some(node_id) = product.strip_prefix(CONSUMER_PRODUCT_PREFIX) {
                return Some(Self::Consumer { node_id: node_id.parse().ok()? });
            }
            let (node_id, version) = product.strip_prefix(NODE_PRODUCT_PREFIX)?.split_once('.')?;
            Some(Self::Node { node_id: node_id.parse().ok()?, newest_format_version: version.parse().ok()? })
        });
        node.unwrap_or(match role {
            Some(Role::Node) if !user_agent.starts_with("twinlog/") => Self::EarlyRelease { is_node: true },
            None if user_agent == EARLY_RELEASE_USER_AGENT => Self::EarlyRelease { is_node: false },
            _ => Self::Client,
        })
    }

    /// Fails if `request` comes from a node that `metadata` does not list, or whose release is older than its format.
    pub fn check_request(self, request: &Request, metadata: &ClusterMetadata) -> Result<(), Error> {
        if matches!(request, Request::Deliver(_)) && !matches!(self, Self::Node { .. }) {
            return Err(Error::not_applied(ErrorCode::PermissionDenied, "only a node may send the call deliver"));
        }
        if let Self::Node { node_id, .. } | Self::Consumer { node_id } = self {
            check_membership(node_id, metadata)?;
        }
        let format_version = metadata.format_version;
        let cause = match self {
            Self::Node { node_id, newest_format_version } if newest_format_version < format_version => format!(
                "node {node_id}, whose release does not support the cluster's format version {format_version} and must be upgraded"
            ),
            Self::EarlyRelease { is_node } if request.get_no_forward() && (is_node || may_have_lost_key(request)) => {
                format!(
                    "a node before release 0.3, which must be upgraded (a client must set another user agent than {EARLY_RELEASE_USER_AGENT})"
                )
            }
            _ => return Ok(()),
        };
        Err(create_refusal(&cause))
    }
}

fn may_have_lost_key(request: &Request) -> bool {
    matches!(request, Request::Append(append) if !append.is_deduplicated())
}
