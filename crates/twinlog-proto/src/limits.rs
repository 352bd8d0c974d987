//! Limits and defaults of the client API.

use std::time::Duration;

/// The largest key.
pub const MAX_KEY_BYTES: usize = 1024;
/// The largest value of one record.
pub const MAX_VALUE_BYTES: usize = 1 << 20;
/// The most headers of one record.
pub const MAX_HEADERS: usize = 32;
/// The largest sum of the key and value sizes of one record's headers.
pub const MAX_HEADER_BYTES: usize = 4096;
/// The largest sum of the key, value and header sizes of one append.
pub const MAX_APPEND_BYTES: usize = 2 << 20;
/// The most records in one append.
pub const MAX_APPEND_RECORDS: usize = 1024;
/// The most conditions in one append.
pub const MAX_CONDITIONS: usize = 128;
/// The most credits in one transfer.
pub const MAX_CREDITS: usize = 8;
/// The most reversals and replays in one correction of a channel.
pub const MAX_CORRECTION_CREDITS: usize = 256;
/// The largest amount of a credit or a hold, and the largest debit of one transfer.
pub const MAX_AMOUNT: u64 = i64::MAX as u64;
/// The longest ID of a hold.
pub const MAX_HOLD_ID_BYTES: usize = 128;
/// The largest `timeout_ms` of a hold: 400 days.
pub const MAX_HOLD_TIMEOUT_MS: u64 = 400 * 24 * 60 * 60 * 1000;
/// The most ledgers of a cluster.
pub const MAX_LEDGERS: usize = 256;
/// The longest prefix of a ledger.
pub const MAX_LEDGER_PREFIX_BYTES: usize = 64;
/// The start of the ID of the hold that a rejected credit becomes.
pub const REJECTED_CREDIT_PREFIX: &str = "rejected/";
/// The plain cursor that an incomplete repair creates in its destination. That counts as unchecked until its deletion.
pub const REMAINDER_CURSOR_NAME: &str = "credits-remainder";
/// The most records in an append with a transfer, which logs records of its own.
pub const MAX_TRANSFER_RECORDS: usize = MAX_APPEND_RECORDS - 32;
/// The most keys, holds, source groups and idempotency keys in one get.
pub const MAX_GET_KEYS: usize = 128;
/// The largest sum of the value sizes in the reply to one get, and the largest `max_bytes` of a read. Replies stay
/// below the 4 MiB that generated gRPC clients accept by default.
pub const MAX_REPLY_BYTES: usize = 3 << 20;
/// The `max_bytes` of a read that sets none.
pub const DEFAULT_READ_BYTES: usize = 1 << 20;
/// The largest `max_records` of a read.
pub const MAX_READ_RECORDS: usize = 16_384;
/// The `max_records` of a read that sets none.
pub const DEFAULT_READ_RECORDS: usize = 1000;
/// The largest `max_changes` of a history.
pub const MAX_HISTORY_CHANGES: usize = 1000;
/// The `max_changes` of a history that sets none.
pub const DEFAULT_HISTORY_CHANGES: usize = 100;
/// The longest `producer_id`.
pub const MAX_PRODUCER_ID_BYTES: usize = 128;
/// The longest `idempotency_key`.
pub const MAX_IDEMPOTENCY_KEY_BYTES: usize = 128;
/// The least time for which a cluster that sets none remembers an idempotency key.
pub const DEFAULT_IDEMPOTENCY_WINDOW: Duration = Duration::from_secs(7 * 24 * 60 * 60);
/// The most grants in the access list of one name.
pub const MAX_GRANTS_PER_NAME: usize = 128;
/// The largest encoded size of the names and grants of all access lists. Every edit of the metadata carries them.
pub const MAX_ACCESS_LIST_BYTES: usize = 64 << 10;
/// The longest `writer`.
pub const MAX_WRITER_BYTES: usize = 255;
/// The most results that a group stores for one producer.
pub const MAX_UNCONFIRMED_RESULTS: usize = 16_384;
/// The longest name of a cursor.
pub const MAX_CURSOR_NAME_BYTES: usize = 64;
/// The most cursors of one group that are not holding.
pub const MAX_PLAIN_CURSORS: usize = 64;
/// The most holding cursors of one group. They have their own limit, so that readers cannot exclude a backup.
pub const MAX_HOLDING_CURSORS: usize = 8;
/// The most watches in one `Fetch`.
pub const MAX_FETCH_WATCHES: usize = 1024;
/// A larger `max_bytes` of a `Fetch` is reduced to this.
pub const MAX_FETCH_BYTES: usize = 256 << 10;
/// A longer `wait_ms` of a `Fetch` is reduced to this.
pub const MAX_FETCH_WAIT_MS: u32 = 1000;
/// The most calls in one `BatchRequest`.
pub const MAX_BATCH_CALLS: usize = 4096;
/// The largest encoded gRPC message.
pub const MAX_MESSAGE_BYTES: usize = 4 << 20;
/// The `timeout_ms` of a call that sets none.
pub const DEFAULT_CALL_TIMEOUT_MS: u32 = 5000;
/// The longest time that a node keeps a call. A longer timeout is reduced to it.
pub const MAX_CALL_TIMEOUT_MS: u32 = 60_000;

/// The upper bounds of the buckets of every latency histogram. One is the 10 ms of the service's target.
pub const LATENCY_BOUNDS_US: [u64; 13] =
    [500, 1000, 2000, 4000, 7000, 10_000, 20_000, 50_000, 100_000, 250_000, 500_000, 1_000_000, 5_000_000];
