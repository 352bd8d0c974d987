//! Transfers, holds, and the credits that are pending or rejected.

use std::collections::BTreeMap;

use bytes::Bytes;
use twinlog_proto::limits::REJECTED_CREDIT_PREFIX;

use crate::{
    AppendReply, AppendRequest, Client, Credit, Error, GetRequest, Hold, ListCreditsReply, ListCreditsRequest, NewHold,
    Payer, Record, ScanReply, ScanRequest, ScanScope, SystemRow,
};

/// The open holds of one group, by ID.
#[derive(Default)]
pub(super) struct HoldTable(BTreeMap<Bytes, Hold>);

/// A page takes the thread of a node's commits about 0.15 µs per record.
pub(super) const PAGE_RECORD_COUNT: u32 = 4096;
const MIN_SCAN_CONCURRENCY: usize = 32;
/// Bounds the memory of replies.
const MAX_SCAN_CONCURRENCY: usize = 1024;

impl HoldTable {
    /// Opens or closes the hold of `record`, if it has one.
    pub fn apply_record(&mut self, record: &Record) {
        match record.get_system_row() {
            Some(SystemRow::Hold(hold)) => _ = self.0.insert(hold.id.clone(), hold.clone()),
            Some(SystemRow::ClosedHold(hold) | SystemRow::ExpiredHold(hold)) => _ = self.0.remove(&hold.id),
            _ => {}
        }
    }

    pub fn into_holds(self) -> impl Iterator<Item = Hold> {
        self.0.into_values()
    }
}

/// Appends `page` to `list`. Another leader may have served it, which does not know the logical times of the outcomes of
/// the credits that `list` omits (X15).
fn merge_credit_pages(mut list: ListCreditsReply, page: ListCreditsReply) -> ListCreditsReply {
    list.records.extend(page.records);
    let logical_time = list.logical_time.max(page.logical_time);
    let redacted = list.redacted || page.redacted;
    ListCreditsReply { records: list.records, end_offset: list.end_offset, logical_time, redacted, ..page }
}

/// Each write has one outcome for its `idempotency_key` in its group, so it is safe to repeat after any error.
/// For records, conditions, `min_copies` or `credit_wait_ms` in the same call, pass [`AppendRequest::new_transfer`] or
/// a related request to [`Client::append`].
impl Client {
    /// Debits `payer`, and pays each of `credits` exactly once. It returns when the debit is durable. A credit to
    /// another group follows without any further call.
    ///
    /// ```no_run
    /// # use twinlog_client::*;
    /// # async fn run_example(client: Client) -> Result<(), Error> {
    /// client.transfer("deposit-1", Payer::new_external("bank"), [Credit::new("alice", 100)]).await?;
    /// # Ok(()) }
    /// ```
    pub async fn transfer(
        &self,
        idempotency_key: impl Into<Bytes>,
        payer: Payer,
        credits: impl IntoIterator<Item = Credit>,
    ) -> Result<AppendReply, Error> {
        self.append(AppendRequest::new_transfer(payer, credits).with_idempotency_key(idempotency_key)).await
    }

    /// Moves an amount from the balance of `payer` into `hold`. The reply's header names the hold's group.
    pub async fn create_hold(
        &self,
        idempotency_key: impl Into<Bytes>,
        payer: Payer,
        hold: NewHold,
    ) -> Result<AppendReply, Error> {
        self.append(AppendRequest::new_hold(payer, hold).with_idempotency_key(idempotency_key)).await
    }

    /// Closes a hold, pays `credits` from it, and returns the rest to its payer.
    pub async fn capture_hold(
        &self,
        idempotency_key: impl Into<Bytes>,
        group: u32,
        hold_id: impl Into<Bytes>,
        credits: impl IntoIterator<Item = Credit>,
    ) -> Result<AppendReply, Error> {
        self.append(AppendRequest::new_capture(group, hold_id, credits).with_idempotency_key(idempotency_key)).await
    }

    /// Closes a hold, and returns its amount to its payer.
    pub async fn void_hold(
        &self,
        idempotency_key: impl Into<Bytes>,
        group: u32,
        hold_id: impl Into<Bytes>,
    ) -> Result<AppendReply, Error> {
        self.capture_hold(idempotency_key, group, hold_id, []).await
    }

