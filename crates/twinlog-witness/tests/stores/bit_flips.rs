//! One flipped bit in a request or a response, on stores without TLS.

use std::sync::Mutex;

use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};
use tokio_util::task::AbortOnDropHandle;
use twinlog_consensus::{GroupId, RegisterReply, RegisterRequest, VersionedRegister};
use twinlog_witness::{Key, Operation, Outcome};

use super::*;
use crate::{
    conformance::{create_cas, create_register, execute_call, initialize_register, read_register},
    servers::{EtcdCluster, MinioServer},
};

/// Their keys differ in one bit.
const GROUP_IDS: [GroupId; 2] = [GroupId(0), GroupId(1)];

/// Returns the message in the bytes of one read from a socket.
type MessageFinder = fn(&mut [u8]) -> Option<&mut [u8]>;

#[derive(Default)]
struct ProxyState {
    /// The bit to flip in the next message.
    bit_index: Option<usize>,
    /// The size of that message.
    bit_count: usize,
}

async fn copy_bytes(
    mut source: impl AsyncRead + Unpin,
    mut destination: impl AsyncWrite + Unpin,
    find_message: Option<MessageFinder>,
    state: &Mutex<ProxyState>,
) -> std::io::Result<()> {
    let mut buffer = vec![0; 1 << 16];
    while let length @ 1.. = source.read(&mut buffer).await? {
        if let Some(message) = find_message.and_then(|find_message| find_message(&mut buffer[..length])) {
            let mut state = state.lock().unwrap();
            if let Some(bit_index) = state.bit_index.take() {
                state.bit_count = message.len() * 8;
                message[bit_index / 8 % message.len()] ^= 1 << (bit_index % 8);
            }
        }
        destination.write_all(&buffer[..length]).await?;
    }
    Ok(())
}

/// `finders` has that of the requests and that of the responses.
async fn run_proxy(
    listener: TcpListener,
    target: String,
    finders: [Option<MessageFinder>; 2],
    state: Arc<Mutex<ProxyState>>,
) {
    loop {
        let (mut client, _) = listener.accept().await.unwrap();
        let (mut server, state) = (TcpStream::connect(&target).await.unwrap(), state.clone());
        client.set_nodelay(true).and(server.set_nodelay(true)).unwrap();
        tokio::spawn(async move {
            let ((client_reader, client_writer), (server_reader, server_writer)) = (client.split(), server.split());
            tokio::select! {
                _ = copy_bytes(client_reader, server_writer, finders[0], &state) => {}
                _ = copy_bytes(server_reader, client_writer, finders[1], &state) => {}
            }
        });
    }
}

/// Returns the payload of the first HTTP/2 `DATA` frame that names a register.
fn find_grpc_message(mut bytes: &mut [u8]) -> Option<&mut [u8]> {
    loop {
        let (header, rest) = bytes.split_at_mut_checked(9)?;
        let (payload, rest) = rest.split_at_mut_checked(usize::from(u16::from_be_bytes([header[1], header[2]])))?;
        if header[3] == 0 && String::from_utf8_lossy(payload).contains("/registers/") {
            return Some(payload);
        }
        bytes = rest;
    }
}

