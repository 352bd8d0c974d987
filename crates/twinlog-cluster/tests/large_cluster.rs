//! The metadata and the status of a cluster of the design size, whose mock nodes share one link to the caller.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use prost::Message;
use tokio::{
    net::{TcpListener, TcpStream},
    sync::{Mutex, Semaphore},
};
use twinlog_client::{Client, ClientConfig};
use twinlog_cluster::AdminClient;
use twinlog_net::Network;
use twinlog_proto::{
    format::ClusterVersion,
    v1::{ClusterMetadata, GroupPlacement, NodeDescriptor, NodeInfo, NodeStatus},
};

const NODE_COUNT: u32 = 2000;
const GROUP_COUNT: u32 = 40_000;
/// The link carries a chunk in at least this time, so one copy of the metadata takes about 0.3 s.
const CHUNK_DURATION: Duration = Duration::from_millis(8);
const CHUNK_BYTES: usize = 16 << 10;
/// A status is lost if this many are on their way, as in the full buffer of a switch.
const MAX_QUEUED_STATUS_COUNT: usize = 600;
const STATUS_DURATION: Duration = Duration::from_micros(500);
/// The first status of each of these nodes is lost in any case.
const LOSSY_NODE_IDS: [u32; 2] = [7, 1990];

struct MockCluster {
    metadata: ClusterMetadata,
    /// The time at which the link is next free.
    link: Mutex<tokio::time::Instant>,
    status_queue: Semaphore,
    download_count: AtomicUsize,
    status_counts: Vec<AtomicUsize>,
}

impl MockCluster {
    /// The nodes for which `is_hung` holds accept connections, and answer nothing.
    async fn start(is_hung: fn(u32) -> bool) -> Arc<Self> {
        twinlog_net::raise_open_file_limit();
        let (mut listeners, mut nodes) = (Vec::new(), Vec::new());
        for node_id in 0..NODE_COUNT {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let client_address = listener.local_addr().unwrap().to_string();
            nodes.push(NodeDescriptor { node_id, client_address, ..Default::default() });
            listeners.push(listener);
        }
        let place_group = |group| GroupPlacement {
            primary_node_id: group % NODE_COUNT,
            secondary_node_id: (group + 1) % NODE_COUNT,
            ..Default::default()
        };
        let (groups, format_version) =
            ((0..GROUP_COUNT).map(place_group).collect(), ClusterVersion::NEWEST.get_number());
        let cluster = Arc::new(Self {
            metadata: ClusterMetadata { cluster_id: 1, nodes, groups, format_version, ..Default::default() },
            link: Mutex::new(tokio::time::Instant::now()),
            status_queue: Semaphore::new(MAX_QUEUED_STATUS_COUNT),
            download_count: AtomicUsize::new(0),
            status_counts: (0..NODE_COUNT).map(|_| AtomicUsize::new(0)).collect(),
        });
        for (node_id, listener) in (0..).zip(listeners) {
            let cluster = cluster.clone();
            tokio::spawn(async move {
                if is_hung(node_id) {
                    return std::future::pending().await;
                }
                while let Ok((socket, _)) = listener.accept().await {
                    tokio::spawn(cluster.clone().serve_connection(node_id, socket));
                }
            });
        }
        cluster
    }

    fn list_endpoints(&self) -> Vec<String> {
        self.metadata.nodes.iter().map(|node| node.client_address.clone()).collect()
    }

    async fn serve_connection(self: Arc<Self>, node_id: u32, socket: TcpStream) -> Result<(), h2::Error> {
        socket.set_nodelay(true).unwrap();
        let mut connection = h2::server::handshake(socket).await?;
        while let Some((request, response)) = connection.accept().await.transpose()? {
            tokio::spawn(self.clone().serve_call(node_id, request, response));
        }
        Ok(())
    }

    async fn use_link(&self, duration: Duration) {
        let end_time = {
            let mut free_time = self.link.lock().await;
            *free_time = tokio::time::Instant::now().max(*free_time) + duration;
            *free_time
        };
        tokio::time::sleep_until(end_time).await;
    }

    async fn serve_call(
        self: Arc<Self>,
        node_id: u32,
        request: http::Request<h2::RecvStream>,
        mut response: h2::server::SendResponse<Bytes>,
    ) -> Result<(), h2::Error> {
        let message = match request.uri().path().rsplit('/').next().unwrap() {
            "GetMetadata" => {
                self.download_count.fetch_add(1, Relaxed);
                self.metadata.encode_to_vec()
            }
            "GetMetadataDelta" => self.metadata.create_delta(u64::MAX, 0).encode_to_vec(),
            "GetNodeStatus" => {
                let is_first = self.status_counts[node_id as usize].fetch_add(1, Relaxed) == 0;
                let permit = self.status_queue.try_acquire();
                if permit.is_err() || (is_first && LOSSY_NODE_IDS.contains(&node_id)) {
                    return std::future::pending().await;
                }
                self.use_link(STATUS_DURATION).await;
                let info = NodeInfo { cluster_id: 1, node_id, ..Default::default() };
                NodeStatus { info: Some(info), ..Default::default() }.encode_to_vec()
            }
            method => panic!("unexpected method {method}"),
        };
        let head = http::Response::builder().header("content-type", "application/grpc").body(()).unwrap();
        let mut stream = response.send_response(head, false)?;
        for chunk in [&[0][..], &(message.len() as u32).to_be_bytes(), &message].concat().chunks(CHUNK_BYTES) {
            if chunk.len() == CHUNK_BYTES {
                self.use_link(CHUNK_DURATION).await;
            }
            stream.send_data(Bytes::copy_from_slice(chunk), false)?;
        }
        stream.send_trailers(http::HeaderMap::from_iter([(tonic::Status::GRPC_STATUS, 0.into())]))
    }

    /// A busy machine can stall a download, after which a further one starts.
    fn assert_few_downloads(&self) {
        let download_count = self.download_count.swap(0, Relaxed);
        assert!((1..=8).contains(&download_count), "{download_count} downloads of the metadata");
    }
}

#[tokio::test]
async fn client_and_status_download_the_metadata_once_and_reach_every_running_node() {
    let cluster = MockCluster::start(|node_id| node_id < NODE_COUNT / 2 && node_id.is_multiple_of(2)).await;
    let endpoints = cluster.list_endpoints();
    let (metadata, reports) = AdminClient::new(Network::default()).inspect_cluster(&endpoints).await.unwrap();
    assert!(metadata == cluster.metadata);
    cluster.assert_few_downloads();
    let unreachable_ids = reports.iter().filter(|(_, report)| report.is_err()).map(|(node_id, _)| *node_id);
    assert_eq!(Vec::from_iter(unreachable_ids), Vec::from_iter((0..NODE_COUNT / 2).step_by(2)));

    // The metadata does not list names, so the client compares the clusters of several endpoints.
    let names = endpoints.iter().map(|endpoint| endpoint.replace("127.0.0.1", "localhost")).collect();
    for endpoints in [endpoints, names] {
        let client = Client::connect(&endpoints, ClientConfig::default()).await.unwrap();
        assert!(*client.get_metadata() == cluster.metadata);
        cluster.assert_few_downloads();
    }
}
