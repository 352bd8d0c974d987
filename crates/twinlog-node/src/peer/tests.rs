//! Tests of the peer transport on loopback sockets, without a shard.

use std::{sync::Arc, time::Duration};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    sync::mpsc,
    time::timeout,
};
use twinlog_consensus::{BootId, StorageId};
use twinlog_core::ClusterVersion;
use twinlog_net::ConnectionLimits;
use twinlog_shard::MAX_FRAME_BYTES;
use twinlog_storage::compute_checksum;

use super::{
    handshake::{HandshakeError, Hello, accept_handshake, initiate_handshake},
    *,
};

fn create_identity(node_id: u32) -> PeerIdentity {
    PeerIdentity { cluster_id: 7, node_id: NodeId(node_id), storage_id: StorageId(8), boot_id: BootId(9) }
}

fn create_hello(node_id: u32) -> Hello {
    Hello {
        identity: create_identity(node_id),
        kind: ConnectionKind::Replication,
        format_version: ClusterVersion::OLDEST,
    }
}

struct TestPeer {
    transport: PeerTransport,
    events: mpsc::UnboundedReceiver<PeerEvent>,
    node_id: NodeId,
    address: String,
}

impl TestPeer {
    async fn start(node_id: u32) -> Self {
        Self::start_process(create_identity(node_id)).await
    }

    async fn start_process(identity: PeerIdentity) -> Self {
        let listener = Network::default().listen("127.0.0.1:0", ConnectionLimits::default()).await.unwrap();
        let address = listener.get_local_address().to_string();
        let (sender, events) = mpsc::unbounded_channel();
        let sender = Arc::new(move |event| drop(sender.send(event)));
        let mut transport = PeerTransport::new(
            Network::default(),
            identity,
            Arc::new(|| ClusterVersion::NEWEST),
            listener,
            sender,
            tokio::sync::mpsc::channel(1).0,
        );
        transport.handle_event(PeerEvent::OwnAddressChecked);
        transport.open_links();
        Self { transport, events, node_id: identity.node_id, address }
    }

    fn dial_peer(&mut self, peer: &Self) {
        self.transport.set_peers([(peer.node_id, peer.address.clone())].into());
    }

    async fn receive_input(&mut self) -> Input {
        loop {
            if let Some(input) = self.transport.handle_event(self.events.recv().await.unwrap()) {
                return input;
            }
        }
    }

    /// Connects to this peer as `node_id` with a plain socket, and returns the socket and its link.
    async fn accept_socket(&mut self, node_id: u32) -> (TcpStream, LinkId) {
        let mut socket = TcpStream::connect(&self.address).await.unwrap();
        let handshake = initiate_handshake(&mut socket, create_hello(node_id), self.node_id);
        let (result, input) = tokio::join!(handshake, self.receive_input());
        let (Ok(_), Input::LinkEstablished { link_id, .. }) = (result, input) else { panic!("no link") };
        (socket, link_id)
    }
}

/// Runs both peers until each has sent a frame on both kinds and the other has received it on its current link.
async fn exchange_frames(peers: &mut [TestPeer; 2]) {
    let mut receiving_links = [Vec::new(), Vec::new()];
    let is_complete = |peers: &[TestPeer; 2], receiving_links: &[Vec<LinkId>; 2]| {
        peers.iter().zip(receiving_links).all(|(peer, link_ids)| {
            peer.transport.link_ids.values().filter(|link_id| link_ids.contains(link_id)).count() == 2
        })
    };
    while !is_complete(peers, &receiving_links) {
        let [first, second] = &mut *peers;
        let (index, input) = tokio::select! {
            input = first.receive_input() => (0, input),
            input = second.receive_input() => (1, input),
        };
        match input {
            Input::LinkEstablished { link_id, .. } => peers[index].transport.send_frame(link_id, "frame".into()),
            Input::Frame { link_id, frame } => {
                assert_eq!(frame, "frame");
                receiving_links[index].push(link_id);
            }
            _ => {}
        }
    }
}

