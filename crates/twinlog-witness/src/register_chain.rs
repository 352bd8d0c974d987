//! Keeps a register from having two successors on a store whose compare-and-swap creates an absent key.
//!
//! If a register is deleted there, a delayed write succeeds although another has won. So each written value names its
//! position in a *chain* of successors, and counts only once a second key has recorded it for that position. A value
//! without a position, which a create or release 0.3.0 or an earlier one has written, starts a new chain.

use bytes::Bytes;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use twinlog_consensus::{GroupId, Register, RegisterRequest};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Key, Operation, Outcome, StoreError, StoredValue, Witness,
    codec::{decode_value, encode_bound_value, encode_value},
    witness::convert_call,
};

const MAX_CONCURRENT_CHECKS: usize = 16;

/// Follows the register in its stored value, where earlier releases ignore it. The order of its fields is the encoding.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct ChainPosition {
    /// The hash of the value that precedes the chain.
    chain_id: u64,
    sequence: u64,
}

/// The latest value of a chain that counts. The order of its fields is the encoding.
#[derive(PartialEq, Serialize, Deserialize)]
struct ChainHead {
    sequence: u64,
    value_hash: u64,
}

fn find_position(group_id: GroupId, value: &[u8]) -> Option<ChainPosition> {
    decode_value::<(Register, _)>(&Key::Register(group_id), value).ok().map(|(_, position)| position)
}

fn encode_successor(group_id: GroupId, previous_value: &[u8], register: &Register) -> Bytes {
    let previous = find_position(group_id, previous_value);
    let previous = previous.unwrap_or(ChainPosition { chain_id: xxh3_64(previous_value), sequence: 0 });
    encode_bound_value(
        &Key::Register(group_id),
        &(register, ChainPosition { sequence: previous.sequence + 1, ..previous }),
    )
}

impl Witness {
    /// Executes `calls` and then `extra_operations`. A write whose value does not count has an unknown outcome.
    pub(crate) async fn execute_chained_calls(
        &self,
        calls: &[(GroupId, RegisterRequest)],
        extra_operations: Vec<(Key, Operation)>,
    ) -> Result<Vec<Outcome>, StoreError> {
        let store = self.get_store();
        if store.refuses_cas_on_absent_key().await {
            return store.execute(calls.iter().map(convert_call).chain(extra_operations).collect()).await;
        }
        let operations = run_concurrently(calls.iter().map(|call| self.create_chained_operation(call)).collect()).await;
        let operations = operations.into_iter().collect::<Result<Vec<_>, _>>()?;
        let mut outcomes = store.execute([operations.clone(), extra_operations].concat()).await?;
        let checks =
            operations.iter().zip(&mut outcomes).map(|(operation, outcome)| self.check_write(operation, outcome));
        run_concurrently(checks.collect()).await;
        Ok(outcomes)
    }

    /// Replaces each found value that does not count by `Absent`, or by the later value that the register has by then.
    pub(crate) async fn check_found_registers(
        &self,
        group_ids: Vec<GroupId>,
        outcomes: &mut [Outcome],
    ) -> Result<(), StoreError> {
        if self.get_store().refuses_cas_on_absent_key().await {
            return Ok(());
        }
        let checks = group_ids.into_iter().zip(outcomes).map(|(group_id, outcome)| self.check_read(group_id, outcome));
        run_concurrently(checks.collect()).await.into_iter().collect()
    }

    async fn create_chained_operation(
        &self,
        call: &(GroupId, RegisterRequest),
    ) -> Result<(Key, Operation), StoreError> {
        let (group_id, RegisterRequest::CompareAndSwap { expected_version, register }) = call else {
            return Ok(convert_call(call));
        };
        let key = Key::Register(*group_id);
        let operation = match self.get_store().execute(vec![(key.clone(), Operation::Read)]).await?.pop() {
            Some(Outcome::Found(StoredValue { value, version })) if version.0 == expected_version.0 => {
                Operation::CompareAndSwap {
                    expected_version: version,
                    value: encode_successor(*group_id, &value, register),
                }
            }
            Some(Outcome::Unknown(error)) => return Err(error),
            _ => Operation::Read,
        };
        Ok((key, operation))
    }

    async fn check_write(&self, operation: &(Key, Operation), outcome: &mut Outcome) {
        let ((Key::Register(group_id), Operation::CompareAndSwap { value, .. }), Outcome::Written(_)) =
            (operation, &outcome)
        else {
            return;
        };
        *outcome = Outcome::Unknown(match self.record_value(*group_id, value).await {
            Ok(true) => return,
            Ok(false) => {
                StoreError::Unavailable(format!("another write of the register of group {group_id} is recorded"))
            }
            Err(error) => error,
        });
    }

    async fn check_read(&self, group_id: GroupId, outcome: &mut Outcome) -> Result<(), StoreError> {
        while let Outcome::Found(stored) = outcome
            && !self.record_value(group_id, &stored.value).await?
        {
            let current =
                self.read_value(Key::Register(group_id)).await?.filter(|current| current.value != stored.value);
            if current.is_none() {
                tracing::error!(%group_id, "a register has lost a write, and is treated as missing");
            }
            *outcome = current.map_or(Outcome::Absent, Outcome::Found);
        }
        Ok(())
    }

    /// Makes `value` the head of its chain, unless another has its position or a later one. Returns whether it counts.
    async fn record_value(&self, group_id: GroupId, value: &[u8]) -> Result<bool, StoreError> {
        let Some(ChainPosition { chain_id, sequence }) = find_position(group_id, value) else { return Ok(true) };
        let key = Key::Named(format!("chains/{group_id}-{chain_id:016x}"));
        let own_head = ChainHead { sequence, value_hash: xxh3_64(value) };
        let mut stored = self.read_value(key.clone()).await?;
        loop {
            let head = stored.as_ref().and_then(|stored| decode_value::<ChainHead>(&key, &stored.value).ok());
            if let Some(head) = head.filter(|head| head.sequence >= sequence) {
                return Ok(head == own_head);
            }
            let write = Operation::new_conditional_write(stored.map(|stored| stored.version), encode_value(&own_head));
            stored = match self.execute_with_retries(vec![(key.clone(), write)]).await?.pop() {
                Some(Outcome::Written(_)) => return Ok(true),
                Some(Outcome::Found(current)) => Some(current),
                _ => None,
            };
        }
    }
}

async fn run_concurrently<F: Future>(futures: Vec<F>) -> Vec<F::Output> {
    stream::iter(futures).buffered(MAX_CONCURRENT_CHECKS).collect().await
}
