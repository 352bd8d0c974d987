//! The procedures behind the operator's commands.

mod access;
pub(crate) mod editor;
pub(crate) mod init;
pub(crate) mod recovery;
pub(crate) mod retention;
pub(crate) mod store_rebuild;
pub(crate) mod upgrade;
