//! Tests of whole nodes in one process, through their sockets and with generated gRPC clients.

mod cluster;
mod configuration;
mod connection_limits;
mod forwarding;
mod lifecycle;
mod limits;
mod other_releases;
mod reused_addresses;
mod roles;
mod slow_links;
mod stream_resources;
