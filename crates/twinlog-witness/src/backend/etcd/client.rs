//! gRPC calls to etcd, with authentication.

use std::{sync::Arc, time::Duration};

use prost::Message;
use tokio::{
    sync::{Mutex, OnceCell},
    time::{Instant, sleep},
};
use tokio_util::sync::CancellationToken;
use tonic::{
    Code, Request, Status,
    client::Grpc,
    codegen::http::uri::PathAndQuery,
    metadata::{AsciiMetadataValue, MetadataValue},
    transport::Channel,
};
use twinlog_core::Backoff;
use twinlog_net::{Network, ServerIdentity};

use super::{
    messages::{
        AUTHENTICATE_PATH, AuthenticateRequest, AuthenticateResponse, COMPACT_PATH, CompactionRequest,
        MEMBER_LIST_PATH, Member, MemberListResponse, RANGE_PATH, RangeRequest, RangeResponse, STATUS_PATH,
        StatusResponse,
    },
    version::{HIDDEN_REJECTED_VERSIONS, check_version},
};
use crate::{
    StoreError,
    backend::{describe_error, failover::Connector},
    config::Credentials,
};

/// etcd rejects a request before it applies it if one of these is part of its message. The wording differs among its
/// versions, and their status codes are also those of other errors.
const TOKEN_REJECTIONS: [&str; 4] =
    ["invalid auth token", "revision of auth store is old", "revision in header is old", "user name is empty"];
pub(super) const PERMISSION_DENIED: &str = "permission denied";
/// Part of etcd's message both for a compacted revision and for a future one, which a restored store gives.
pub(super) const REVISION_REJECTION: &str = "mvcc: required revision";
const AUTHENTICATION_DISABLED: &str = "authentication is not enabled";
/// Each change to etcd's users or roles can invalidate a token, and an operator makes several in a row.
const MAX_TOKEN_RENEWALS: usize = 3;
/// A health check that is unanswered for this long is compared with a call without a token.
const TOKEN_CHECK_DELAY: Duration = Duration::from_millis(250);
/// A refused password is tried again after an interval that doubles within this range.
const LOGIN_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(16));
const PASSWORD_REFUSAL: &str = "authentication failed";

/// The latest login that etcd has refused for its password.
struct RefusedLogin {
    password: String,
    status: Status,
    time: Instant,
    backoff: Backoff,
}

/// The result of a login.
#[derive(Clone, Default)]
struct Login {
    /// Counts the logins. It is 0 before the first.
    sequence: u64,
    /// `None` if etcd does not use authentication.
    token: Option<AsciiMetadataValue>,
}

impl Login {
    fn is_rejected_by(&self, status: &Status) -> bool {
        // Without a token, etcd takes the common name of a client certificate as the user.
        is_token_rejection(status) || (self.token.is_none() && status.code() == Code::PermissionDenied)
    }
}

pub(super) struct EtcdClient {
    network: Network,
    /// A key within the prefix, so that the user may read it. It is never written.
    probe_key: String,
    credentials: Option<Credentials>,
    /// Shared by all connections, because etcd spends about 100 ms of CPU time on a password check.
    login: Mutex<Login>,
    refused_login: Mutex<Option<RefusedLogin>>,
}

#[derive(Clone)]
pub(super) struct EtcdConnection {
    address: Arc<str>,
    channel: Channel,
    /// Not shared among connections, so that a silent member blocks no other.
    authentication_lock: Arc<Mutex<()>>,
    /// Set once the member has reported an accepted version.
    version_check: Arc<OnceCell<()>>,
}

impl EtcdClient {
    pub fn new(network: Network, prefix: &str, credentials: Option<Credentials>) -> Self {
        Self {
            network,
            probe_key: format!("{prefix}/probe"),
            credentials,
            login: Mutex::default(),
            refused_login: Mutex::default(),
        }
    }

    pub fn get_probe_key(&self) -> &str {
        &self.probe_key
    }

    /// Returns a connection that opens at its first call.
    pub fn create_connection(&self, address: &str) -> Result<EtcdConnection, StoreError> {
        let channel = self.network.create_channel(address, ServerIdentity::Host);
        let channel = channel.map_err(|error| StoreError::Refused(error.to_string()))?;
        Ok(EtcdConnection {
            address: address.into(),
            channel,
            authentication_lock: Arc::default(),
            version_check: Arc::default(),
        })
    }

