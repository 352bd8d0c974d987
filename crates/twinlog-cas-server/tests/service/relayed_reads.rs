//! The read that a relay sends to the leader and the followers at once.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use tokio::{net::TcpListener, sync::mpsc, task::JoinSet};
use twinlog_proto::v1::{
    WitnessLeader, WitnessOperation, WitnessOperations, WitnessOutcome, WitnessOutcomes, WitnessRelayedRead,
    WitnessReply, WitnessRequest, WitnessStatus, witness_operation, witness_reply::Kind as Reply,
    witness_request::Kind as Request,
};
use twinlog_witness::cas::{HealthCheck, MAX_FRAME_BYTES, Session, receive_messages, send_messages};

use super::{record_reads::RecordReader, *};

async fn send_read(
    test: &TestService,
    index: u64,
    leader: WitnessLeader,
    operation: Option<WitnessOperation>,
) -> Result<Reply, StoreError> {
    let address = test.service.get_addresses().remove(index as usize);
    let operations = operation.map(|operation| WitnessOperations { operations: vec![operation], is_deferrable: false });
    let request = Request::RelayedRead(WitnessRelayedRead { leader: Some(leader), operations });
    Session::new(Network::default(), vec![address], HealthCheck::Reachable).send_request(request).await
}

#[tokio::test]
async fn only_the_connected_leader_returns_values_and_only_its_follower_votes() {
    let test = TestService::start().await;
    let read = WitnessOperation { key: "twinlog/identity/1".into(), ..WitnessOperation::default() };
    let is_answered = async |index, leader, has_read: bool| {
        matches!(send_read(&test, index, leader, has_read.then(|| read.clone())).await, Ok(Reply::Outcomes(_)))
    };
    let get_follower_index = |leader: WitnessLeader| (leader.index + 1) % PROCESS_COUNT as u64;
    let leader = retry_until_some("the leader and a follower answer", async || {
        let leader = test.get_status(test.find_leader().await).await.leader?;
        (is_answered(leader.index, leader, true).await && is_answered(get_follower_index(leader), leader, false).await)
            .then_some(leader)
    })
    .await;
    assert!(!is_answered(leader.index, leader, false).await, "the leader counts twice");
    assert!(!is_answered(get_follower_index(leader), leader, true).await, "a follower returns values");
    for other in [WitnessLeader { term: leader.term - 1, ..leader }, WitnessLeader { boot_id: 0, ..leader }] {
        assert!(!is_answered(leader.index, other, true).await, "{other:?}");
        assert!(!is_answered(get_follower_index(leader), other, false).await, "{other:?}");
    }
    let delete = WitnessOperation { kind: witness_operation::Kind::Delete.into(), ..read.clone() };
    for operation in [delete, WitnessOperation { key: "twinlog/groups/1".into(), ..read.clone() }] {
        assert!(matches!(send_read(&test, leader.index, leader, Some(operation)).await, Err(StoreError::Refused(_))));
    }
    for injector in &test.injectors {
        injector.set_faults(create_cut(test.service.get_addresses()));
    }
    assert!(!is_answered(leader.index, leader, true).await, "the leader reaches no follower");
}

/// Three processes that answer no ordinary read. Process 0 believes that it leads.
#[derive(Default)]
struct MockService {
    has_later_leader: AtomicBool,
    leader_read_count: AtomicUsize,
}

impl MockService {
    fn create_reply(&self, index: u64, request: Request) -> Reply {
        let create_outcomes = |count| {
            Reply::Outcomes(WitnessOutcomes { outcomes: vec![WitnessOutcome::default(); count], ..Default::default() })
        };
        match request {
            Request::GetStatus(_) => Reply::Status(WitnessStatus {
                is_ready: true,
                process_index: Some(index),
                leader: (index == 0).then(WitnessLeader::default),
                ..WitnessStatus::default()
            }),
            Request::Probe(_) => Reply::Acknowledgement(Default::default()),
            Request::RelayedRead(read) if index == 0 => {
                self.leader_read_count.fetch_add(1, Ordering::Relaxed);
                create_outcomes(read.operations.unwrap().operations.len())
            }
            Request::RelayedRead(_) if !self.has_later_leader.load(Ordering::Relaxed) => create_outcomes(0),
            _ => Reply::NotLeader(Default::default()),
        }
    }

    async fn serve(self: Arc<Self>, index: u64, listener: TcpListener) {
        let mut connections = JoinSet::new();
        loop {
            let (service, (reader, writer)) = (self.clone(), listener.accept().await.unwrap().0.into_split());
            let (replies, queued_replies) = mpsc::channel(1024);
            connections.spawn(send_messages(writer, queued_replies));
            connections.spawn(receive_messages(reader, MAX_FRAME_BYTES, move |request: WitnessRequest| {
                let kind = Some(service.create_reply(index, request.kind.unwrap()));
                drop(replies.try_send(WitnessReply { id: request.id, kind }));
            }));
        }
    }
}

#[tokio::test]
async fn relay_returns_the_values_of_a_leader_only_with_the_vote_of_a_follower() {
    let (service, mut tasks, mut endpoints) = (Arc::<MockService>::default(), JoinSet::new(), Vec::new());
    for index in 0..PROCESS_COUNT as u64 {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        endpoints.push(listener.local_addr().unwrap().to_string());
        tasks.spawn(service.clone().serve(index, listener));
    }
    let reader = RecordReader::start_relay_for(endpoints).await;
    wait_until("the relay answers", async || reader.read_counter(0).await.is_some()).await;
    service.has_later_leader.store(true, Ordering::Relaxed);
    let min_count = service.leader_read_count.load(Ordering::Relaxed) + 2;
    wait_until("the relay asks the former leader twice", async || {
        assert_eq!(reader.read_counter(0).await, None);
        service.leader_read_count.load(Ordering::Relaxed) >= min_count
    })
    .await;
}