    /// Returns a hold if it is open. Linearizable.
    pub async fn get_hold(&self, group: u32, hold_id: impl Into<Bytes>) -> Result<Option<Hold>, Error> {
        let reply =
            self.get(GetRequest { group: Some(group), hold_ids: vec![hold_id.into()], ..Default::default() }).await?;
        let mut holds = HoldTable::default();
        reply.results.iter().flat_map(|result| &result.record).for_each(|record| holds.apply_record(record));
        Ok(holds.into_holds().next())
    }

    /// Returns the open holds of `group` whose ID starts with `id_prefix`, in ID order.
    pub async fn list_holds(&self, group: u32, id_prefix: impl Into<Bytes>) -> Result<Vec<Hold>, Error> {
        let scope = ScanScope::Holds.into();
        let request = ScanRequest { group, prefix: id_prefix.into(), scope, ..ScanRequest::default() };
        let mut holds = HoldTable::default();
        let apply_page = |page: ScanReply| {
            page.records.iter().for_each(|record| holds.apply_record(record));
            Ok::<_, Error>(())
        };
        self.scan_group(request, apply_page).await?;
        Ok(holds.into_holds().collect())
    }

    /// Returns the credits that accounts of `group` have rejected, and that are not refunded yet.
    pub async fn list_rejected_credits(&self, group: u32) -> Result<Vec<Hold>, Error> {
        self.list_holds(group, REJECTED_CREDIT_PREFIX).await
    }

    /// Pays a rejected credit of `group`, with its headers, to the account `payee_key`. Its ID is the idempotency key.
    /// [`Hold::create_refund`] gives the group of that account.
    pub async fn refund_rejected_credit(
        &self,
        group: u32,
        rejected_credit: &Hold,
        payee_key: impl Into<Bytes>,
    ) -> Result<AppendReply, Error> {
        let (id, credit) = (rejected_credit.id.clone(), rejected_credit.create_refund(group, payee_key));
        self.capture_hold(id.clone(), group, id, [credit]).await
    }

    /// Returns all pages of the pending credits that `group` has debited as one, with the `end_offset` of the first
    /// and the highest `logical_time`.
    pub async fn list_pending_credits(&self, group: u32) -> Result<ListCreditsReply, Error> {
        let read_page = async |from_sequence| {
            let request = ListCreditsRequest { group, from_sequence, ..Default::default() };
            ListCreditsReply::try_from(self.execute(request, self.timeout).await)
        };
        let mut list = read_page(0).await?;
        while list.next_sequence > 0 {
            let page = read_page(list.next_sequence).await?;
            list = merge_credit_pages(list, page);
        }
        Ok(list)
    }

    /// Returns how many groups must be scanned at a time to use every node. A node works on two pages at a time.
    pub fn get_scan_concurrency(&self) -> usize {
        (2 * self.get_metadata().nodes.len()).clamp(MIN_SCAN_CONCURRENCY, MAX_SCAN_CONCURRENCY)
    }

    /// Passes each page of a scan to `visit_page`.
    pub(super) async fn scan_group<E: From<Error>>(
        &self,
        mut request: ScanRequest,
        mut visit_page: impl FnMut(ScanReply) -> Result<(), E>,
    ) -> Result<(), E> {
        request.max_records = PAGE_RECORD_COUNT;
        loop {
            let page = self.scan(request.clone()).await?;
            request.cursor = page.next_cursor;
            visit_page(page)?;
            if request.cursor.is_none() {
                return Ok(());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refund_to_the_account_of_the_credit_stays_in_its_group() {
        let hold = Hold { key: "bob".into(), amount: 5, ..Default::default() };
        assert_eq!(["bob", "alice"].map(|key| hold.create_refund(7, key).group), [Some(7), None]);
    }

    #[test]
    fn merged_credit_pages_have_the_first_end_offset_and_the_highest_logical_time() {
        let create_page = |end_offset, logical_time| ListCreditsReply {
            records: vec![Record::default()],
            end_offset,
            logical_time,
            ..Default::default()
        };
        for (first_time, second_time) in [(90, 70), (70, 90)] {
            let list = merge_credit_pages(create_page(5, first_time), create_page(6, second_time));
            assert_eq!((list.records.len(), list.end_offset, list.logical_time), (2, 5, 90));
        }
    }
}
