//! Process plumbing shared by nodes, witness processes and clients.
//!
//! A [`Network`] holds the TLS credentials and the [`FaultInjector`] of a process, and creates its listeners,
//! connections and gRPC channels. The layers of a [`Connection`] are TCP, injected faults, and TLS.

mod accept_queue;
#[cfg(feature = "program")]
mod certificates;
mod config;
mod connection;
mod connection_limits;
mod credentials;
mod crypto;
mod error;
pub mod fault;
mod grpc;
mod handshake;
mod listener;
#[cfg(feature = "program")]
mod log_writer;
#[cfg(feature = "program")]
mod logging;
mod network;
mod node_identity;
mod pem;
mod process;
mod remote_certificates;
mod resolver;
mod revocation_check;
#[cfg(feature = "program")]
mod revocation_list;
mod role;
mod runtime;
mod socket;
mod tickets;
#[cfg(feature = "program")]
mod timer;
mod tls;
mod trust;
mod validity;
mod verifier;

#[cfg(feature = "program")]
pub use certificates::CertificateAuthority;
#[cfg(feature = "program")]
pub use config::load_toml_file;
pub use config::parse_address;
pub use connection::{Connection, ConnectionInfo};
pub use connection_limits::ConnectionLimits;
pub use error::NetError;
pub use fault::FaultInjector;
pub use grpc::{
    MAX_STREAMS_PER_CONNECTION, PROGRESS_HEADER, SERVER_KEEPALIVE_INTERVAL, USER_AGENT, create_grpc_server,
    create_http2_client, create_http2_server, get_connection_info, require_permission, split_into_frames,
};
pub use handshake::HANDSHAKE_TIMEOUT;
pub use listener::Listener;
#[cfg(feature = "program")]
pub use logging::{LogFormat, LogOptions, finish_logging, initialize_logging, install_panic_hook};
pub use network::Network;
pub use node_identity::{IdentityMismatch, NodeIdentity};
pub use process::{listen_for_server_signals, listen_for_termination, raise_open_file_limit};
pub use role::{Permission, PermissionDenied, Role};
pub use runtime::BackgroundRuntime;
#[cfg(feature = "program")]
pub use timer::PreciseTimer;
pub use tls::{ServerIdentity, TlsOptions};
pub use trust::create_client_config;
