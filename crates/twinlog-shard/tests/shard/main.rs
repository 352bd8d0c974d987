//! Tests of a leader and a follower through the inputs and outputs of their shards.

mod accepted_loss;
mod background;
mod copies;
mod deduplication;
mod hold_expiry;
mod key_expiry;
mod metadata_polls;
mod overload;
mod pair;
mod paused_time;
mod producers;
mod reads;
mod reconciliation;
mod rejoin;
mod release;
mod restore_lock;
mod restored_time;
mod saved_time;
mod transfers;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use twinlog_consensus::{CommitMode, GroupId};
use twinlog_proto::v1::{self as api, call::Request, call_reply::Result as Reply};

use crate::pair::ShardPair;

const LEADER: usize = 0;
const FOLLOWER: usize = 1;
const GROUP: GroupId = GroupId(0);
/// Enough for a commit, and too short for a ping.
const COMMIT_TIME: Duration = Duration::from_millis(5);
/// Enough for a fence or a campaign of a group with waiting calls, and too short for that of an idle group.
const FAILOVER_TIME: Duration = Duration::from_millis(450);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);

fn create_payment(idempotency_key: &'static str, delta: i64) -> api::AppendRequest {
    pair::create_payment(GROUP.0, "account".into(), delta, idempotency_key.into(), "receipt".into())
}

impl ShardPair {
    /// Submits `request`, lets [`COMMIT_TIME`] pass, and returns the call's ID.
    fn start_call(&mut self, node_index: usize, request: impl Into<Request>) -> u64 {
        // A call that a test submits itself has the default ID 0.
        static NEXT_CALL_ID: AtomicU64 = AtomicU64::new(1);
        let id = NEXT_CALL_ID.fetch_add(1, Relaxed);
        let mut call = api::Call { id, request: Some(request.into()), ..Default::default() };
        call.timeout_ms = CALL_TIMEOUT.as_millis() as u32;
        self.submit_calls(node_index, vec![call]);
        self.run_for(COMMIT_TIME);
        id
    }

    fn find_reply(&self, call_id: u64) -> Option<&Reply> {
        self.replies.iter().find(|reply| reply.id == call_id)?.result.as_ref()
    }

    #[track_caller]
    fn get_append_reply(&self, call_id: u64) -> &api::AppendReply {
        match self.find_reply(call_id) {
            Some(Reply::Append(reply)) => reply,
            reply => panic!("the reply is {reply:?}, expected that of an append"),
        }
    }

    #[track_caller]
    fn get_error(&self, call_id: u64) -> &api::Error {
        match self.find_reply(call_id) {
            Some(Reply::Error(error)) => error,
            reply => panic!("the reply is {reply:?}, expected an error"),
        }
    }

    /// Cuts the link, and makes the node commit alone by paying 100 into the account there.
    fn fail_over_to(&mut self, node_index: usize) {
        self.is_link_cut = true;
        let call_id = self.start_call(node_index, create_payment("failover", 100));
        // A follower refuses calls until its leader's answer to a ping is overdue.
        self.run_for(Duration::from_millis(30));
        let retry_id = self.start_call(node_index, create_payment("failover", 100));
        self.run_for(FAILOVER_TIME);
        assert!(self.find_reply(call_id).is_some());
        assert_eq!(self.get_append_reply(retry_id).copies, 1);
        assert_eq!(self.get_commit_mode(node_index, GROUP), Some(CommitMode::Solo));
    }
}
