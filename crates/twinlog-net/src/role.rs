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
    /// Also trims, runs operator commands and uses the witness store.
    Operator,
    /// A storage node.
    Node,
    /// A process of the CAS service.
    Witness,
    /// A relay, which only probes the CAS service and reads its node records.
    Relay,
}

/// A class of requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Permission {
    /// The reads of the Log service, the metadata and the status.
    Read,
    /// Append.
    Append,
    /// Trim, Seal, Reconcile and changes of holding cursors. Nodes have it in order to forward an operator's call.
    Trim,
    /// The other Admin calls that change nothing, and the access lists. Nodes have it in order to run the placement controller.
    Inspect,
    /// Admin calls that change state.
    Administer,
    /// Distributing cluster metadata to nodes.
    UpdateMetadata,
    /// Connecting to a node's peer listener, and delivering credits.
    Replicate,
    /// Reading, writing and probing the witness store. The role `relay` may probe and read node records without it.
    UseWitness,
    /// The replication calls among the processes of the CAS service.
    ReplicateWitness,
}

impl Permission {
    fn get_error_suffix(self) -> &'static str {
        if self == Self::Trim {
            ": holding cursors, trims, snapshots, reconciliations and changes of ledgers need the role operator"
        } else {
            ""
        }
    }
}

/// A request that the role of the caller's certificate does not allow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the certificate has the role {role}, which lacks the permission {permission:?}{}", permission.get_error_suffix())]
pub struct PermissionDenied {
    pub role: Role,
    pub permission: Permission,
}

impl Role {
    /// Every role.
    pub const ALL: [Self; 6] = [Self::ReadOnly, Self::Client, Self::Operator, Self::Node, Self::Witness, Self::Relay];

    /// Returns the subject alternative name that gives a certificate this role.
    pub fn get_dns_name(self) -> String {
        format!("{self}.{ROLE_DOMAIN}")
    }

    /// Returns whether this role may make the requests of `permission`.
    pub fn has_permission(self, permission: Permission) -> bool {
        match permission {
            Permission::Read => !matches!(self, Self::Witness | Self::Relay),
            Permission::Append => matches!(self, Self::Client | Self::Operator | Self::Node),
            Permission::Trim | Permission::Inspect | Permission::UpdateMetadata | Permission::UseWitness => {
                matches!(self, Self::Operator | Self::Node)
            }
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
            Self::Operator => "operator",
            Self::Node => "node",
            Self::Witness => "witness",
            Self::Relay => "relay",
        })
    }
}
