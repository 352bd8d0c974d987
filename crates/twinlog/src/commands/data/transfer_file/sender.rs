//! Sends the rows of a file concurrently, and reports their results in the file's order.
//!
//! A row that its payer cannot cover without the credits of earlier rows waits for those credits, because its decline would be final.

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bytes::Bytes;
use tokio::sync::mpsc;
use twinlog_client::limits::MAX_CALL_TIMEOUT_MS;
use twinlog_client::{AppendReply, AppendRequest, CallResult, Client, Credit, CreditState, Error, ErrorCode, Payer};

use super::input::{Row, TransferFile};

/// The rows from the first one without a result. At 100,000 rows/s they cover a delay of 160 ms.
const WINDOW_ROW_COUNT: usize = 16_384;
/// A row is repeated for this many timeouts, which outlasts a failover and the catch-up after it.
const TIMEOUTS_PER_ROW: u32 = 12;
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// The fields that all rows share. They are part of what an idempotency key binds.
#[derive(Clone, Copy, clap::Args)]
pub struct RowOptions {
    /// Accept any resulting balance of a payer that has no minimum of its own
    #[arg(long)]
    external: bool,
    /// Outside a ledger, do not create the account of a payee
    #[arg(long)]
    pub require_existing: bool,
}

impl RowOptions {
    pub fn get_minimum(self) -> i64 {
        if self.external { i64::MIN } else { 0 }
    }

    fn create_request(self, file: &TransferFile, row: &Row) -> AppendRequest {
        let (payer, payee) = (&file.accounts[row.payer], &file.accounts[row.payee]);
        // With one copy of all bytes, no two threads contend for the reference count of a busy account's key.
        let (date, description) =
            (row.value_date.map(|date| date.to_string()).unwrap_or_default(), row.description.as_bytes());
        let mut bytes =
            Bytes::from([&payer.key, &payee.key, &row.idempotency_key, date.as_bytes(), description].concat());
        let [payer_key, payee_key, idempotency_key, date] =
            [payer.key.len(), payee.key.len(), row.idempotency_key.len(), date.len()]
                .map(|length| bytes.split_to(length));
        let credit = Credit {
            require_existing: self.require_existing,
            ..Credit::new(payee_key, row.amount).with_group(payee.group)
        };
        let headers = [("value_date", date), ("description", bytes)].into_iter().filter(|(_, value)| !value.is_empty());
        let credit = headers.fold(credit, |credit, (name, value)| credit.with_header(name, value));
        let request = AppendRequest::new_transfer(Payer { key: payer_key, minimum: self.get_minimum() }, [credit]);
        AppendRequest { group: Some(payer.group), ..request.with_idempotency_key(idempotency_key) }
    }
}

#[derive(Clone, Copy)]
pub struct RowResult {
    /// The state of the credit, or the code of the decline.
    pub outcome: Result<CreditState, ErrorCode>,
    /// True if an earlier attempt has decided the outcome.
    pub is_repeat: bool,
}

/// The rows in the window that concern one account which pays.
#[derive(Default)]
struct AccountRows {
    /// The indexes of those that credit it, and have no result.
    crediting_rows: BTreeSet<usize>,
    /// The indexes of those that debit it, and follow one of `crediting_rows`.
    waiting_rows: VecDeque<usize>,
}

pub struct RowSender<'a> {
    /// The payer's group selects one, so the rows of a payer keep their order. Each uses at most one thread.
    pub clients: &'a [Client],
    pub file: &'a TransferFile,
    /// For each row, whether it must wait for the earlier credits to its payer.
    pub dependent_rows: Vec<bool>,
    pub options: RowOptions,
    pub min_copies: u32,
}

/// The result of an attempt to pay the row at `index`.
struct Attempt {
    index: usize,
    result: Result<RowResult, Box<Error>>,
}

/// A row in the window.
struct RowState {
    result: Option<RowResult>,
    /// The time and the `is_repeat` of its first result, if that was not final.
    first_attempt: Option<(Instant, Option<bool>)>,
}

