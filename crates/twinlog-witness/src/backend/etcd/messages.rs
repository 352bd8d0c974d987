//! The subset of etcd's v3 API (package `etcdserverpb`) that the backend uses. The tags are those of
//! etcd's `rpc.proto` and `kv.proto`.

use bytes::Bytes;
use prost::{Message, Oneof};
use url::Url;

pub const RANGE_PATH: &str = "/etcdserverpb.KV/Range";
pub const TRANSACTION_PATH: &str = "/etcdserverpb.KV/Txn";
pub const COMPACT_PATH: &str = "/etcdserverpb.KV/Compact";
pub const MEMBER_LIST_PATH: &str = "/etcdserverpb.Cluster/MemberList";
pub const STATUS_PATH: &str = "/etcdserverpb.Maintenance/Status";
pub const AUTHENTICATE_PATH: &str = "/etcdserverpb.Auth/Authenticate";

/// `Compare.target` for the revision that created the key, which is 0 for an absent key.
pub const TARGET_CREATE_REVISION: i32 = 1;
/// `Compare.target` for the value. The comparison fails for an absent key.
pub const TARGET_VALUE: i32 = 3;

#[derive(Clone, PartialEq, Message)]
pub struct RangeRequest {
    #[prost(string, tag = "1")]
    pub key: String,
    #[prost(int64, tag = "3")]
    pub limit: i64,
    /// 0 selects the current revision.
    #[prost(int64, tag = "4")]
    pub revision: i64,
    /// Otherwise the read is linearizable.
    #[prost(bool, tag = "7")]
    pub is_serializable: bool,
}

#[derive(Clone, PartialEq, Message)]
pub struct RangeResponse {
    #[prost(message, optional, tag = "1")]
    pub header: Option<ResponseHeader>,
    #[prost(message, repeated, tag = "2")]
    pub entries: Vec<KeyValue>,
}

#[derive(Clone, PartialEq, Message)]
pub struct ResponseHeader {
    #[prost(uint64, tag = "1")]
    pub cluster_id: u64,
    #[prost(uint64, tag = "2")]
    pub member_id: u64,
    #[prost(int64, tag = "3")]
    pub revision: i64,
    #[prost(uint64, tag = "4")]
    pub raft_term: u64,
}

#[derive(Clone, PartialEq, Message)]
pub struct CompactionRequest {
    #[prost(int64, tag = "1")]
    pub revision: i64,
}

impl CompactionRequest {
    /// etcd rejects a future revision, but checks the permission first.
    pub const PERMISSION_TEST: Self = Self { revision: i64::MAX };
}

#[derive(Clone, PartialEq, Message)]
pub struct KeyValue {
    #[prost(string, tag = "1")]
    pub key: String,
    #[prost(bytes = "bytes", tag = "5")]
    pub value: Bytes,
}

#[derive(Clone, PartialEq, Message)]
pub struct PutRequest {
    #[prost(string, tag = "1")]
    pub key: String,
    /// etcd's field is not repeated, so the last one counts.
    #[prost(bytes = "bytes", repeated, tag = "2")]
    pub values: Vec<Bytes>,
    #[prost(bool, tag = "4")]
    pub returns_previous_entry: bool,
    #[prost(bool, tag = "5")]
    pub keeps_value: bool,
}

#[derive(Clone, PartialEq, Message)]
pub struct PutResponse {
    #[prost(message, optional, tag = "2")]
    pub previous_entry: Option<KeyValue>,
}

#[derive(Clone, PartialEq, Message)]
pub struct DeleteRangeResponse {
    #[prost(message, repeated, tag = "3")]
    pub previous_entries: Vec<KeyValue>,
}

#[derive(Clone, PartialEq, Message)]
pub struct DeleteRangeRequest {
    #[prost(string, tag = "1")]
    pub key: String,
}

/// A test for equality, which is the default of the omitted field `result`.
#[derive(Clone, PartialEq, Message)]
pub struct Compare {
    #[prost(int32, tag = "2")]
    pub target: i32,
    #[prost(string, tag = "3")]
    pub key: String,
    #[prost(int64, optional, tag = "5")]
    pub create_revision: Option<i64>,
    #[prost(bytes = "bytes", optional, tag = "7")]
    pub value: Option<Bytes>,
}

