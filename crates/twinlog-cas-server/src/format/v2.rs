//! What format version 2 adds to version 1.

use serde::{Deserialize, Serialize};

use super::{Versioned, v1::LogIdV1};
use crate::admission::{DirectoryState, DirectoryVersion, MarkerContents, ProcessDetails};

#[derive(Serialize, Deserialize)]
pub struct DirectoryVersionV2 {
    write_count: u64,
    nonce: u64,
    previous_nonce: u64,
}

impl Versioned for DirectoryVersion {
    type Encoded = DirectoryVersionV2;

    fn to_encoded(&self) -> DirectoryVersionV2 {
        DirectoryVersionV2 { write_count: self.write_count, nonce: self.nonce, previous_nonce: self.previous_nonce }
    }

    fn from_encoded(encoded: DirectoryVersionV2) -> Self {
        Self { write_count: encoded.write_count, nonce: encoded.nonce, previous_nonce: encoded.previous_nonce }
    }
}

#[derive(Serialize, Deserialize)]
pub struct MarkerV2 {
    service_id: Option<u64>,
    addresses_hash: u64,
    version: DirectoryVersionV2,
}

impl Versioned for MarkerContents {
    type Encoded = MarkerV2;

    fn to_encoded(&self) -> MarkerV2 {
        MarkerV2 {
            service_id: self.service_id,
            addresses_hash: self.addresses_hash,
            version: self.version.to_encoded(),
        }
    }

    fn from_encoded(encoded: MarkerV2) -> Self {
        Self {
            service_id: encoded.service_id,
            addresses_hash: encoded.addresses_hash,
            version: Versioned::from_encoded(encoded.version),
        }
    }
}

/// Follows the reply to `GetPosition`.
#[derive(Serialize, Deserialize)]
pub struct ProcessDetailsV2 {
    boot_id: u64,
    service_id: Option<u64>,
    directory: DirectoryStateV2,
    required_log_id: Option<LogIdV1>,
    known_boot_ids: [Option<u64>; 3],
}

impl Versioned for ProcessDetails {
    type Encoded = ProcessDetailsV2;

    fn to_encoded(&self) -> ProcessDetailsV2 {
        ProcessDetailsV2 {
            boot_id: self.boot_id,
            service_id: self.service_id,
            directory: self.directory.to_encoded(),
            required_log_id: self.required_log_id.to_encoded(),
            known_boot_ids: self.known_boot_ids,
        }
    }

    fn from_encoded(encoded: ProcessDetailsV2) -> Self {
        Self {
            boot_id: encoded.boot_id,
            service_id: encoded.service_id,
            directory: Versioned::from_encoded(encoded.directory),
            required_log_id: Versioned::from_encoded(encoded.required_log_id),
            known_boot_ids: encoded.known_boot_ids,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub enum DirectoryStateV2 {
    Empty,
    RolledBack,
    Unverified,
    Current,
    Admitted,
}

impl Versioned for DirectoryState {
    type Encoded = DirectoryStateV2;

    fn to_encoded(&self) -> DirectoryStateV2 {
        match self {
            Self::Empty => DirectoryStateV2::Empty,
            Self::RolledBack => DirectoryStateV2::RolledBack,
            Self::Unverified => DirectoryStateV2::Unverified,
            Self::Current => DirectoryStateV2::Current,
            Self::Admitted => DirectoryStateV2::Admitted,
        }
    }

    fn from_encoded(encoded: DirectoryStateV2) -> Self {
        match encoded {
            DirectoryStateV2::Empty => Self::Empty,
            DirectoryStateV2::RolledBack => Self::RolledBack,
            DirectoryStateV2::Unverified => Self::Unverified,
            DirectoryStateV2::Current => Self::Current,
            DirectoryStateV2::Admitted => Self::Admitted,
        }
    }
}