#[tokio::test]
async fn links_are_established_whichever_node_dials() {
    for (first_dials, second_dials) in [(true, false), (false, true), (true, true)].repeat(20) {
        let (mut first, mut second) = (TestPeer::start(1).await, TestPeer::start(2).await);
        if first_dials {
            first.dial_peer(&second);
        }
        if second_dials {
            second.dial_peer(&first);
        }
        let mut peers = [first, second];
        exchange_frames(&mut peers).await;
        for closing_index in [0, 1] {
            let transport = &mut peers[closing_index].transport;
            for link_id in transport.link_ids.values().copied().collect::<Vec<_>>() {
                assert!(transport.close_link(link_id, "test"));
            }
            exchange_frames(&mut peers).await;
        }
    }
}

#[tokio::test]
async fn simultaneous_dials_do_not_replace_each_other_for_ever() {
    const MAX_LINK_COUNT: u64 = 50;
    let run_peer = |mut peer: TestPeer| async move {
        while timeout(Duration::from_millis(100), peer.receive_input()).await.is_ok() || peer.transport.links.len() < 2
        {
            assert!(peer.transport.next_link_id < MAX_LINK_COUNT, "the nodes keep replacing their links");
        }
        peer
    };
    // Each pair starts at another offset, in order to cover the interleavings of the two handshakes.
    let run_pair = |yield_count: u32, is_arbiter_first: bool| async move {
        let mut first = TestPeer::start(if is_arbiter_first { 1 } else { 3 }).await;
        let mut second = TestPeer::start(2).await;
        first.dial_peer(&second);
        let first_address = BTreeMap::from([(first.node_id, first.address.clone())]);
        let first_task = tokio::spawn(run_peer(first));
        for _ in 0..yield_count {
            tokio::task::yield_now().await;
        }
        second.transport.set_peers(first_address);
        tokio::try_join!(first_task, tokio::spawn(run_peer(second))).unwrap();
    };
    for yield_count in 0..6 {
        run_pair(yield_count, true).await;
        run_pair(yield_count, false).await;
    }
}

#[tokio::test]
async fn second_process_of_a_node_replaces_its_link_only_at_the_listed_address() {
    for (node_id, is_listed) in [(0, false), (2, false), (0, true), (2, true)] {
        let mut peers = [TestPeer::start(1).await, TestPeer::start(node_id).await];
        let [own, first] = &mut peers;
        own.dial_peer(first);
        exchange_frames(&mut peers).await;
        let [own, _] = &mut peers;
        let mut second =
            TestPeer::start_process(PeerIdentity { boot_id: BootId(10), ..create_identity(node_id) }).await;
        if is_listed {
            own.dial_peer(&second);
        }
        second.dial_peer(own);
        let get_linked_boot_id = |transport: &PeerTransport| {
            let link_id = transport.link_ids.get(&(NodeId(node_id), ConnectionKind::Replication))?;
            Some(transport.links[link_id].boot_id)
        };
        let mut identification_count = 0;
        while get_linked_boot_id(&own.transport) != Some(BootId(10)) && (is_listed || identification_count < 3) {
            tokio::select! {
                Some(event) = own.events.recv() => {
                    identification_count += u32::from(matches!(event, PeerEvent::PeerIdentified { .. }));
                    own.transport.handle_event(event);
                },
                _ = second.receive_input() => {}
            }
        }
        assert_eq!(get_linked_boot_id(&own.transport), Some(BootId(if is_listed { 10 } else { 9 })));
    }
}

#[tokio::test]
async fn process_that_refuses_links_is_not_identified_until_it_opens_them() {
    let (mut own, mut listed) = (TestPeer::start(1).await, TestPeer::start(0).await);
    listed.transport.refuse_links();
    for expected in [None, Some(BootId(9))] {
        own.transport.connector.clone().identify_peer(NodeId(0), listed.address.clone()).await;
        let event = own.events.recv().await;
        assert!(
            matches!(event, Some(PeerEvent::PeerIdentified { boot_id, .. }) if boot_id == expected),
            "{expected:?}"
        );
        listed.transport.open_links();
    }
}

