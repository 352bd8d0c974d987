//! The grants of certificate names: their evaluation and their edits.

use bytes::Bytes;
use prost::Message;

use crate::v1::{AccessList, AccessOperation, ClusterMetadata, Grant};

/// The name whose list applies to every `client` and `read-only` certificate without one.
pub const DEFAULT_ACCESS_NAME: &str = "*";

impl AccessOperation {
    /// Every operation that can be granted.
    pub const ALL: [Self; 7] =
        [Self::Read, Self::Write, Self::Credit, Self::Debit, Self::TransferIn, Self::TransferOut, Self::Cursor];

    /// Returns the name on the command line.
    pub fn get_short_name(self) -> &'static str {
        match self {
            Self::Unspecified => "unspecified",
            Self::Read => "read",
            Self::Write => "write",
            Self::Credit => "credit",
            Self::Debit => "debit",
            Self::TransferIn => "transfer-in",
            Self::TransferOut => "transfer-out",
            Self::Cursor => "cursor",
        }
    }

    fn includes_operation(self, other: Self) -> bool {
        self == other
            || matches!(
                (self, other),
                (Self::Write, Self::Credit | Self::Debit)
                    | (Self::Write | Self::Credit, Self::TransferIn)
                    | (Self::Write | Self::Debit, Self::TransferOut)
            )
    }
}

impl Grant {
    pub fn new(operation: AccessOperation, prefix: impl Into<Bytes>) -> Self {
        Self { operation: operation.into(), prefix: prefix.into() }
    }
}

impl AccessList {
    /// Iterates over the prefixes on which the grants allow `operation`.
    pub fn iterate_prefixes(&self, operation: AccessOperation) -> impl Iterator<Item = &Bytes> {
        let grants = self.grants.iter().filter(move |grant| grant.operation().includes_operation(operation));
        grants.map(|grant| &grant.prefix)
    }

    /// Returns whether the grants allow `operation` on `key`, and so on every key that starts with it.
    pub fn allows_operation(&self, operation: AccessOperation, key: &[u8]) -> bool {
        self.iterate_prefixes(operation).any(|prefix| key.starts_with(prefix))
    }
}

impl ClusterMetadata {
    /// Returns the size that counts toward [`crate::limits::MAX_ACCESS_LIST_BYTES`].
    pub fn count_access_list_bytes(&self) -> usize {
        self.access_lists.iter().map(|(name, list)| name.len() + list.encoded_len()).sum()
    }

    /// Returns the list of `name`, unless only the role limits that name.
    pub fn find_access_list(&self, name: &str) -> Option<&AccessList> {
        self.access_lists.get(name).filter(|list| !list.removed)
    }
}
