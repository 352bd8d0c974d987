//! gRPC servers that share one in-memory group.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, Mutex, MutexGuard};

use futures::stream::{BoxStream, StreamExt};
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tonic::transport::{Server, server::TcpIncoming};
use tonic::{Response, Status, Streaming};
use twinlog_client::*;
use twinlog_proto::v1::log_server::{Log, LogServer};
use twinlog_proto::v1::{
    BatchReply, BatchRequest, CallReply, GetMetadataDeltaRequest, GetMetadataRequest, GroupPlacement, MetadataDelta,
    NodeDescriptor,
};

#[derive(Default)]
pub struct MockState {
    pub metadata: ClusterMetadata,
    pub leader_node_id: u32,
    pub generation: u64,
    /// The nodes that discard calls without an answer.
    pub silent_nodes: BTreeSet<u32>,
    /// The leader applies the next batch, and then resets its stream instead of answering.
    pub resets_next_stream: bool,
    /// Appends succeed without being stored.
    pub discards_records: bool,
    pub records: Vec<Record>,
    pub batch_count: usize,
    pub connection_count: usize,
    offsets: HashMap<(String, u64), u64>,
}

impl MockState {
    fn execute_request(&mut self, node_id: u32, request: Request) -> CallResult {
        let header = ReplyHeader { generation: self.generation, leader_node_id: node_id, ..Default::default() };
        let metadata_version = self.metadata.version;
        let create_error = |code| Error { metadata_version, ..Error::not_applied(code, "mock") }.with_header(header);
        let end_offset = self.records.len() as u64;
        match request {
            _ if node_id != self.leader_node_id => {
                CallResult::Error(create_error(ErrorCode::NotLeader).with_leader_hint(Some(self.leader_node_id)))
            }
            Request::GetLeader(_) => CallResult::GetLeader(GetLeaderReply { header: Some(header) }),
            Request::Append(_) if self.discards_records => {
                CallResult::Append(AppendReply { header: Some(header), ..Default::default() })
            }
            Request::Append(append) => {
                let first_offset = *self.offsets.entry((append.producer_id, append.sequence)).or_insert_with(|| {
                    let value = append.records[0].value.clone();
                    self.records.push(Record { offset: end_offset, value, ..Default::default() });
                    end_offset
                });
                CallResult::Append(AppendReply { header: Some(header), first_offset, ..Default::default() })
            }
            Request::Read(read) if ![0, self.generation].contains(&read.generation) => {
                CallResult::Error(create_error(ErrorCode::GenerationMismatch))
            }
            Request::Read(read) if read.from_offset <= end_offset => {
                let records = self.records[read.from_offset as usize..].iter().take(7).cloned().collect();
                CallResult::Read(ReadReply { header: Some(header), records, end_offset, ..Default::default() })
            }
            _ => CallResult::Error(create_error(ErrorCode::OffsetOutOfRange)),
        }
    }
}

struct MockNode {
    node_id: u32,
    state: Arc<Mutex<MockState>>,
}

type CallOutcome<T> = Result<Response<T>, Status>;

#[tonic::async_trait]
impl Log for MockNode {
    type ReadBalancesStream = futures::stream::Empty<Result<BalancesReply, Status>>;
    type ReadStatementStream = futures::stream::Empty<Result<StatementReply, Status>>;
    type SubscribeStream = BoxStream<'static, Result<ReadReply, Status>>;
    type BatchStream = BoxStream<'static, Result<BatchReply, Status>>;

    async fn batch(&self, request: tonic::Request<Streaming<BatchRequest>>) -> CallOutcome<Self::BatchStream> {
        let (node_id, state) = (self.node_id, self.state.clone());
        let replies = request.into_inner().map(move |batch| {
            let mut state = state.lock().unwrap();
            state.batch_count += 1;
            let calls = if state.silent_nodes.contains(&node_id) { Vec::new() } else { batch?.calls };
            let replies = calls
                .into_iter()
                .map(|call| CallReply {
                    id: call.id,
                    result: Some(state.execute_request(node_id, call.request.unwrap())),
                })
                .collect();
            match std::mem::take(&mut state.resets_next_stream) {
                true => Err(Status::internal("reset by the test")),
                false => Ok(BatchReply { replies, is_taking_over: None }),
            }
        });
        Ok(Response::new(replies.boxed()))
    }

    async fn get_metadata(&self, _: tonic::Request<GetMetadataRequest>) -> CallOutcome<ClusterMetadata> {
        Ok(Response::new(self.state.lock().unwrap().metadata.clone()))
    }

    async fn get_metadata_delta(&self, request: tonic::Request<GetMetadataDeltaRequest>) -> CallOutcome<MetadataDelta> {
        let metadata = &self.state.lock().unwrap().metadata;
        Ok(Response::new(metadata.create_delta(request.get_ref().base_version, metadata.compute_checksum())))
    }

    async fn append(&self, _: tonic::Request<AppendRequest>) -> CallOutcome<AppendReply> {
        Err(Status::unimplemented("the client must use Batch"))
    }

