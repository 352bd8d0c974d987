//! `twinlog tail`.

use std::io::{self, Write};
use std::time::Duration;

use anyhow::ensure;
use tokio::time::{Instant, timeout_at};
use twinlog_client::{ConsumeRequest, ConsumedPage, GroupPosition};
use twinlog_net::{LogOptions, initialize_logging};

use super::CommonArguments;
use super::record_format::{warn_of_partial_end, warn_of_partial_start, write_json_line, write_text_line};
use crate::arguments::parse_time_ms;
use crate::output::{convert_stdout_error, open_buffered_stdout};

const DEFAULT_LAST_RECORDS: u64 = 10;
const COMMIT_INTERVAL: Duration = Duration::from_secs(1);

/// Print the records of groups as they are committed, across failovers
#[derive(clap::Args)]
pub struct Arguments {
    /// The groups. With more than one, each line starts with its group
    #[arg(long = "group", value_name = "G,...", value_delimiter = ',', required_unless_present = "all_groups")]
    groups: Vec<u32>,
    /// Follow every group of the log
    #[arg(long, conflicts_with = "groups")]
    all_groups: bool,
    /// Start at this cursor, and move it past the printed records each second. A new one starts at the oldest record
    #[arg(long, value_name = "NAME", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    cursor: Option<String>,
    /// Start at this offset
    #[arg(long, value_name = "OFFSET", conflicts_with_all = ["last", "all_groups", "cursor"])]
    from: Option<u64>,
    /// Start at the first record at or after this RFC 3339 time
    #[arg(long, value_name = "TIME", value_parser = parse_time_ms, conflicts_with_all = ["from", "last"])]
    from_time: Option<u64>,
    /// Start this many records before the end of each group [default: 10]
    #[arg(long, short = 'n', value_name = "N")]
    last: Option<u64>,
    /// Print a record only once it is on both replicas
    #[arg(long)]
    two_copies: bool,
    /// Exit after this many records [default: run until interrupted]
    #[arg(long, visible_alias = "limit", value_name = "N")]
    count: Option<usize>,
    /// Fail unless the group has this generation
    #[arg(long, value_name = "N", conflicts_with = "all_groups")]
    generation: Option<u64>,
    #[command(flatten)]
    common: CommonArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    // The consumer logs a warning while a group is unavailable.
    initialize_logging(&LogOptions::default())?;
    ensure!(arguments.from.is_none() || arguments.groups.len() == 1, "--from needs exactly one --group");
    arguments.common.run_with_client(async |client| {
        for (&group, generation) in arguments.groups.iter().zip(arguments.generation.into_iter().cycle()) {
            let from_offset = client.get_offset_range(group).await?.end;
            let request =
                twinlog_client::ReadRequest { group, from_offset, generation, max_records: 1, ..Default::default() };
            client.read(request).await?;
        }
        let mut consumer = client.consume(arguments.create_request())?;
        let mut stdout = open_buffered_stdout();
        let mut remaining_count = arguments.count.unwrap_or(usize::MAX);
        let mut commit_time = Instant::now() + COMMIT_INTERVAL;
        while remaining_count > 0 {
            let pages = timeout_at(commit_time, consumer.receive_records_up_to(remaining_count)).await;
            for page in pages.unwrap_or(Ok(Vec::new()))? {
                arguments.print_page(&mut stdout, &page).map_err(convert_stdout_error)?;
                remaining_count -= page.records.len();
            }
            stdout.flush().map_err(convert_stdout_error)?;
            if Instant::now() >= commit_time || remaining_count == 0 {
                if arguments.cursor.is_some() {
                    match consumer.commit_cursor().await {
                        Err(error) if remaining_count > 0 && error.is_transient() => {
                            tracing::warn!(%error, "the cursor is committed later");
                        }
                        result => result?,
                    }
                }
                commit_time = Instant::now() + COMMIT_INTERVAL;
            }
        }
        Ok(())
    })
}

impl Arguments {
    fn create_request(&self) -> ConsumeRequest {
        let generation = self.generation.unwrap_or(0);
        let position = self.from.map(|offset| GroupPosition { group: self.groups[0], offset, generation });
        let has_other_start = self.cursor.is_some() || self.from_time.is_some();
        ConsumeRequest {
            groups: self.groups.clone(),
            positions: position.into_iter().collect(),
            cursor: self.cursor.clone().unwrap_or_default(),
            from_time: self.from_time.unwrap_or(0),
            last_records: self.last.or((!has_other_start).then_some(DEFAULT_LAST_RECORDS)),
            two_copies: self.two_copies,
            ..ConsumeRequest::default()
        }
    }

    fn print_page(&self, stdout: &mut impl Write, page: &ConsumedPage) -> io::Result<()> {
        let header = page.header.unwrap_or_default();
        if let Some(first) = page.records.first().filter(|_| page.starts_inside_append) {
            warn_of_partial_start(first.offset);
        }
        for record in &page.records {
            if self.common.output.json {
                write_json_line(stdout, &header, record)?;
                continue;
            }
            if self.groups.len() != 1 {
                write!(stdout, "{}\t", header.group)?;
            }
            write_text_line(stdout, record)?;
        }
        if let Some(last) = page.records.last().filter(|last| !last.last_in_append) {
            warn_of_partial_end(last.offset);
        }
        Ok(())
    }
}
