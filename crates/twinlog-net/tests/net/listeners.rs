use futures::StreamExt;
use tokio::{io::AsyncReadExt, net::TcpStream};
use twinlog_net::{ConnectionLimits, NetError, Network};

use crate::{connect_to_listener, create_listener};

#[tokio::test]
async fn wildcard_address_is_refused_without_tls() {
    let result = Network::default().listen("0.0.0.0:0", ConnectionLimits::default()).await;
    assert!(matches!(result, Err(NetError::InsecureListener { .. })));
}

#[tokio::test]
async fn connection_that_the_owner_does_not_take_is_closed() {
    let network = Network::default();
    let (mut listener, address) = create_listener(&network).await;
    let mut socket = TcpStream::connect(address).await.unwrap();
    let result = tokio::time::timeout(std::time::Duration::from_secs(60), socket.read(&mut [0])).await;
    assert_eq!(result.expect("the connection is still open").unwrap(), 0);

    let socket = TcpStream::connect(listener.get_local_address()).await.unwrap();
    assert_eq!(listener.next().await.unwrap().unwrap().get_info().remote_address, socket.local_addr().unwrap());
}

#[tokio::test]
async fn port_in_use_is_named() {
    let (_listener, address) = create_listener(&Network::default()).await;
    let message = Network::default().listen(&address, ConnectionLimits::default()).await.err().unwrap().to_string();
    assert!(message.contains(&address) && message.contains("in use"), "{message}");
}

#[tokio::test]
async fn connection_beyond_limit_is_closed_until_another_ends() {
    for (max_connections, max_connections_per_address) in [(1, 9), (9, 1)] {
        let network = Network::default();
        let limits = ConnectionLimits { max_connections, max_connections_per_address };
        let mut listener = network.listen("127.0.0.1:0", limits).await.unwrap();
        let first = connect_to_listener(&network, &mut listener).await;
        let mut second = TcpStream::connect(listener.get_local_address()).await.unwrap();
        assert_eq!(second.read(&mut [0]).await.unwrap(), 0);

        drop(first);
        let third = TcpStream::connect(listener.get_local_address()).await.unwrap();
        assert_eq!(listener.next().await.unwrap().unwrap().get_info().remote_address, third.local_addr().unwrap());
    }
}
