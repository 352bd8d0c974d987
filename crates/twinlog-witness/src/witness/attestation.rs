//! What each node has found out about the store since its last restart. See [`Store::read_term`](crate::Store::read_term).

use twinlog_consensus::{Attestation, StoreId};

use crate::{
    Key, Operation, Outcome, StoreError, Witness,
    codec::{decode_value, encode_bound_value},
};

impl Witness {
    /// Returns the attestation of each of `node_ids`, or `None` if it is missing or invalid.
    pub async fn read_attestations(
        &self,
        store_id: StoreId,
        node_ids: &[u32],
    ) -> Result<Vec<Option<Attestation>>, StoreError> {
        let keys = node_ids.iter().map(|node_id| get_attestation_key(store_id, *node_id));
        let outcomes = self.execute_with_retries(keys.clone().map(|key| (key, Operation::Read)).collect()).await?;
        let decode_outcome = |(key, outcome)| match outcome {
            Outcome::Found(stored) => decode_value(&key, &stored.value)
                .ok()
                .map(|(admitted_term, attested_term)| Attestation { admitted_term, attested_term }),
            _ => None,
        };
        Ok(keys.zip(outcomes).map(decode_outcome).collect())
    }

    /// Replaces the attestation of `node_id`.
    pub async fn write_attestation(
        &self,
        store_id: StoreId,
        node_id: u32,
        attestation: Attestation,
    ) -> Result<(), StoreError> {
        let key = get_attestation_key(store_id, node_id);
        self.replace_value(
            key.clone(),
            encode_bound_value(&key, &(attestation.admitted_term, attestation.attested_term)),
        )
        .await
    }
}

fn get_attestation_key(store_id: StoreId, node_id: u32) -> Key {
    Key::Named(format!("attestations/{:016x}/{node_id}", store_id.0))
}
