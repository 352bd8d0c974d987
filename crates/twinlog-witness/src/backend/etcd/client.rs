//! gRPC calls to etcd, with authentication.

use std::{sync::Arc, time::Duration};

use prost::Message;
use tokio::sync::Mutex;
use tokio_util::sync::CancellationToken;
use tonic::{
    Code, Request, Status,
    client::Grpc,
    codegen::http::uri::PathAndQuery,
    metadata::{AsciiMetadataValue, MetadataValue},
    transport::Channel,
};
use twinlog_net::{Network, ServerIdentity};

use super::messages::{
    AUTHENTICATE_PATH, AuthenticateRequest, AuthenticateResponse, RANGE_PATH, RangeRequest, RangeResponse,
};
use crate::{
    StoreError,
    backend::{describe_error, failover::Connector},
    config::Credentials,
};

pub(super) struct EtcdClient {
    network: Network,
    /// A key within the prefix, so that the user may read it. It is never written.
    probe_key: String,
    credentials: Option<Credentials>,
    /// Shared by all connections, because etcd spends about 100 ms of CPU time on a password check.
    token: Mutex<Option<AsciiMetadataValue>>,
}

#[derive(Clone)]
pub(super) struct EtcdConnection {
    address: Arc<str>,
    channel: Channel,
    /// Not shared among connections, so that a silent member blocks no other.
    authentication_lock: Arc<Mutex<()>>,
}

impl EtcdClient {
    pub fn new(network: Network, prefix: &str, credentials: Option<Credentials>) -> Self {
        Self { network, probe_key: format!("{prefix}/probe"), credentials, token: Mutex::new(None) }
    }

    /// Reads an absent key from one member's memory. The member refuses while it knows no leader.
    pub async fn send_probe(&self, connection: &EtcdConnection) -> Result<(), StoreError> {
        let request = RangeRequest { key: self.probe_key.clone(), serializable: true };
        self.send_request::<_, RangeResponse>(connection, RANGE_PATH, request).await.map(drop)
    }

    /// Sends `message`. It is sent again only if etcd rejected its token, and so did not apply it.
    pub async fn send_request<Q, R>(
        &self,
        connection: &EtcdConnection,
        path: &'static str,
        message: Q,
    ) -> Result<R, StoreError>
    where
        Q: Message + Clone + 'static,
        R: Message + Default + 'static,
    {
        let exchange = async {
            let token = self.get_token(connection, None).await?;
            match call_method(connection, path, message.clone(), token.clone()).await {
                Err(status) if token.is_some() && is_token_rejection(&status) => {
                    call_method(connection, path, message, self.get_token(connection, token).await?).await
                }
                result => result,
            }
        };
        exchange.await.map_err(|status| convert_status(&connection.address, &status))
    }

    /// Returns the cached token, or a new one if there is none or it equals `rejected_token`.
    async fn get_token(
        &self,
        connection: &EtcdConnection,
        rejected_token: Option<AsciiMetadataValue>,
    ) -> Result<Option<AsciiMetadataValue>, Status> {
        let Some(credentials) = &self.credentials else { return Ok(None) };
        let _authentication = connection.authentication_lock.lock().await;
        let cached_token = self.token.lock().await.clone();
        if cached_token.is_some() && cached_token != rejected_token {
            return Ok(cached_token);
        }
        let request =
            AuthenticateRequest { name: credentials.username.clone(), password: credentials.password.clone() };
        let response: AuthenticateResponse = call_method(connection, AUTHENTICATE_PATH, request, None).await?;
        let mut token =
            MetadataValue::try_from(response.token).map_err(|_| Status::internal("the token is not ASCII"))?;
        token.set_sensitive(true);
        *self.token.lock().await = Some(token.clone());
        Ok(Some(token))
    }
}

impl Connector for Arc<EtcdClient> {
    type Connection = EtcdConnection;

    /// Even a local read waits while etcd commits its backend to disk.
    const SILENCE_INTERVAL: Duration = Duration::from_millis(150);

    async fn open_connection(&self, address: &str, _closed: CancellationToken) -> Result<EtcdConnection, StoreError> {
        let channel = self.network.create_channel(address, ServerIdentity::Host);
        let channel = channel.map_err(|error| StoreError::Refused(error.to_string()))?;
        Ok(EtcdConnection { address: address.into(), channel, authentication_lock: Arc::default() })
    }

    async fn check_health(&self, connection: &EtcdConnection) -> Result<(), StoreError> {
        self.send_probe(connection).await
    }
}

async fn call_method<Q, R>(
    connection: &EtcdConnection,
    path: &'static str,
    message: Q,
    token: Option<AsciiMetadataValue>,
) -> Result<R, Status>
where
    Q: Message + 'static,
    R: Message + Default + 'static,
{
    let mut request = Request::new(message);
    request.metadata_mut().insert("hasleader", MetadataValue::from_static("true"));
    if let Some(token) = token {
        request.metadata_mut().insert("token", token);
    }
    let mut grpc = Grpc::new(connection.channel.clone());
    grpc.ready().await.map_err(|error| Status::unavailable(describe_error(&error)))?;
    let response = grpc.unary(request, PathAndQuery::from_static(path), tonic_prost::ProstCodec::default()).await?;
    Ok(response.into_inner())
}

fn is_token_rejection(status: &Status) -> bool {
    status.code() == Code::Unauthenticated || status.message().contains("auth store is old")
}

fn convert_status(address: &str, status: &Status) -> StoreError {
    let reason = match std::error::Error::source(status) {
        Some(source) => format!("{address}: {}", describe_error(source)),
        None => format!("{address}: {}", status.message()),
    };
    match status.code() {
        Code::InvalidArgument
        | Code::PermissionDenied
        | Code::Unauthenticated
        | Code::Unimplemented
        | Code::FailedPrecondition => StoreError::Refused(reason),
        _ => StoreError::Unavailable(reason),
    }
}