#[tokio::test]
async fn rejected_second_process_backs_off() {
    let mut peers = [TestPeer::start(1).await, TestPeer::start(0).await];
    let [own, first] = &mut peers;
    own.dial_peer(first);
    exchange_frames(&mut peers).await;
    let mut second = TestPeer::start_process(PeerIdentity { boot_id: BootId(10), ..create_identity(0) }).await;
    second.dial_peer(&peers[0]);
    let run_peers = async {
        loop {
            tokio::select! {
                _ = peers[0].receive_input() => {}
                _ = second.receive_input() => {}
            }
        }
    };
    timeout(Duration::from_secs(1), run_peers).await.unwrap_err();
    assert!(second.transport.next_link_id < 70, "the second process made {} links", second.transport.next_link_id);
}

#[tokio::test]
async fn stopped_peer_is_reported_as_refused() {
    let mut peers = [TestPeer::start(1).await, TestPeer::start(2).await];
    let [first, second] = &mut peers;
    second.dial_peer(first);
    exchange_frames(&mut peers).await;
    let [first, mut second] = peers;
    drop(first);
    while !matches!(second.receive_input().await, Input::ConnectionRefused { node_id: NodeId(1) }) {}
    assert!(!second.transport.link_ids.contains_key(&(NodeId(1), ConnectionKind::Replication)));
}

#[tokio::test]
async fn frames_beyond_the_socket_buffer_arrive_whole_and_in_order() {
    const FRAME_BYTES: usize = (1 << 20) + 1;
    let mut peer = TestPeer::start(1).await;
    let (mut socket, link_id) = peer.accept_socket(2).await;
    for number in 0..32 {
        peer.transport.send_frame(link_id, vec![number; FRAME_BYTES].into());
    }
    for number in 0..32 {
        let mut frame = vec![0; socket.read_u32().await.unwrap() as usize % (1 << 27)];
        socket.read_exact(&mut frame).await.unwrap();
        assert!(frame == vec![number; FRAME_BYTES], "frame {number} differs");
    }
}

#[tokio::test]
async fn oversized_length_prefix_closes_the_link() {
    let mut peer = TestPeer::start(1).await;
    let (mut socket, expected_link_id) = peer.accept_socket(2).await;
    socket.write_u32(link::encode_checked_length(MAX_FRAME_BYTES as u32 + 1)).await.unwrap();
    assert!(matches!(peer.receive_input().await, Input::LinkClosed { link_id } if link_id == expected_link_id));
    assert_eq!(socket.read(&mut [0]).await.unwrap(), 0);
}

#[tokio::test]
async fn no_flipped_bit_in_a_length_prefix_blocks_the_link() {
    let mut peer = TestPeer::start(1).await;
    for bit_index in 0..32 {
        let (mut socket, link_id) = peer.accept_socket(2).await;
        peer.transport.send_frame(link_id, "frame".into());
        let prefix = socket.read_u32().await.unwrap() ^ (1 << bit_index);
        socket.write_all(&[&prefix.to_be_bytes()[..], b"frame"].concat()).await.unwrap();
        let input = timeout(Duration::from_secs(60), peer.receive_input()).await;
        assert!(matches!(input, Ok(Input::LinkClosed { .. })), "bit_index {bit_index}");
    }
}

#[tokio::test]
async fn hello_with_any_flipped_bit_is_refused() {
    let hello = Hello { format_version: ClusterVersion::NEWEST, ..create_hello(2) };
    let valid_bytes = encode_hello(hello).await;
    let accept_hello = async |bytes: &[u8]| {
        let mut stream = tokio::io::join(bytes.chain(&b"R"[..]), Vec::new());
        accept_handshake(&mut stream, create_identity(1), ClusterVersion::NEWEST).await.ok()
    };
    assert_eq!(accept_hello(&valid_bytes).await, Some(hello));
    for bit_index in 0..valid_bytes.len() * 8 {
        let mut bytes = valid_bytes.clone();
        bytes[bit_index / 8] ^= 1 << (bit_index % 8);
        assert_eq!(accept_hello(&bytes).await, None, "bit_index {bit_index}");
    }
}

