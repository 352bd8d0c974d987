//! Roles, and what each may do.

use std::fmt;

/// The parent domain of the names that state roles.
pub(crate) const ROLE_DOMAIN: &str = "twinlog.internal";

/// The role of a certificate. The certificate states it as a DNS subject alternative name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(feature = "program", derive(clap::ValueEnum))]
pub enum Role {
    /// Gets, reads and subscribes.
    ReadOnly,
    /// Also appends.
    Client,
    /// Reads, and keeps history from being trimmed until it is archived.
    Archiver,
    /// Also trims, runs operator commands and uses the witness store.
    Operator,
    /// A storage node.
    Node,
    /// A process of the CAS service.
    Witness,
}

/// A class of requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Permission {
    /// Every read, the status of a node, and the calls on cursors that are not holding.
    Read,
    /// Append.
    Append,
    /// Trim. Nodes have it in order to forward an operator's call.
    Trim,
    /// Creating, moving and deleting a holding cursor.
    HoldHistory,
    /// Admin calls that read any replica, or make a node use its witness store.
    Inspect,
    /// Admin calls that change state.
    Administer,
    /// Distributing cluster metadata to nodes.
    UpdateMetadata,
    /// Connecting to a node's peer listener.
    Replicate,
    /// Reading, writing and probing the witness store.
    UseWitness,
    /// The replication calls among the processes of the CAS service.
    ReplicateWitness,
}

/// A request that the role of the caller's certificate does not allow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the certificate has the role {role}, which lacks the permission {permission:?}")]
pub struct PermissionDenied {
    pub role: Role,
    pub permission: Permission,
}

impl Role {
    /// Every role.
    pub const ALL: [Self; 6] =
        [Self::ReadOnly, Self::Client, Self::Archiver, Self::Operator, Self::Node, Self::Witness];

    /// Returns the subject alternative name that gives a certificate this role.
    pub fn get_dns_name(self) -> String {
        format!("{self}.{ROLE_DOMAIN}")
    }

    /// Returns whether this role may make the requests of `permission`.
    pub fn has_permission(self, permission: Permission) -> bool {
        match permission {
            Permission::Read => self != Self::Witness,
            Permission::Append => matches!(self, Self::Client | Self::Operator | Self::Node),
            Permission::Trim | Permission::Inspect | Permission::UpdateMetadata | Permission::UseWitness => {
                matches!(self, Self::Operator | Self::Node)
            }
            Permission::HoldHistory => matches!(self, Self::Archiver | Self::Operator | Self::Node),
            Permission::Administer => self == Self::Operator,
            Permission::Replicate => self == Self::Node,
            Permission::ReplicateWitness => self == Self::Witness,
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::ReadOnly => "read-only",
            Self::Client => "client",
            Self::Archiver => "archiver",
            Self::Operator => "operator",
            Self::Node => "node",
            Self::Witness => "witness",
        })
    }
}
