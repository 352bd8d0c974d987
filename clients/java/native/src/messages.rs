//! The messages of `binding.proto`, and conversions from the client's types.

#![allow(clippy::large_enum_variant, reason = "generated code")]

use twinlog_client::{self as api, CallResult};
use twinlog_proto::v1::CallReply;

include!(concat!(env!("OUT_DIR"), "/twinlog.client.rs"));

impl From<CallResult> for Completion {
    fn from(result: CallResult) -> Self {
        Self { reply: Some(CallReply { id: 0, result: Some(result) }), ..Self::default() }
    }
}

impl From<api::Error> for Completion {
    fn from(error: api::Error) -> Self {
        CallResult::Error(error).into()
    }
}

impl From<Snapshot> for Completion {
    fn from(snapshot: Snapshot) -> Self {
        Self { snapshot: Some(snapshot), ..Self::default() }
    }
}

impl From<api::GroupSnapshot> for GroupSnapshot {
    fn from(group: api::GroupSnapshot) -> Self {
        let api::GroupSnapshot { generation, end_offset, records, holds, credits_in_transit, .. } = group;
        Self { generation, end_offset, records, holds, credits_in_transit }
    }
}

impl From<api::TrialBalance> for TrialBalance {
    fn from(sums: api::TrialBalance) -> Self {
        Self {
            account_count: sums.account_count,
            balance_sum: sums.balance_sum.to_string(),
            held_sum: sums.held_sum.to_string(),
            rejected_sum: sums.rejected_sum.to_string(),
            in_transit_sum: sums.in_transit_sum.to_string(),
            total: sums.compute_total().to_string(),
        }
    }
}
