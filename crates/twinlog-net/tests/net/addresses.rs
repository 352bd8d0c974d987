use std::{net::SocketAddr, time::Duration};

use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    time::timeout,
};
use twinlog_net::Network;

fn bind_socket() -> (TcpSocket, SocketAddr) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = socket.local_addr().unwrap();
    (socket, address)
}

/// Returns an address that drops connection requests, because the queue of its listener is full.
async fn create_silent_address() -> (SocketAddr, (TcpListener, Vec<TcpStream>)) {
    let (socket, address) = bind_socket();
    let listener = socket.listen(0).unwrap();
    let mut connections = Vec::new();
    while let Ok(connection) = timeout(Duration::from_millis(500), TcpStream::connect(address)).await {
        connections.push(connection.unwrap());
    }
    (address, (listener, connections))
}

#[tokio::test]
async fn addresses_that_drop_packets_or_refuse_do_not_hide_a_later_one() {
    let (silent_address, _sockets) = create_silent_address().await;
    let (_socket, closed_address) = bind_socket();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let addresses = [silent_address, closed_address, silent_address, listener.local_addr().unwrap()];
    // The kernel gives up on a silent address only after two minutes.
    let socket = timeout(Duration::from_secs(30), Network::default().connect_to_any(&addresses)).await;
    assert_eq!(socket.unwrap().unwrap().peer_addr().unwrap(), addresses[3]);

    let error = Network::default().connect_to_any(&[closed_address; 2]).await.unwrap_err();
    assert_eq!(error.kind(), std::io::ErrorKind::ConnectionRefused);
}
