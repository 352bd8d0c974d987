use std::time::{Duration, Instant};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::timeout,
};
use twinlog_net::{
    Connection, FaultInjector, Network, ServerIdentity,
    fault::{BandwidthLimit, CLIENTS_REMOTE, DirectionFaults, FaultFile, LinkRule},
};

use crate::{connect_to_listener, create_listener};

const CUT: DirectionFaults = DirectionFaults { cut: true, delay_ms: 0, jitter_ms: 0 };
const HEALTHY: DirectionFaults = DirectionFaults { cut: false, ..CUT };
/// How long a test observes that nothing arrives.
const SILENCE: Duration = Duration::from_millis(100);

fn create_faulty_network() -> Network {
    Network::default().with_faults(FaultInjector::from_faults(FaultFile::default()))
}

fn set_link_faults(network: &Network, remote: &str, outbound: DirectionFaults, inbound: DirectionFaults) {
    let links = vec![LinkRule { remotes: vec![remote.into()], outbound, inbound }];
    network.get_faults().set_faults(FaultFile { links, ..FaultFile::default() });
}

async fn is_silent(connection: &mut Connection) -> bool {
    timeout(SILENCE, connection.read_u8()).await.is_err()
}

#[tokio::test]
async fn one_way_cut_holds_one_direction_until_healed() {
    for is_outbound in [true, false] {
        let network = create_faulty_network();
        let (mut listener, address) = create_listener(&Network::default()).await;
        let (dialer, acceptor) = connect_to_listener(&network, &mut listener).await;
        let (outbound, inbound, mut sender, mut receiver) =
            if is_outbound { (CUT, HEALTHY, dialer, acceptor) } else { (HEALTHY, CUT, acceptor, dialer) };
        set_link_faults(&network, &address, outbound, inbound);
        sender.write_u8(1).await.unwrap();
        receiver.write_u8(2).await.unwrap();
        assert_eq!(sender.read_u8().await.unwrap(), 2);
        assert!(is_silent(&mut receiver).await);

        set_link_faults(&network, &address, HEALTHY, HEALTHY);
        sender.write_u8(3).await.unwrap();
        assert_eq!(receiver.read_u16().await.unwrap(), 0x0103);
    }
}

#[tokio::test]
async fn cut_hides_close_and_blocks_new_connections() {
    let network = create_faulty_network();
    let (mut listener, address) = create_listener(&Network::default()).await;
    let (dialer, mut acceptor) = connect_to_listener(&network, &mut listener).await;
    set_link_faults(&network, &address, CUT, HEALTHY);
    drop(dialer);
    assert!(is_silent(&mut acceptor).await);
    assert!(timeout(SILENCE, network.connect(&address, ServerIdentity::Node)).await.is_err());

    set_link_faults(&network, &address, HEALTHY, HEALTHY);
    assert_eq!(acceptor.read(&mut [0]).await.unwrap(), 0);
}

#[tokio::test]
async fn delay_with_jitter_preserves_byte_order() {
    let network = create_faulty_network();
    let (mut listener, address) = create_listener(&Network::default()).await;
    let (dialer, acceptor) = connect_to_listener(&network, &mut listener).await;
    let delay = DirectionFaults { cut: false, delay_ms: 30, jitter_ms: 20 };
    set_link_faults(&network, &address, delay, delay);
    tokio::spawn(async {
        let (mut reader, mut writer) = tokio::io::split(acceptor);
        tokio::io::copy(&mut reader, &mut writer).await
    });

    let start_time = Instant::now();
    let expected: Vec<u8> = (0..1_000_000).map(|_| rand::random()).collect();
    let (mut reader, mut writer) = tokio::io::split(dialer);
    let mut actual = Vec::new();
    let write_and_close = async { writer.write_all(&expected).await.and(writer.shutdown().await) };
    tokio::try_join!(write_and_close, reader.read_to_end(&mut actual)).unwrap();
    assert!(actual == expected);
    assert!(start_time.elapsed() >= Duration::from_millis(60));
}

#[tokio::test]
async fn small_message_waits_behind_the_bulk_data_of_another_process() {
    const BULK_BYTES: usize = 100_000;
    let directory = tempfile::tempdir().unwrap();
    let (mut listener, address) = create_listener(&Network::default()).await;
    let (mut networks, mut connections) = (Vec::new(), Vec::new());
    // The first process sends over the link, and the second receives over it.
    for (outbound_remotes, inbound_remotes) in [(vec![address.clone()], Vec::new()), (Vec::new(), vec![address])] {
        let (kbit_per_s, queue_file) = (4000.try_into().unwrap(), directory.path().join("queue"));
        let bandwidth_limits = vec![BandwidthLimit { outbound_remotes, inbound_remotes, kbit_per_s, queue_file }];
        let faults = FaultInjector::from_faults(FaultFile { bandwidth_limits, ..FaultFile::default() });
        let network = Network::default().with_faults(faults);
        connections.push(connect_to_listener(&network, &mut listener).await);
        networks.push(network);
    }
    let [(bulk_sender, bulk_receiver), (ping_receiver, ping_sender)] = &mut connections[..] else { unreachable!() };

    let start_time = Instant::now();
    bulk_sender.write_all(&[7; BULK_BYTES]).await.unwrap();
    ping_sender.write_u8(1).await.unwrap();
    assert_eq!(ping_receiver.read_u8().await.unwrap(), 1);
    assert!(start_time.elapsed() >= Duration::from_millis(200), "100,000 bytes take 200 ms at 4,000 kbit/s");
    let mut received_bytes = vec![0; BULK_BYTES];
    bulk_receiver.read_exact(&mut received_bytes).await.unwrap();
    assert!(received_bytes == [7; BULK_BYTES]);
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn client_cut_spares_cluster_members() {
    let server = create_faulty_network();
    let (mut listener, _) = create_listener(&server).await;
    set_link_faults(&server, CLIENTS_REMOTE, CUT, CUT);
    for (network, expected_silence) in [(Network::default(), true), (create_faulty_network(), false)] {
        let (mut dialer, mut acceptor) = connect_to_listener(&network, &mut listener).await;
        dialer.write_u8(1).await.unwrap();
        assert_eq!(is_silent(&mut acceptor).await, expected_silence);
    }
}

#[tokio::test]
async fn fault_file_is_reloaded_on_signal() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("faults.json");
    let mut faults = FaultInjector::from_file(Some(&path)).unwrap().subscribe();
    assert_eq!(FaultFile::load_applied_sequence(&path), Some(0));

    let expected = FaultFile { sequence: 7, ..FaultFile::default() };
    expected.save(&path).unwrap();
    rustix::process::kill_process(rustix::process::getpid(), rustix::process::Signal::USR1).unwrap();
    faults.wait_for(|faults| *faults == expected).await.unwrap();
    let wait_for_confirmation = async {
        while FaultFile::load_applied_sequence(&path) != Some(7) {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait_for_confirmation).await.unwrap();
}
