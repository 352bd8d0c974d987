//! The grants of certificate names: their evaluation and their merge.

use bytes::Bytes;

use crate::v1::{AccessList, AccessOperation, ClusterMetadata, Grant};

/// The name whose list applies to every `client` and `read-only` certificate without one.
pub const DEFAULT_ACCESS_NAME: &str = "*";

impl AccessOperation {
    /// Every operation that can be granted.
    pub const ALL: [Self; 9] = [
        Self::Read,
        Self::Write,
        Self::Credit,
        Self::Debit,
        Self::TransferIn,
        Self::TransferOut,
        Self::Cursor,
        Self::Id,
        Self::Manage,
    ];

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
            Self::Id => "id",
            Self::Manage => "manage",
        }
    }

    /// Returns whether a grant of this operation allows `other`.
    pub fn includes_operation(self, other: Self) -> bool {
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

    /// Returns whether the name may change keys, but use no idempotency key and open no hold.
    pub fn lacks_id_grant(&self) -> bool {
        let is_granted = |operation| self.iterate_prefixes(operation).next().is_some();
        (is_granted(AccessOperation::TransferIn) || is_granted(AccessOperation::TransferOut))
            && !is_granted(AccessOperation::Id)
    }

    /// Iterates over the grants, each with a version at or after the edit that has last granted it.
    pub fn iterate_versioned_grants(&self) -> impl Iterator<Item = (&Grant, u64)> {
        self.grants.iter().zip(self.grant_versions.iter().copied().chain(std::iter::repeat(self.version)))
    }

    /// Returns the later of the two lists, without the grants that the earlier one has withdrawn. A list counts as the
    /// withdrawal of each earlier grant that it lacks (journal/cluster/metadata-merge.md).
    fn merge_with(&self, other: &Self) -> Self {
        let get_order = |list: &Self| (list.version, !list.removed);
        let [earlier, later] = if get_order(other) > get_order(self) { [self, other] } else { [other, self] };
        let (grants, mut grant_versions): (_, Vec<_>) = (later.iterate_versioned_grants())
            .filter(|(grant, version)| *version > earlier.version || earlier.grants.contains(grant))
            .map(|(grant, version)| (grant.clone(), version))
            .unzip();
        grant_versions.truncate(later.grant_versions.len());
        Self { grants, grant_versions, ..*later }
    }
}

impl ClusterMetadata {
    /// Returns the size that counts toward [`crate::limits::MAX_ACCESS_LIST_BYTES`].
    pub fn count_access_list_bytes(&self) -> usize {
        let lists = self.access_lists.iter().filter(|(_, list)| !list.removed);
        lists.map(|(name, list)| name.len() + prost::encoding::message::encoded_len_repeated(1, &list.grants)).sum()
    }

    /// Applies the edits of access lists that only `older` has, so that a loss in the store undoes no withdrawal.
    pub fn merge_access_lists(&mut self, older: &Self) {
        for (name, older_list) in &older.access_lists {
            match self.access_lists.get_mut(name) {
                Some(list) if list != older_list => *list = list.merge_with(older_list),
                None if self.pruned_access_version == 0 || older_list.version > self.pruned_access_version => {
                    self.access_lists.insert(name.clone(), older_list.clone());
                }
                _ => {}
            }
        }
    }

    /// Returns the list of `name`, unless only the role limits that name.
    pub fn find_access_list(&self, name: &str) -> Option<&AccessList> {
        self.access_lists.get(name).filter(|list| !list.removed)
    }
}