fn find_put_request(bytes: &mut [u8]) -> Option<&mut [u8]> {
    (bytes.starts_with(b"PUT ") && String::from_utf8_lossy(bytes).contains("/registers/")).then_some(bytes)
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Call {
    Read,
    WinningCas,
    LosingCas,
    LosingCreate,
}

/// Repeats `call` with one flipped bit, for the `bit_indexes` that lie within its message. Its reply must be right or
/// unknown, and both registers must have a value that a correct request could have left.
async fn check_bit_flips(
    config: &WitnessConfig,
    finders: [Option<MessageFinder>; 2],
    call: Call,
    bit_indexes: impl Iterator<Item = usize>,
) {
    let config = WitnessConfig { prefix: format!("{:08x}", rand::random::<u32>()), ..config.clone() };
    let (listener, state) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::new(Mutex::default()));
    let target = config.endpoints[0].trim_start_matches("http://");
    let endpoints = vec![config.endpoints[0].replace(target, &listener.local_addr().unwrap().to_string())];
    let _proxy = AbortOnDropHandle::new(tokio::spawn(run_proxy(listener, target.into(), finders, state.clone())));
    let (direct_witness, witness) = (connect(&config), connect(&WitnessConfig { endpoints, ..config.clone() }));
    initialize_register(&witness, GROUP_IDS[0]).await;
    let other_version = initialize_register(&witness, GROUP_IDS[1]).await;
    let mut previous = read_register(&witness, GROUP_IDS[0]).await.unwrap();
    for bit_index in bit_indexes {
        // Every term has three bytes, so that all messages have one size.
        let term = 20_000 + bit_index as u64;
        let request = match call {
            Call::Read => RegisterRequest::Read,
            Call::WinningCas => create_cas(&previous.version, term),
            Call::LosingCas => create_cas(&other_version, term),
            Call::LosingCreate => RegisterRequest::Create { register: create_register(term) },
        };
        *state.lock().unwrap() = ProxyState { bit_index: Some(bit_index), bit_count: usize::MAX };
        // A corrupt length can leave the server waiting for further bytes.
        let reply = timeout(Duration::from_secs(5), execute_call(&witness, GROUP_IDS[0], request)).await;
        let reply = reply.unwrap_or(RegisterReply::Unknown);
        let registers = direct_witness.read_registers(&GROUP_IDS).await.unwrap();
        let context = format!("{call:?}, bit_index {bit_index}: {reply:?}, {registers:?}");
        let [Some(current), Some(VersionedRegister { version, .. })] = &registers[..] else { panic!("{context}") };
        assert_eq!(*version, other_version, "{context}");
        assert!(*current == previous || call == Call::WinningCas, "{context}");
        match reply {
            RegisterReply::Written(version) => {
                assert_eq!(*current, VersionedRegister { register: create_register(term), version }, "{context}");
            }
            RegisterReply::Value(value) => assert_eq!(value, *current, "{context}"),
            RegisterReply::Conflict => assert_ne!(current.register, create_register(term), "{context}"),
            reply => assert_eq!(reply, RegisterReply::Unknown, "{context}"),
        }
        previous = current.clone();
        if bit_index >= state.lock().unwrap().bit_count {
            return;
        }
    }
    panic!("{call:?}: the proxy has seen no message, or bit_indexes end within it");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs etcd"]
async fn no_flipped_bit_changes_an_outcome_or_a_register_on_etcd() {
    let cluster = EtcdCluster::start(1, None).await;
    let mut checks = Vec::new();
    for call in [Call::Read, Call::WinningCas, Call::LosingCas, Call::LosingCreate] {
        checks.push(check_bit_flips(&cluster.config, [Some(find_grpc_message), None], call, 0..4000));
        checks.push(check_bit_flips(&cluster.config, [None, Some(find_grpc_message)], call, 0..4000));
    }
    join_all(checks).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs minio"]
async fn no_flipped_bit_in_a_request_changes_an_outcome_or_a_register_on_minio() {
    let server = MinioServer::start(None).await;
    let check_call =
        |call| check_bit_flips(&server.config, [Some(find_put_request), None], call, (0..12_000).step_by(8));
    join_all([Call::WinningCas, Call::LosingCreate].map(check_call)).await;
}

#[tokio::test]
async fn value_of_another_group_is_a_missing_register() {
    let witness = Witness::new(Arc::new(MemoryStore::default()));
    initialize_register(&witness, GROUP_IDS[0]).await;
    let outcomes = witness.get_store().execute(vec![(Key::Register(GROUP_IDS[0]), Operation::Read)]).await.unwrap();
    let [Outcome::Found(stored)] = &outcomes[..] else { panic!("{outcomes:?}") };
    let copy = (Key::Register(GROUP_IDS[1]), Operation::Create { value: stored.value.clone() });
    assert!(matches!(witness.get_store().execute(vec![copy]).await.unwrap()[..], [Outcome::Written(_)]));
    assert_eq!(read_register(&witness, GROUP_IDS[1]).await, None);
}
