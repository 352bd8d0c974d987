//! Merges the reads of node records, for which every write on one copy waits (T2), into few upstream reads.

use std::collections::HashMap;

use futures::future::join_all;
use tokio::time::Instant;
use twinlog_proto::v1::{
    WitnessOperation, WitnessOperations, WitnessOutcomes, witness_operation::Kind, witness_reply::Kind as Reply,
};
use twinlog_witness::{is_identity_path, is_record_path};

use crate::{
    faults::ReplySender,
    key_value::{MAX_OPERATIONS, limit_reply_size},
    request_batcher::BatchedRequest,
};

pub type RecordRead = BatchedRequest<WitnessOperations>;

/// Returns whether `request` reads node records and identities, and nothing else.
pub fn is_record_read(request: &WitnessOperations) -> bool {
    let is_allowed = |operation: &WitnessOperation| {
        operation.kind() == Kind::Read && (is_record_path(&operation.key) || is_identity_path(&operation.key))
    };
    !request.operations.is_empty() && request.operations.iter().all(is_allowed)
}

/// Answers `reads` with as few calls of `read_keys` as the limit of a request allows. Each call has distinct keys.
pub async fn answer_reads<F: Future<Output = Reply>>(
    reads: Vec<RecordRead>,
    sender: &ReplySender,
    read_keys: impl Fn(WitnessOperations) -> F,
) {
    let mut operation_count = 0;
    let mut chunks = vec![Vec::new()];
    for read in reads {
        operation_count += read.body.operations.len();
        if operation_count > MAX_OPERATIONS {
            operation_count = read.body.operations.len();
            chunks.push(Vec::new());
        }
        chunks.last_mut().expect("it starts with a chunk").push(read);
    }
    let answer_chunk = |reads: Vec<RecordRead>| {
        let (request, outcome_indexes) = merge_reads(&reads);
        let (key_count, reply) = (request.operations.len(), read_keys(request));
        async move {
            match reply.await {
                Reply::Outcomes(merged) if merged.outcomes.len() == key_count => {
                    let (mut outcome_indexes, now) = (outcome_indexes.into_iter(), Instant::now());
                    for read in reads {
                        let indexes = outcome_indexes.by_ref().take(read.body.operations.len());
                        let reply = WitnessOutcomes {
                            outcomes: limit_reply_size(indexes.map(|index| merged.outcomes[index].clone())),
                            service_time_us: Some(now.duration_since(read.arrival_time).as_micros() as u32),
                            ..merged
                        };
                        read.send_reply(sender, Reply::Outcomes(reply));
                    }
                }
                reply => {
                    let reply = match reply {
                        Reply::Unavailable(_) | Reply::Refused(_) => reply,
                        _ => Reply::Unavailable(format!("the reply does not match a read of {key_count} keys")),
                    };
                    reads.iter().for_each(|read| read.send_reply(sender, reply.clone()));
                }
            }
        }
    };
    join_all(chunks.into_iter().map(answer_chunk)).await;
}

/// Returns a read of each distinct key, and for each operation of `reads` the index of its key.
fn merge_reads(reads: &[RecordRead]) -> (WitnessOperations, Vec<usize>) {
    let (mut operations, mut key_indexes) = (Vec::new(), HashMap::with_capacity(reads.len() + 1));
    let outcome_indexes = reads.iter().flat_map(|read| &read.body.operations).map(|operation| {
        *key_indexes.entry(operation.key.as_str()).or_insert_with(|| {
            operations.push(operation.clone());
            operations.len() - 1
        })
    });
    let outcome_indexes = outcome_indexes.collect();
    (WitnessOperations { operations, is_deferrable: false }, outcome_indexes)
}
