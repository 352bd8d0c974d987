//! Executes a batch of operations on the leader. The reply `NotLeader` means that none was applied.

use std::time::{Duration, UNIX_EPOCH};

use openraft::{
    Raft, ReadPolicy,
    errors::{ClientWriteError, RaftError},
};
use prost::Message;
use tokio::time::{error::Elapsed, timeout};
use twinlog_proto::v1::{WitnessEmpty, WitnessOperations, WitnessOutcomes, witness_reply::Kind as Reply};

use super::StateMachine;
use crate::raft_types::{Command, TypeConfig};

/// How long the leader waits for a majority to confirm one batch.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub(super) struct BatchExecutor {
    pub raft: Raft<TypeConfig, StateMachine>,
    pub state_machine: StateMachine,
}

impl BatchExecutor {
    /// Confirms leadership with a majority, which needs no disk write, and reads the applied state.
    ///
    /// A restart resets that state to the last snapshot. It is current again here, because a
    /// restarted process leads only in a new term, and the read waits for that term's first entry.
    pub async fn execute_reads(self, batch: WitnessOperations) -> Reply {
        match timeout(COMMIT_TIMEOUT, self.raft.ensure_linearizable(ReadPolicy::ReadIndex)).await {
            Ok(Ok(read_log_id)) => {
                let term = Some(read_log_id.committed_leader_id().term);
                create_reply(WitnessOutcomes { term, ..self.state_machine.read_values(batch) })
            }
            Ok(Err(_)) => Reply::NotLeader(WitnessEmpty {}),
            Err(elapsed) => create_timeout_reply(elapsed),
        }
    }

    pub async fn execute_writes(self, mut batch: WitnessOperations) -> Reply {
        // Only the nodes of a finalized cluster set this flag. No caller receives the outcome of the last operation.
        if std::mem::take(&mut batch.is_deferrable) {
            batch.operations.extend(self.state_machine.find_finalizing_operation());
        }
        match timeout(COMMIT_TIMEOUT, self.raft.client_write(Command(batch.encode_to_vec().into()))).await {
            Ok(Ok(response)) => create_reply(response.data),
            // An entry that was appended and then discarded is reported as `LogEntryDiscarded`.
            Ok(Err(RaftError::APIError(ClientWriteError::ForwardToLeader(_)))) => Reply::NotLeader(WitnessEmpty {}),
            Ok(Err(error)) => Reply::Unavailable(error.to_string()),
            Err(elapsed) => create_timeout_reply(elapsed),
        }
    }
}

pub(super) fn create_reply(outcomes: WitnessOutcomes) -> Reply {
    let unix_ms = UNIX_EPOCH.elapsed().ok().map(|elapsed| elapsed.as_millis() as u64);
    Reply::Outcomes(WitnessOutcomes { unix_ms, ..outcomes })
}

fn create_timeout_reply(_: Elapsed) -> Reply {
    Reply::Unavailable(format!("no majority answered within {COMMIT_TIMEOUT:?}"))
}