    pub async fn list_members(&self, connection: &EtcdConnection) -> Result<Vec<Member>, StoreError> {
        let response: MemberListResponse = self.send_request(connection, MEMBER_LIST_PATH, ()).await?;
        Ok(response.members)
    }

    /// Returns the status of a member, or `None` if it denies that and has an accepted version. Unless `may_log_in` is set,
    /// this uses the cached token, so that the password goes only to the configured endpoints.
    pub async fn find_status(
        &self,
        connection: &EtcdConnection,
        may_log_in: bool,
    ) -> Result<Option<StatusResponse>, StoreError> {
        let status = self.exchange_messages(connection, STATUS_PATH, (), may_log_in).await;
        if !has_error(&status, PERMISSION_DENIED) {
            return status.map(Some);
        }
        // Some versions give their status only to the role root. Exactly the accepted versions need that role for a compaction.
        let compaction =
            self.exchange_messages(connection, COMPACT_PATH, CompactionRequest::PERMISSION_TEST, may_log_in).await;
        if has_error(&compaction, REVISION_REJECTION) {
            return Ok(Some(StatusResponse { version: HIDDEN_REJECTED_VERSIONS.into(), ..StatusResponse::default() }));
        }
        if has_error(&compaction, PERMISSION_DENIED) { Ok(None) } else { compaction.map(|()| None) }
    }

    /// Succeeds if the member has an accepted version and answers a probe.
    async fn check_member(&self, connection: &EtcdConnection) -> Result<(), StoreError> {
        let version_check = connection.version_check.get_or_try_init(async || {
            self.find_status(connection, true)
                .await?
                .map_or(Ok(()), |status| check_version(&connection.address, &status.version))
        });
        let (probe_result, version_result) = tokio::join!(self.send_probe(connection), version_check);
        probe_result.and(version_result.copied())
    }

    /// A linearizable read of an absent key, which the leader confirms with a majority. A serializable one could
    /// be answered by the cache of `etcd grpc-proxy`, or by a member that was just cut off.
    pub async fn send_probe(&self, connection: &EtcdConnection) -> Result<(), StoreError> {
        self.read_at_revision(connection, 0).await.map(drop)
    }

    /// Returns the current revision. Fails if `revision` is neither 0 nor in etcd's history.
    pub async fn read_at_revision(&self, connection: &EtcdConnection, revision: i64) -> Result<i64, StoreError> {
        let request = RangeRequest { key: self.probe_key.clone(), revision, ..RangeRequest::default() };
        let response: RangeResponse = self.send_request(connection, RANGE_PATH, request).await?;
        Ok(response.header.map_or(0, |header| header.revision))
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
        self.exchange_messages(connection, path, message, true).await
    }

    async fn exchange_messages<Q: Message + Clone + 'static, R: Message + Default + 'static>(
        &self,
        connection: &EtcdConnection,
        path: &'static str,
        message: Q,
        may_log_in: bool,
    ) -> Result<R, StoreError> {
        let exchange = async {
            if !may_log_in {
                let token = self.login.lock().await.token.clone();
                return call_method(connection, path, message, token).await;
            }
            let mut login = self.get_login_after(connection, 0).await?;
            for _ in 0..MAX_TOKEN_RENEWALS {
                match call_method(connection, path, message.clone(), login.token.clone()).await {
                    Err(status) if self.credentials.is_some() && login.is_rejected_by(&status) => {
                        login = self.get_login_after(connection, login.sequence).await?;
                    }
                    result => return result,
                }
            }
            call_method(connection, path, message, login.token).await
        };
        exchange.await.map_err(|status| convert_status(&connection.address, &status))
    }

