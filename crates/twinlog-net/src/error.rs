//! Errors of process set-up.

use std::{io, net::SocketAddr, path::PathBuf};

/// An invalid option or file, or a listener that cannot be created. Each message includes its cause.
#[derive(Debug, thiserror::Error)]
pub enum NetError {
    #[error("cannot start logging: {0}")]
    StartLogging(std::io::Error),
    #[error("cannot read {path}: {cause}")]
    ReadFile { path: PathBuf, cause: io::Error },
    #[error("cannot write {path}: {cause}")]
    WriteFile { path: PathBuf, cause: io::Error },
    #[error("invalid file {path}: {reason}")]
    InvalidFile { path: PathBuf, reason: String },
    #[error("invalid address {address:?}: {reason}; expected HOST:PORT")]
    InvalidAddress { address: String, reason: String },
    #[error("cannot listen on {address}: {cause}")]
    Listen { address: String, cause: io::Error },
    #[error(
        "refusing to listen on {address} without TLS, because it is not a loopback address: \
         set --tls-ca, --tls-cert and --tls-key, or --insecure to let any host read and write"
    )]
    InsecureListener { address: SocketAddr },
    #[error("invalid TLS settings: {0}")]
    InvalidTls(String),
    #[error("invalid log level {level:?}: {reason}")]
    InvalidLogLevel { level: String, reason: String },
    #[error("fault_file is set, but this binary was built without the feature `tools`, and cannot inject faults")]
    NoFaultInjection,
    #[error("cannot install a signal handler: {0}")]
    Signal(io::Error),
}
