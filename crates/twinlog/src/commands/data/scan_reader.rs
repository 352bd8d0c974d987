//! Reads the pages of a scan, for `scan` and `export`.

use std::time::{Duration, Instant};

use tokio::task::JoinHandle;
use twinlog_client::limits::MAX_READ_RECORDS;
use twinlog_client::{Client, Error, ScanCursor, ScanReply, ScanRequest};

use super::page_size::{MIN_PAGE_BYTES, adapt_page_bytes};

/// Returns the pages of one scan. It fetches one page ahead.
pub struct ScanReader {
    client: Client,
    request: ScanRequest,
    min_page_duration: Duration,
    next_page: Option<JoinHandle<(Result<ScanReply, Error>, Duration)>>,
}

impl ScanReader {
    /// `selection` names the group and the keys.
    pub fn start(client: Client, selection: ScanRequest) -> Self {
        let (max_records, max_bytes) = (MAX_READ_RECORDS as u32, MIN_PAGE_BYTES);
        let request = ScanRequest { max_records, max_bytes, ..selection };
        let mut reader = Self { client, request, min_page_duration: Duration::MAX, next_page: None };
        reader.request_page(None);
        reader
    }

    /// Returns the next page. There is always a first one, which may have no records.
    pub async fn read_page(&mut self) -> anyhow::Result<Option<ScanReply>> {
        let Some(request) = self.next_page.take() else { return Ok(None) };
        let (result, duration) = request.await?;
        let page = result?;
        self.request.max_bytes =
            adapt_page_bytes(&page.records, duration, &mut self.min_page_duration, self.client.get_config().timeout);
        if page.next_cursor.is_some() {
            self.request_page(page.next_cursor);
        }
        Ok(Some(page))
    }

    fn request_page(&mut self, cursor: Option<ScanCursor>) {
        let (client, request) = (self.client.clone(), ScanRequest { cursor, ..self.request.clone() });
        self.next_page = Some(tokio::spawn(async move {
            let start_time = Instant::now();
            (client.scan(request).await, start_time.elapsed())
        }));
    }
}
