//! Links that fail in one direction, or are slow.

use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpListener,
};
use tokio_util::task::AbortOnDropHandle;

use super::*;

async fn wait_for_problem(test: &TestService, index: usize, expected_text: &str) {
    wait_until(expected_text, async || test.get_status(index).await.problem.contains(expected_text)).await;
}

/// A request to a process that cannot forward it gets no reply.
async fn wait_for_write(store: &Arc<dyn Store>) {
    let is_written =
        async || matches!(timeout(Duration::from_secs(3), execute_once(store, Operation::Delete)).await, Ok(Ok(_)));
    wait_until("a write succeeds", is_written).await;
}

#[tokio::test]
async fn leader_whose_port_is_blocked_is_replaced() {
    let test = TestService::start().await;
    let leader = test.find_leader().await;
    for injector in &test.injectors {
        injector.set_faults(create_cut(vec![test.service.get_addresses()[leader].clone()]));
    }
    wait_for_write(&test.connect_to_process((leader + 1) % PROCESS_COUNT)).await;
    wait_for_problem(&test, leader, "its port is blocked").await;
    test.set_witness_faults(WitnessFaults::default());
    wait_until("the process is ready", async || test.get_status(leader).await.is_ready).await;
}

#[tokio::test]
async fn client_leaves_a_follower_that_cannot_forward() {
    let test = TestService::start().await;
    let follower = (test.find_leader().await + 1) % PROCESS_COUNT;
    let mut other_addresses = test.service.get_addresses();
    other_addresses.remove(follower);
    let injector = FaultInjector::from_faults(create_cut(other_addresses.clone()));
    let store = connect_to(test.service.get_addresses(), &Network::default().with_faults(injector.clone()));
    wait_for_write(&store).await;
    test.injectors[follower].set_faults(create_cut(other_addresses));
    injector.set_faults(FaultFile::default());
    wait_for_write(&store).await;
    wait_for_problem(&test, follower, "cannot forward requests to the leader").await;
}

#[tokio::test]
async fn relay_answers_no_probe_once_the_processes_are_cut_from_each_other() {
    let test = TestService::start().await;
    let reader = record_reads::RecordReader::start_relay(&test).await;
    wait_until("the relay answers", async || reader.read_counter(0).await.is_some()).await;
    for injector in &test.injectors {
        injector.set_faults(create_cut(test.service.get_addresses()));
    }
    assert_eq!(reader.read_counter(0).await, None);
}

/// Copies 8 Mbit/s.
async fn copy_slowly(mut reader: impl AsyncRead + Unpin, mut writer: impl AsyncWrite + Unpin) -> std::io::Result<()> {
    let mut buffer = vec![0; 20_000];
    while let byte_count @ 1.. = reader.read(&mut buffer).await? {
        writer.write_all(&buffer[..byte_count]).await?;
        sleep(Duration::from_micros(byte_count as u64)).await;
    }
    Ok(())
}

#[tokio::test]
async fn large_request_and_large_reply_pass_a_slow_link() {
    let test = TestService::start().await;
    let address = test.service.get_addresses().remove(test.find_leader().await);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let store = connect_to(vec![listener.local_addr().unwrap().to_string()], &Network::default());
    let _proxy = AbortOnDropHandle::new(tokio::spawn(async move {
        loop {
            let (client_reader, client_writer) = listener.accept().await.unwrap().0.into_split();
            let (server_reader, server_writer) = TcpStream::connect(&address).await.unwrap().into_split();
            tokio::spawn(copy_slowly(client_reader, server_writer));
            tokio::spawn(copy_slowly(server_reader, client_writer));
        }
    }));
    let value = Bytes::from(vec![7; 2 << 20]);
    let write = Operation::Create { value: value.clone() };
    wait_until("the write succeeds", async || execute_once(&store, write.clone()).await.is_ok()).await;
    let outcome =
        retry_until_some("the read succeeds", async || execute_once(&store, Operation::Read).await.ok()).await;
    assert!(matches!(outcome, Outcome::Found(stored) if stored.value == value));
}