    async fn get(&self, _: tonic::Request<GetRequest>) -> CallOutcome<GetReply> {
        Err(Status::unimplemented("the client must use Batch"))
    }

    async fn read(&self, _: tonic::Request<ReadRequest>) -> CallOutcome<ReadReply> {
        Err(Status::unimplemented("the client must use Batch"))
    }

    async fn subscribe(&self, _: tonic::Request<SubscribeRequest>) -> CallOutcome<Self::SubscribeStream> {
        Err(Status::unimplemented("the client must use Batch"))
    }

    async fn read_balances(&self, _: tonic::Request<BalancesRequest>) -> CallOutcome<Self::ReadBalancesStream> {
        Err(Status::unimplemented("the client must use Batch"))
    }

    async fn read_statement(&self, _: tonic::Request<StatementRequest>) -> CallOutcome<Self::ReadStatementStream> {
        Err(Status::unimplemented("the client must use Batch"))
    }

    async fn commit_cursor(&self, _: tonic::Request<CommitCursorRequest>) -> CallOutcome<CommitCursorReply> {
        Err(Status::unimplemented("the client must use Batch"))
    }

    async fn list_cursors(&self, _: tonic::Request<ListCursorsRequest>) -> CallOutcome<ListCursorsReply> {
        Err(Status::unimplemented("the client must use Batch"))
    }

    async fn delete_cursor(&self, _: tonic::Request<DeleteCursorRequest>) -> CallOutcome<DeleteCursorReply> {
        Err(Status::unimplemented("the client must use Batch"))
    }

    type ConsumeStream = BoxStream<'static, Result<ConsumeReply, Status>>;

    async fn consume(&self, _: tonic::Request<ConsumeRequest>) -> CallOutcome<Self::ConsumeStream> {
        Err(Status::unimplemented("the client must use Batch"))
    }

    async fn scan(&self, _: tonic::Request<ScanRequest>) -> CallOutcome<ScanReply> {
        Err(Status::unimplemented("the client must use Batch"))
    }

    async fn ledgers(&self, _: tonic::Request<LedgersRequest>) -> CallOutcome<LedgersReply> {
        Err(Status::unimplemented("the client must use Batch"))
    }

    async fn seal(&self, _: tonic::Request<SealRequest>) -> CallOutcome<SealReply> {
        Err(Status::unimplemented("the client must use Batch"))
    }

    async fn history(&self, _: tonic::Request<HistoryRequest>) -> CallOutcome<HistoryReply> {
        Err(Status::unimplemented("the client must use Batch"))
    }

    async fn list_credits(&self, _: tonic::Request<ListCreditsRequest>) -> CallOutcome<ListCreditsReply> {
        Err(Status::unimplemented("the client must use Batch"))
    }

    async fn reconcile(&self, _: tonic::Request<ReconcileRequest>) -> CallOutcome<ReconcileReply> {
        Err(Status::unimplemented("the client must use Batch"))
    }

    async fn get_leader(&self, _: tonic::Request<GetLeaderRequest>) -> CallOutcome<GetLeaderReply> {
        Err(Status::unimplemented("the client must use Batch"))
    }

    async fn trim(&self, _: tonic::Request<TrimRequest>) -> CallOutcome<TrimReply> {
        Err(Status::unimplemented("the client must use Batch"))
    }
}

/// Starts with nodes 0 and 1. Node 0 leads the only group.
pub struct MockCluster {
    state: Arc<Mutex<MockState>>,
    servers: JoinSet<Result<(), tonic::transport::Error>>,
}

impl MockCluster {
    pub async fn start() -> Self {
        let groups = vec![GroupPlacement { secondary_node_id: 1, ..Default::default() }];
        let format_version = twinlog_proto::format::ClusterVersion::NEWEST.get_number();
        let metadata = ClusterMetadata { groups, format_version, ..Default::default() };
        let state = Arc::new(Mutex::new(MockState { metadata, generation: 1, ..Default::default() }));
        let mut cluster = Self { state, servers: JoinSet::new() };
        cluster.add_node().await;
        cluster.add_node().await;
        cluster
    }

    pub async fn add_node(&mut self) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client_address = listener.local_addr().unwrap().to_string();
        let node_id = self.servers.len() as u32;
        let service = LogServer::new(MockNode { node_id, state: self.state.clone() });
        let state = self.state.clone();
        let incoming = TcpIncoming::from(listener).with_nodelay(Some(true));
        let incoming = incoming.inspect(move |_| state.lock().unwrap().connection_count += 1);
        self.servers.spawn(Server::builder().serve_with_incoming(service, incoming));
        let metadata = &mut self.lock_state().metadata;
        metadata.nodes.push(NodeDescriptor { node_id, client_address, ..Default::default() });
        metadata.version += 1;
    }

    pub fn lock_state(&self) -> MutexGuard<'_, MockState> {
        self.state.lock().unwrap()
    }

    pub fn get_address(&self) -> String {
        self.lock_state().metadata.nodes[0].client_address.clone()
    }

    pub async fn connect_client(&self, config: ClientConfig) -> Client {
        Client::connect(&[self.get_address()], config).await.unwrap()
    }
}