impl RowSender<'_> {
    /// Passes each row with its result to `report_result`. After an error, later rows may be paid too.
    pub async fn send_rows(
        &self,
        mut report_result: impl FnMut(&Row, RowResult) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let rows = &self.file.rows;
        let mut last_debit_indexes = vec![0; self.file.accounts.len()];
        for (index, row) in rows.iter().enumerate().filter(|(index, _)| self.dependent_rows[*index]) {
            last_debit_indexes[row.payer] = index;
        }
        let is_spent_later = |index: usize| last_debit_indexes[rows[index].payee] > index;
        let ((sender, mut receiver), mut attempts) = (mpsc::unbounded_channel(), Vec::new());
        let mut accounts = foldhash::HashMap::<usize, AccountRows>::default();
        let (mut first_index, mut window, mut unsent_rows) = (0, VecDeque::new(), rows.iter().enumerate());
        while first_index < rows.len() {
            while window.len() < WINDOW_ROW_COUNT
                && let Some((index, row)) = unsent_rows.next()
            {
                window.push_back(RowState { result: None, first_attempt: None });
                match accounts.get_mut(&row.payer).filter(|_| self.dependent_rows[index]) {
                    Some(payer) => payer.waiting_rows.push_back(index),
                    None => self.submit_row(index, Duration::ZERO, &sender),
                }
                if is_spent_later(index) {
                    accounts.entry(row.payee).or_default().crediting_rows.insert(index);
                }
            }
            receiver.recv_many(&mut attempts, WINDOW_ROW_COUNT).await;
            for Attempt { index, result } in attempts.drain(..) {
                let (row, state) = (&rows[index], &mut window[index - first_index]);
                let delay = self.record_attempt(state, result, is_spent_later(index));
                if let Some(delay) = delay.with_context(|| format!("line {}", row.line_number))? {
                    self.submit_row(index, delay, &sender);
                } else if let Some(payee) = accounts.get_mut(&row.payee) {
                    payee.crediting_rows.remove(&index);
                    let first_credit_index = payee.crediting_rows.first().copied().unwrap_or(usize::MAX);
                    while let Some(index) = payee.waiting_rows.pop_front_if(|index| *index < first_credit_index) {
                        self.submit_row(index, Duration::ZERO, &sender);
                    }
                    if payee.crediting_rows.is_empty() {
                        accounts.remove(&row.payee);
                    }
                }
            }
            while let Some(result) = window.pop_front_if(|state| state.result.is_some()).and_then(|state| state.result)
            {
                report_result(&rows[first_index], result)?;
                first_index += 1;
            }
        }
        Ok(())
    }

    fn get_timeout(&self) -> Duration {
        self.clients[0].get_config().timeout
    }

    /// Sends the row at `index` after `delay`. A callback costs this thread far less than a future for each row.
    fn submit_row(&self, index: usize, delay: Duration, sender: &mpsc::UnboundedSender<Attempt>) {
        let (request, timeout) = (self.options.create_request(self.file, &self.file.rows[index]), self.get_timeout());
        let (client, sender) = (&self.clients[request.group() as usize % self.clients.len()], sender.clone());
        let credit_wait_ms = timeout.as_millis().min(MAX_CALL_TIMEOUT_MS.into()) as u32;
        let request = AppendRequest { min_copies: self.min_copies, credit_wait_ms, ..request };
        let send_result = move |result| drop(sender.send(Attempt { index, result: convert_result(result) }));
        if delay.is_zero() {
            return client.submit(request, timeout.saturating_mul(2), send_result);
        }
        let client = client.clone();
        tokio::spawn(async move {
            tokio::time::sleep(delay).await;
            client.submit(request, timeout.saturating_mul(2), send_result);
        });
    }

    /// Returns the delay before the row's next attempt, or else sets its result. After the timeout, its credit may stay
    /// pending unless `is_spent_later`.
    fn record_attempt(
        &self,
        state: &mut RowState,
        result: Result<RowResult, Box<Error>>,
        is_spent_later: bool,
    ) -> anyhow::Result<Option<Duration>> {
        let (duration, first_is_repeat) =
            state.first_attempt.map_or((Duration::ZERO, None), |(time, is_repeat)| (time.elapsed(), is_repeat));
        let result =
            result.map(|result| RowResult { is_repeat: first_is_repeat.unwrap_or(result.is_repeat), ..result });
        let has_time = duration < self.get_timeout().saturating_mul(TIMEOUTS_PER_ROW);
        let is_repeat = match result {
            Ok(result)
                if result.outcome != Ok(CreditState::Pending)
                    || (!is_spent_later && duration >= self.get_timeout()) =>
            {
                state.result = Some(result);
                return Ok(None);
            }
            Ok(result) => {
                ensure!(has_time, "it is debited, but its credit is still pending, and a later row spends that");
                Some(result.is_repeat)
            }
            Err(error) if has_time && is_transient(&error) => first_is_repeat,
            Err(error) => return Err((*error).into()),
        };
        state.first_attempt.get_or_insert_with(|| (Instant::now(), None)).1 = is_repeat;
        Ok(Some(RETRY_DELAY.max(duration / 8)))
    }
}

/// A logged decline is a result.
fn convert_result(result: CallResult) -> Result<RowResult, Box<Error>> {
    match AppendReply::try_from(result) {
        Ok(reply) => Ok(RowResult {
            outcome: Ok(reply.credit_states().next().unwrap_or_default()),
            is_repeat: reply.deduplicated,
        }),
        Err(error) if error.is_logged_in_generation() => {
            Ok(RowResult { outcome: Err(error.code()), is_repeat: error.deduplicated })
        }
        Err(error) => Err(error.into()),
    }
}

fn is_transient(error: &Error) -> bool {
    use ErrorCode::{DeadlineExceeded, InsufficientCopies, OutboxFull, Overloaded, Unavailable};
    matches!(error.code(), DeadlineExceeded | InsufficientCopies | OutboxFull | Overloaded | Unavailable)
}
