//! The access list of one caller.

use twinlog_net::{ConnectionInfo, Role};
use twinlog_proto::DEFAULT_ACCESS_NAME;
use twinlog_proto::v1::{AccessList, AccessOperation, ClusterMetadata, Error, ErrorCode};

/// The access list that restricts a caller.
#[derive(Clone, Copy)]
pub(super) struct Restriction<'a> {
    name: &'a str,
    pub list: &'a AccessList,
}

impl<'a> Restriction<'a> {
    /// Returns `None` if only its role limits the client of `connection`.
    #[inline]
    pub fn find(connection: &'a ConnectionInfo, metadata: &'a ClusterMetadata) -> Option<Self> {
        let name = connection.certificate_name.as_deref().unwrap_or_default();
        let list = match connection.role? {
            Role::Node => None,
            Role::Operator => metadata.find_access_list(name),
            _ => metadata.find_access_list(name).or_else(|| metadata.find_access_list(DEFAULT_ACCESS_NAME)),
        };
        Some(Self { name, list: list? })
    }

    pub fn may_read(self, key: &[u8]) -> bool {
        self.list.allows_operation(AccessOperation::Read, key)
    }

    /// Fails unless `operation` is granted on `key`, which is in `field` of the request.
    pub fn require_grant(
        self,
        operation: AccessOperation,
        key: &[u8],
        field: impl std::fmt::Display,
    ) -> Result<(), Error> {
        if self.list.allows_operation(operation, key) { Ok(()) } else { Err(self.create_error(operation, field)) }
    }

    pub fn require_any_grant(self, operation: AccessOperation) -> Result<(), Error> {
        self.list.iterate_prefixes(operation).next().map(drop).ok_or_else(|| self.create_error(operation, "any prefix"))
    }

    #[cold]
    fn create_error(self, operation: AccessOperation, field: impl std::fmt::Display) -> Error {
        let (name, operation) = (self.name, operation.get_short_name());
        let message = format!("the certificate name {name:?} has no grant of {operation} for {field}");
        Error::not_applied(ErrorCode::PermissionDenied, message)
    }
}
