//! Sends the rows of a file concurrently, and reports their results in the file's order.
//!
//! A row that spends what earlier rows credit waits for those credits, because its decline would be final.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::stream::{FuturesUnordered, StreamExt};
use twinlog_client::{AppendRequest, Client, Credit, CreditState, Error, ErrorCode, Payer};

use super::input::{Row, TransferFile};

/// The rows from the first one without a result. At 100,000 rows/s they cover a delay of 80 ms.
const WINDOW_ROW_COUNT: usize = 8192;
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

    pub fn create_request(self, file: &TransferFile, row: &Row) -> AppendRequest {
        let (payer, payee) = (&file.accounts[row.payer], &file.accounts[row.payee]);
        let credit = Credit::new(payee.key.clone(), row.amount).with_group(payee.group);
        let credit = Credit { require_existing: self.require_existing, headers: row.headers.to_vec(), ..credit };
        let request =
            AppendRequest::new_transfer(Payer { key: payer.key.clone(), minimum: self.get_minimum() }, [credit]);
        AppendRequest { group: Some(payer.group), ..request.with_idempotency_key(row.idempotency_key.clone()) }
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
    pub client: &'a Client,
    pub file: &'a TransferFile,
    pub options: RowOptions,
    pub min_copies: u32,
}

impl RowSender<'_> {
    /// Passes each row with its result to `report_result`. After an error, later rows may be paid too.
    pub async fn send_rows(
        &self,
        mut report_result: impl FnMut(&Row, RowResult) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let rows = &self.file.rows;
        let mut last_debit_indexes = vec![0; self.file.accounts.len()];
        rows.iter().enumerate().for_each(|(index, row)| last_debit_indexes[row.payer] = index);
        let is_spent_later = |index: usize| last_debit_indexes[rows[index].payee] > index;
        let send_row = async |index: usize| (index, self.send_row(&rows[index], is_spent_later(index)).await);
        let (mut calls, mut accounts) = (FuturesUnordered::new(), HashMap::<usize, AccountRows>::new());
        let (mut first_index, mut results, mut unsent_rows) = (0, VecDeque::new(), rows.iter().enumerate());
        loop {
            while results.len() < WINDOW_ROW_COUNT
                && let Some((index, row)) = unsent_rows.next()
            {
                results.push_back(None);
                match accounts.get_mut(&row.payer) {
                    Some(payer) => payer.waiting_rows.push_back(index),
                    None => calls.push(send_row(index)),
                }
                if is_spent_later(index) {
                    accounts.entry(row.payee).or_default().crediting_rows.insert(index);
                }
            }
            let Some((index, result)) = calls.next().await else { return Ok(()) };
            results[index - first_index] = Some(result.with_context(|| format!("line {}", rows[index].line_number))?);
            if let Some(payee) = accounts.get_mut(&rows[index].payee) {
                payee.crediting_rows.remove(&index);
                let first_credit_index = payee.crediting_rows.first().copied().unwrap_or(usize::MAX);
                while let Some(index) = payee.waiting_rows.pop_front_if(|index| *index < first_credit_index) {
                    calls.push(send_row(index));
                }
                if payee.crediting_rows.is_empty() {
                    accounts.remove(&rows[index].payee);
                }
            }
            while let Some(result) = results.pop_front_if(|result| result.is_some()).flatten() {
                report_result(&rows[first_index], result)?;
                first_index += 1;
            }
        }
    }

    /// Repeats `row` until its credit has an outcome. After the timeout, it may stay pending unless `is_spent_later`.
    async fn send_row(&self, row: &Row, is_spent_later: bool) -> anyhow::Result<RowResult> {
        let (timeout, start_time, mut is_repeat) = (self.client.get_config().timeout, Instant::now(), None);
        let credit_wait_ms = timeout.as_millis().min(twinlog_client::limits::MAX_CALL_TIMEOUT_MS.into()) as u32;
        loop {
            let request = self.options.create_request(self.file, row);
            let result =
                self.client.append(AppendRequest { min_copies: self.min_copies, credit_wait_ms, ..request }).await;
            let has_time = start_time.elapsed() < timeout.saturating_mul(TIMEOUTS_PER_ROW);
            match result {
                Ok(reply) => {
                    let (state, is_repeat) = (
                        reply.credit_states().next().unwrap_or_default(),
                        *is_repeat.get_or_insert(reply.deduplicated),
                    );
                    if state != CreditState::Pending || (!is_spent_later && start_time.elapsed() >= timeout) {
                        return Ok(RowResult { outcome: Ok(state), is_repeat });
                    }
                    ensure!(has_time, "it is debited, but its credit is still pending, and a later row spends that");
                }
                Err(error) if error.is_logged_in_generation() => {
                    return Ok(RowResult { outcome: Err(error.code()), is_repeat: error.deduplicated });
                }
                Err(error) if has_time && is_transient(&error) => {}
                Err(error) => return Err(error.into()),
            }
            tokio::time::sleep(RETRY_DELAY.max(start_time.elapsed() / 8)).await;
        }
    }
}

fn is_transient(error: &Error) -> bool {
    use ErrorCode::{DeadlineExceeded, InsufficientCopies, OutboxFull, Overloaded, Unavailable};
    matches!(error.code(), DeadlineExceeded | InsufficientCopies | OutboxFull | Overloaded | Unavailable)
}