    /// Returns the sequence of the cached login once etcd has answered a later call without a token. If a call with the
    /// token is still pending then, the token blocks it.
    ///
    /// A simple token contains the Raft index of its login, and etcd waits for that index before it checks the token. A
    /// restored or emptied etcd may not reach it for days. Silence alone is no reason to log in, because the password
    /// checks of all nodes would keep a saturated etcd saturated.
    async fn wait_until_overtaken(&self, connection: &EtcdConnection) -> u64 {
        loop {
            let login = self.login.lock().await.clone();
            sleep(TOKEN_CHECK_DELAY).await;
            if login.token.is_none() {
                continue;
            }
            let (start_time, request) =
                (Instant::now(), RangeRequest { key: self.probe_key.clone(), ..RangeRequest::default() });
            let result = call_method::<_, RangeResponse>(connection, RANGE_PATH, request, None).await;
            if result.err().is_none_or(|status| Login::default().is_rejected_by(&status)) {
                sleep(start_time.elapsed().max(TOKEN_CHECK_DELAY)).await;
                return login.sequence;
            }
        }
    }

    /// Returns the cached login if it is later than `rejected_sequence`, and otherwise logs in.
    async fn get_login_after(&self, connection: &EtcdConnection, rejected_sequence: u64) -> Result<Login, Status> {
        let Some(credentials) = &self.credentials else { return Ok(Login::default()) };
        let _authentication = connection.authentication_lock.lock().await;
        let cached_login = self.login.lock().await.clone();
        if cached_login.sequence > rejected_sequence {
            return Ok(cached_login);
        }
        // Each login reads the password, so that a new one needs no restart.
        let token = self
            .log_in(
                connection,
                &credentials.username,
                credentials.read_password().map_err(Status::failed_precondition)?,
            )
            .await?;
        let mut login = self.login.lock().await;
        *login = Login { sequence: login.sequence + 1, token };
        Ok(login.clone())
    }

    /// Repeats a recent refusal of `password` without asking etcd.
    async fn log_in(
        &self,
        connection: &EtcdConnection,
        username: &str,
        password: String,
    ) -> Result<Option<AsciiMetadataValue>, Status> {
        let mut backoff = match self.refused_login.lock().await.as_ref().filter(|refused| refused.password == password)
        {
            Some(refused) if refused.time.elapsed() < refused.backoff.get_delay() => {
                return Err(refused.status.clone());
            }
            Some(refused) => refused.backoff,
            None => LOGIN_BACKOFF,
        };
        backoff.record_failure();
        let result =
            request_token(connection, AuthenticateRequest { name: username.into(), password: password.clone() }).await;
        let refusal = result.clone().err().filter(|status| status.message().contains(PASSWORD_REFUSAL));
        *self.refused_login.lock().await =
            refusal.map(|status| RefusedLogin { password, status, time: Instant::now(), backoff });
        result
    }
}

impl Connector for Arc<EtcdClient> {
    type Connection = EtcdConnection;

    /// Even a local read waits while etcd commits its backend to disk.
    const SILENCE_INTERVAL: Duration = Duration::from_millis(150);
    const MAX_SEARCH_DELAY: Duration = Duration::from_secs(4);

    async fn resolve_endpoints(&self, endpoints: Vec<String>) {
        self.network.resolve_new_addresses(endpoints).await;
    }

    async fn open_connection(&self, address: &str, _closed: CancellationToken) -> Result<EtcdConnection, StoreError> {
        self.create_connection(address)
    }

    async fn check_health(&self, connection: &EtcdConnection) -> Result<(), StoreError> {
        let blocking_sequence = tokio::select! {
            biased;
            result = self.check_member(connection) => return result,
            sequence = self.wait_until_overtaken(connection) => sequence,
        };
        let login = self.get_login_after(connection, blocking_sequence).await;
        login.map_err(|status| convert_status(&connection.address, &status))?;
        self.check_member(connection).await
    }
}

async fn request_token(
    connection: &EtcdConnection,
    request: AuthenticateRequest,
) -> Result<Option<AsciiMetadataValue>, Status> {
    let response: AuthenticateResponse = match call_method(connection, AUTHENTICATE_PATH, request, None).await {
        Err(status) if status.message().contains(AUTHENTICATION_DISABLED) => return Ok(None),
        result => result?,
    };
    let mut token = MetadataValue::try_from(response.token).map_err(|_| Status::internal("the token is not ASCII"))?;
    token.set_sensitive(true);
    Ok(Some(token))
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
    status.code() == Code::Unauthenticated || TOKEN_REJECTIONS.iter().any(|text| status.message().contains(text))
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

pub(super) fn has_error<T>(result: &Result<T, StoreError>, text: &str) -> bool {
    result.as_ref().is_err_and(|error| error.get_reason().contains(text))
}
