//! Tests of listeners, TLS, config files and injected faults, on loopback sockets.

mod addresses;
mod certificate_changes;
mod config;
mod external_authorities;
mod faults;
mod listeners;
mod revocation;
mod tls;

use futures::StreamExt;
use twinlog_net::{Connection, ConnectionLimits, Listener, Network, ServerIdentity};

/// Returns a listener on a free loopback port, and its address.
async fn create_listener(network: &Network) -> (Listener, String) {
    let listener = network.listen("127.0.0.1:0", ConnectionLimits::default()).await.unwrap();
    let address = listener.get_local_address().to_string();
    (listener, address)
}

/// Returns the dialing and the accepting end of a new connection to `listener`.
async fn connect_to_listener(network: &Network, listener: &mut Listener) -> (Connection, Connection) {
    let dialer = network.connect(&listener.get_local_address().to_string(), ServerIdentity::Node).await.unwrap();
    (dialer, listener.next().await.unwrap().unwrap())
}
