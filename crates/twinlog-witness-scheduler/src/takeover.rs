//! The calls on the key that names the rack which takes over in a cut. No safety rule depends on that key.

use twinlog_consensus::{NodeId, RegisterVersion};

/// The value of the key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TakeoverClaim {
    pub rack: String,
    pub writer: NodeId,
    /// The writer's wall clock, by which the claim of an earlier cut expires.
    pub unix_ms: u64,
}

/// One call on the key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TakeoverRequest {
    Read,
    /// Writes `claim` if the key has `expected_version`, or is absent if that is `None`.
    Write {
        expected_version: Option<RegisterVersion>,
        claim: TakeoverClaim,
    },
}

/// The state of the key after a call, whether or not that has written it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TakeoverReading {
    /// `None` if the key is absent.
    pub version: Option<RegisterVersion>,
    /// `None` if the key is absent or its value is invalid.
    pub claim: Option<TakeoverClaim>,
}