#[tokio::test]
async fn abandoned_or_malformed_handshake_does_not_replace_a_link() {
    let mut peer = TestPeer::start(1).await;
    let (_socket, link_id) = peer.accept_socket(2).await;
    for bytes in [encode_hello(create_hello(2)).await, b"GET / HTTP/1.1\r\n\r\n".to_vec()] {
        TcpStream::connect(&peer.address).await.unwrap().write_all(&bytes).await.unwrap();
    }
    assert!(timeout(Duration::from_millis(100), peer.receive_input()).await.is_err());
    assert!(peer.transport.links.contains_key(&link_id));
}

/// Returns the bytes with which a dialer starts its handshake.
async fn encode_hello(hello: Hello) -> Vec<u8> {
    let mut stream = tokio::io::join(tokio::io::empty(), Vec::new());
    initiate_handshake(&mut stream, hello, NodeId(0)).await.unwrap_err();
    stream.into_inner().1
}

#[tokio::test]
async fn invalid_hello_is_refused_with_its_cause() {
    let valid_bytes = encode_hello(create_hello(2)).await;
    let cases = [
        (0, b'X', "does not speak the peer protocol"),
        (11, 9, "transport version is 9, expected 1"),
        (15, 99, "format version 99 is not supported"),
        (15, 3, "format version 3; upgrade the cluster to release 0.4"),
        (23, 6, "cluster 0000000000000006, expected 0000000000000007"),
        (27, 1, "own node_id 1"),
        (44, 2, "invalid handshake byte 0x02"),
    ];
    for (index, byte, expected) in cases {
        let mut bytes = valid_bytes.clone();
        bytes[index] = byte;
        let (hello, checksum) = bytes.split_last_chunk_mut().unwrap();
        *checksum = compute_checksum(hello).to_be_bytes();
        let mut stream = tokio::io::join(&bytes[..], Vec::new());
        let message =
            accept_handshake(&mut stream, create_identity(1), ClusterVersion::OLDEST).await.unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
    let mut stream = tokio::io::join(&valid_bytes[..], Vec::new());
    let result = initiate_handshake(&mut stream, create_hello(1), NodeId(3)).await;
    assert!(matches!(result, Err(HandshakeError::WrongNode { actual: NodeId(2), expected: NodeId(3) })));
}

#[tokio::test]
async fn hello_of_version_6_has_the_bytes_of_release_0_6_0() {
    let expected_bytes = [
        b"TWINPEER".as_slice(),
        &[0, 0, 0, 1, 0, 0, 0, 6],
        &7_u64.to_be_bytes(),
        &2_u32.to_be_bytes(),
        &8_u64.to_be_bytes(),
        &9_u64.to_be_bytes(),
        &[0],
    ]
    .concat();
    let checksum = compute_checksum(&expected_bytes).to_be_bytes();
    assert_eq!(encode_hello(create_hello(2)).await, [&expected_bytes[..], &checksum].concat());
}

#[tokio::test]
async fn nodes_connect_whichever_of_them_has_learned_of_the_newer_version() {
    for dialer_version in ClusterVersion::ALL {
        for acceptor_version in ClusterVersion::ALL {
            let (mut dialer, mut acceptor) = tokio::io::duplex(1024);
            let hello = Hello { format_version: dialer_version, ..create_hello(2) };
            let accept = async {
                let received = accept_handshake(&mut acceptor, create_identity(1), acceptor_version).await.unwrap();
                super::handshake::announce_adoption(&mut acceptor).await.unwrap();
                received
            };
            let (answer, received) = tokio::join!(initiate_handshake(&mut dialer, hello, NodeId(1)), accept);
            assert_eq!((received, answer.unwrap().format_version), (hello, acceptor_version));
        }
    }
}
