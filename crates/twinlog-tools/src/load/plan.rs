//! The description of a load, which is sent to each load machine.

use std::{ops::Range, sync::Arc};

use prost::Message;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use twinlog_proto::v1::ClusterMetadata;

use crate::{transfer::Accounts, workload::Workload};

pub const MAX_THREADS_PER_CLIENT: u32 = 8;

/// What a stream knows about a group.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct GroupCursor {
    pub start_offset: u64,
    pub end_offset: u64,
    pub generation: u64,
}

/// Everything that determines one machine's share of a load.
#[derive(Clone, Serialize, Deserialize)]
pub struct LoadPlan {
    pub workload: Workload,
    #[serde(serialize_with = "serialize_metadata", deserialize_with = "deserialize_metadata")]
    pub metadata: Arc<ClusterMetadata>,
    /// The state of each group before the load.
    pub cursors: Vec<GroupCursor>,
    /// The periods in which calls also go straight to both replicas.
    pub direct_periods_us: Vec<Range<u64>>,
    /// If not empty, the load goes to these bare relays instead of the cluster.
    pub relay_addresses: Vec<String>,
    /// The streams of the run take consecutive IDs from this one.
    pub first_stream_id: u32,
    pub machine_index: u32,
    pub machine_count: u32,
}

fn serialize_metadata<S: Serializer>(metadata: &ClusterMetadata, serializer: S) -> Result<S::Ok, S::Error> {
    metadata.encode_to_vec().serialize(serializer)
}

fn deserialize_metadata<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Arc<ClusterMetadata>, D::Error> {
    ClusterMetadata::decode(Vec::deserialize(deserializer)?.as_slice()).map(Arc::new).map_err(D::Error::custom)
}

impl LoadPlan {
    pub fn get_accounts(&self) -> Accounts {
        Accounts { customer_count: self.workload.load.key_count, group_count: self.metadata.groups.len() as u32 }
    }

    /// Returns the plan of a load on one machine, with no direct calls.
    pub fn new(workload: Workload, metadata: Arc<ClusterMetadata>) -> Self {
        Self {
            workload,
            metadata,
            cursors: Vec::new(),
            direct_periods_us: Vec::new(),
            relay_addresses: Vec::new(),
            first_stream_id: 0,
            machine_index: 0,
            machine_count: 1,
        }
    }
}