#[derive(Clone, PartialEq, Message)]
pub struct TransactionRequest {
    #[prost(message, repeated, tag = "1")]
    pub conditions: Vec<Compare>,
    #[prost(message, repeated, tag = "2")]
    pub on_success: Vec<RequestOperation>,
    #[prost(message, repeated, tag = "3")]
    pub on_failure: Vec<RequestOperation>,
}

#[derive(Clone, PartialEq, Message)]
pub struct RequestOperation {
    #[prost(oneof = "Request", tags = "1, 2, 3, 4")]
    pub request: Option<Request>,
}

#[derive(Clone, PartialEq, Oneof)]
pub enum Request {
    #[prost(message, tag = "1")]
    Range(RangeRequest),
    #[prost(message, tag = "2")]
    Put(PutRequest),
    #[prost(message, tag = "3")]
    DeleteRange(DeleteRangeRequest),
    #[prost(message, tag = "4")]
    Transaction(TransactionRequest),
}

impl From<Request> for RequestOperation {
    fn from(request: Request) -> Self {
        Self { request: Some(request) }
    }
}

#[derive(Clone, PartialEq, Message)]
pub struct TransactionResponse {
    #[prost(message, optional, tag = "1")]
    pub header: Option<ResponseHeader>,
    #[prost(bool, tag = "2")]
    pub succeeded: bool,
    #[prost(message, repeated, tag = "3")]
    pub responses: Vec<ResponseOperation>,
}

/// Exactly one field is present.
#[derive(Clone, PartialEq, Message)]
pub struct ResponseOperation {
    #[prost(message, optional, tag = "1")]
    pub range: Option<RangeResponse>,
    #[prost(message, optional, tag = "2")]
    pub put: Option<PutResponse>,
    #[prost(message, optional, tag = "3")]
    pub delete: Option<DeleteRangeResponse>,
    #[prost(message, optional, tag = "4")]
    pub transaction: Option<TransactionResponse>,
}

#[derive(Clone, PartialEq, Message)]
#[prost(skip_debug)]
pub struct AuthenticateRequest {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(string, tag = "2")]
    pub password: String,
}

#[derive(Clone, PartialEq, Message)]
#[prost(skip_debug)]
pub struct AuthenticateResponse {
    #[prost(string, tag = "2")]
    pub token: String,
}

#[derive(Clone, PartialEq, Message)]
pub struct StatusResponse {
    #[prost(message, optional, tag = "1")]
    pub header: Option<ResponseHeader>,
    #[prost(string, tag = "2")]
    pub version: String,
    /// The member's commit index.
    #[prost(uint64, tag = "5")]
    pub raft_index: u64,
}

#[derive(Clone, PartialEq, Message)]
pub struct MemberListResponse {
    #[prost(message, repeated, tag = "2")]
    pub members: Vec<Member>,
}

#[derive(Clone, PartialEq, Message)]
pub struct Member {
    #[prost(uint64, tag = "1")]
    pub id: u64,
    #[prost(string, repeated, tag = "3")]
    pub peer_urls: Vec<String>,
    #[prost(string, repeated, tag = "4")]
    pub client_urls: Vec<String>,
    #[prost(bool, tag = "5")]
    pub is_learner: bool,
}

/// A port of a member.
pub struct MemberUrl {
    pub has_tls: bool,
    /// `HOST:PORT`.
    pub address: String,
}

/// Returns `None` unless `text` is an HTTP or HTTPS URL. A member can also advertise a Unix socket.
pub fn parse_member_url(text: &str) -> Option<MemberUrl> {
    let url = Url::parse(text).ok().filter(|url| matches!(url.scheme(), "http" | "https"))?;
    let address = format!("{}:{}", url.host_str()?, url.port_or_known_default()?);
    Some(MemberUrl { has_tls: url.scheme() == "https", address })
}
