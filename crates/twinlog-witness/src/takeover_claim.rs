//! The key that names the rack which takes over in a cut.

use std::time::Duration;

use tokio::time::timeout;
use twinlog_consensus::RegisterVersion;

use crate::{
    Key, Operation, Outcome, StoreError, TakeoverClaim, TakeoverReading, TakeoverRequest, ValueVersion, Witness,
    backend::create_timeout_error,
    codec::{decode_value, encode_bound_value},
};

/// The shard repeats a call sooner, and still accepts its late reply.
const CALL_TIMEOUT: Duration = Duration::from_secs(30);

impl Witness {
    /// Makes one attempt at `request`. Returns `None` after a failure, which a write may outlast.
    pub async fn execute_takeover_call(&self, request: TakeoverRequest) -> Option<TakeoverReading> {
        let result = timeout(CALL_TIMEOUT, self.call_takeover_key(request)).await;
        let result = result.unwrap_or_else(|_| Err(create_timeout_error(CALL_TIMEOUT)));
        result.inspect_err(|error| tracing::warn!(%error, "a call on the key `takeover` failed")).ok()
    }

    async fn call_takeover_key(&self, request: TakeoverRequest) -> Result<TakeoverReading, StoreError> {
        let key = Key::Named("takeover".into());
        let (mut operation, written_claim) = match request {
            TakeoverRequest::Read => (Operation::Read, None),
            TakeoverRequest::Write { expected_version, claim } => {
                let value = encode_bound_value(&key, &(&claim.rack, claim.writer, claim.unix_ms));
                let expected_version = expected_version.map(|version| ValueVersion(version.0));
                (Operation::new_conditional_write(expected_version, value), Some(claim))
            }
        };
        let convert_version = |version: ValueVersion| Some(RegisterVersion(version.0));
        loop {
            match self.get_store().execute(vec![(key.clone(), operation.clone())]).await?.pop() {
                Some(Outcome::Found(stored)) => {
                    let fields = decode_value(&key, &stored.value).ok();
                    let claim = fields.map(|(rack, writer, unix_ms)| TakeoverClaim { rack, writer, unix_ms });
                    return Ok(TakeoverReading { version: convert_version(stored.version), claim });
                }
                Some(Outcome::Absent) => return Ok(TakeoverReading::default()),
                Some(Outcome::Written(version)) => {
                    return Ok(TakeoverReading { version: convert_version(version), claim: written_claim });
                }
                Some(Outcome::Conflict) if operation != Operation::Read => operation = Operation::Read,
                Some(Outcome::Unknown(error)) => return Err(error),
                Some(Outcome::Conflict) | None => return Err(StoreError::new_mismatch()),
            }
        }
    }
}
