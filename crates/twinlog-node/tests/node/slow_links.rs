//! A link that transfers bytes is not replaced, however long a message takes.

use std::time::Duration;

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};
use twinlog_client::{Client, ClientConfig};

use crate::cluster::{TestCluster, create_append};

/// Returns the address of a proxy that passes at most 250 kB/s toward `node_address`.
async fn start_slow_proxy(node_address: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        loop {
            let (mut client_reader, mut client_writer) = listener.accept().await.unwrap().0.into_split();
            let (mut node_reader, mut node_writer) = TcpStream::connect(&node_address).await.unwrap().into_split();
            tokio::spawn(async move { tokio::io::copy(&mut node_reader, &mut client_writer).await });
            tokio::spawn(async move {
                let mut buffer = [0; 5000];
                while let Ok(byte_count @ 1..) = client_reader.read(&mut buffer).await
                    && node_writer.write_all(&buffer[..byte_count]).await.is_ok()
                {
                    tokio::time::sleep(Duration::from_millis(20)).await;
                }
            });
        }
    });
    address
}

#[tokio::test]
async fn large_append_completes_over_a_slow_link() {
    let cluster = TestCluster::start(2, false).await;
    let mut metadata = cluster.metadata.clone();
    for node in &mut metadata.nodes {
        node.client_address = start_slow_proxy(node.client_address.clone()).await;
    }
    let config = ClientConfig { timeout: Duration::from_secs(50), ..Default::default() };
    let reply = Client::with_metadata(metadata.into(), config).append(create_append(vec![7; 1_000_000])).await;
    assert_eq!(reply.unwrap().first_offset, 0);
}
