//! The witness of twinlog: one compare-and-swap register per group in an external store.
//!
//! - [`RegisterScheduler`] and [`ProbeScheduler`] decide when a node calls the store. They do no
//!   I/O and read no clock, so the shard owns them.
//! - [`Witness`] executes their batches and probes, and stores the cluster metadata.
//! - [`Store`] is the key-value interface that each backend implements.

mod backend;
mod codec;
mod config;
mod connect;
mod error;
mod store;
mod store_clock;
mod takeover_claim;
mod witness;

pub use backend::s3::{CheckedConnector, ContentDigest, RedactingConnector, has_s3_credentials, install_tls_provider};
pub use backend::{
    MemoryStore,
    cas::{self, get_cas_process_status},
    etcd::{EtcdMember, MemberRevision, StoreMember},
};
pub use config::{Backend, WitnessArgs, WitnessConfig};
pub use error::WitnessError;
pub use store::{
    Key, Operation, Outcome, Store, StoreError, StoredValue, UNKNOWN_TERM, ValueVersion, is_identity_path,
    is_record_path,
};
pub use twinlog_proto::v1::WitnessStatus as ProcessStatus;
pub use twinlog_witness_scheduler::*;
pub use witness::{DirectoryRecord, MetadataSummary, StoredMetadata, Witness};
