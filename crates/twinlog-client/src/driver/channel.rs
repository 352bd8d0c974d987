//! gRPC calls on one HTTP/2 connection. It uses `h2` directly, because tonic offers no ping on demand.

use std::fmt::Display;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use h2::client::{Connection, SendRequest};
use h2::{RecvStream, SendStream};
use http::HeaderMap;
use prost::Message;
use tonic::{Code, Status};
use twinlog_net::{Network, NodeIdentity, ServerIdentity, create_http2_client, parse_address};
use twinlog_proto::limits::MAX_MESSAGE_BYTES;

use super::progress::ObservedConnection;
use crate::{Error, ErrorCode};

/// Short, because a new attempt costs the node nothing, and TCP repeats an old one ever more rarely.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Long, because a node with a queue of handshakes would otherwise work only on abandoned ones.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);
/// Allows for the metadata of a large cluster.
const MAX_RECEIVED_MESSAGE_BYTES: usize = 4 * MAX_MESSAGE_BYTES;
/// The compression flag and the length of a gRPC message.
const PREFIX_BYTES: usize = 5;

/// Starts calls on a connection.
#[derive(Clone)]
pub struct Channel {
    sender: SendRequest<Bytes>,
    address: String,
    user_agent: String,
}

/// The response of a call.
pub struct MessageReader {
    /// The node that the response headers name.
    pub identity: Option<NodeIdentity>,
    stream: RecvStream,
    buffer: BytesMut,
}

pub fn create_transport_error(cause: impl Display) -> Error {
    Error::outcome_unknown(ErrorCode::Unavailable, cause.to_string())
}

/// Fails with a message that names `subject` if `future` takes longer than `timeout`.
pub async fn run_with_timeout<T>(
    subject: &str,
    timeout: Duration,
    future: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    let result = tokio::time::timeout(timeout, future).await;
    result.map_err(|_| create_transport_error(format_args!("no {subject} within {timeout:?}")))?
}

/// Returns `message` with its gRPC prefix.
pub fn frame_message(message: &[u8]) -> Bytes {
    [&[0][..], &(message.len() as u32).to_be_bytes(), message].concat().into()
}

impl Channel {
    /// Calls `on_accept` after the TCP handshake, and `on_progress` while data arrives. The caller must poll the returned
    /// connection.
    pub async fn connect<F: Fn() + Unpin>(
        network: &Network,
        address: &str,
        on_accept: impl FnOnce(),
        on_progress: F,
    ) -> Result<(Self, Connection<ObservedConnection<F>>), Error> {
        parse_address(address).map_err(create_transport_error)?;
        network.resolve_address(address).await.map_err(create_transport_error)?;
        let connect = async { network.connect_without_tls(address).await.map_err(create_transport_error) };
        let socket = run_with_timeout("connection", CONNECT_TIMEOUT, connect).await?;
        on_accept();
        let handshake = async {
            let stream =
                network.start_tls(socket, address, ServerIdentity::Node).await.map_err(create_transport_error)?;
            create_http2_client()
                .handshake(ObservedConnection::new(stream, on_progress))
                .await
                .map_err(create_transport_error)
        };
        let (sender, connection) = run_with_timeout("handshake", HANDSHAKE_TIMEOUT, handshake).await?;
        let user_agent = network.get_user_agent().unwrap_or(twinlog_net::USER_AGENT).to_owned();
        Ok((Self { sender, address: address.to_owned(), user_agent }, connection))
    }

    /// Calls `method` of the service `Log`, and waits for the response headers. Without `only_message`, the request
    /// is a stream.
    pub async fn start_call(
        &self,
        method: &str,
        only_message: Option<&[u8]>,
    ) -> Result<(SendStream<Bytes>, MessageReader), Error> {
        let request = http::Request::post(format!("http://{}/twinlog.v1.Log/{method}", self.address))
            .header("content-type", "application/grpc")
            .header("user-agent", &self.user_agent)
            .header(twinlog_net::PROGRESS_HEADER, "1")
            .header("te", "trailers");
        let request = request.body(()).map_err(create_transport_error)?;
        let mut sender = self.sender.clone().ready().await.map_err(create_transport_error)?;
        let (response, mut stream) = sender.send_request(request, false).map_err(create_transport_error)?;
        if let Some(message) = only_message {
            // Only the response has the cause of a closed stream, such as a TLS alert.
            let _closed = stream.send_data(frame_message(message), true);
        }
        let response = response.await.map_err(create_transport_error)?;
        check_status(response.headers())?;
        if !response.status().is_success() {
            return Err(create_transport_error(format_args!("the HTTP status is {}", response.status())));
        }
        let identity = NodeIdentity::from_headers(response.headers());
        Ok((stream, MessageReader { identity, stream: response.into_body(), buffer: BytesMut::new() }))
    }
}

fn check_status(headers: &HeaderMap) -> Result<(), Error> {
    match Status::from_header_map(headers) {
        Some(status) if status.code() != Code::Ok => Err(status.into()),
        _ => Ok(()),
    }
}

impl MessageReader {
    /// Returns the next message, and calls `on_fragment` for each part of it before the last. The end of the response
    /// is an error.
    pub async fn receive_message<M: Message + Default>(&mut self, on_fragment: impl Fn()) -> Result<M, Error> {
        loop {
            if let Some(message) = self.take_message()? {
                return M::decode(message).map_err(create_transport_error);
            }
            if !self.buffer.is_empty() {
                on_fragment();
            }
            let Some(chunk) = self.stream.data().await.transpose().map_err(create_transport_error)? else {
                check_status(&self.stream.trailers().await.map_err(create_transport_error)?.unwrap_or_default())?;
                return Err(create_transport_error("the node has closed the stream"));
            };
            self.stream.flow_control().release_capacity(chunk.len()).map_err(create_transport_error)?;
            self.buffer.extend_from_slice(&chunk);
        }
    }

    fn take_message(&mut self) -> Result<Option<Bytes>, Error> {
        let Some(mut prefix) = self.buffer.get(..PREFIX_BYTES) else { return Ok(None) };
        let (compression_flag, length) = (prefix.get_u8(), prefix.get_u32() as usize);
        if compression_flag != 0 || length > MAX_RECEIVED_MESSAGE_BYTES {
            return Err(create_transport_error(format_args!(
                "a reply has the compression flag {compression_flag} and {length} bytes, expected 0 and at most \
                 {MAX_RECEIVED_MESSAGE_BYTES}"
            )));
        }
        if self.buffer.len() < PREFIX_BYTES + length {
            return Ok(None);
        }
        self.buffer.advance(PREFIX_BYTES);
        Ok(Some(self.buffer.split_to(length).freeze()))
    }
}
