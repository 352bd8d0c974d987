//! `twinlog tail`.

use std::io::Write;

use anyhow::ensure;
use clap::builder::NonEmptyStringValueParser;
use twinlog_client::{ConsumeRequest, GroupPosition, SubscribeRequest};
use twinlog_net::{LogOptions, initialize_logging};

use super::consume::{PagePrinter, print_consumed_records};
use super::{CommonArguments, parse_time_ms, retry_after_trims};
use crate::arguments::UsageError;
use crate::output::{convert_stdout_error, open_buffered_stdout};

/// Print the records of groups as they are committed, across failovers
#[derive(clap::Args)]
pub struct Arguments {
    /// The groups. With several, each line starts with its group
    #[arg(long, value_name = "G,...", value_delimiter = ',', required_unless_present = "all")]
    group: Vec<u32>,
    /// Follow every group
    #[arg(long, conflicts_with = "group")]
    all: bool,
    /// Start at this stored cursor, or without one at the oldest record, and commit it each second
    #[arg(long, value_name = "NAME", value_parser = NonEmptyStringValueParser::new(), conflicts_with_all = ["from", "last"])]
    cursor: Option<String>,
    /// Print a record only once it is on both replicas
    #[arg(long)]
    two_copies: bool,
    /// Print one line for each transfer, declines included, instead of the records. --count counts those lines
    #[arg(long)]
    payments: bool,
    /// Start at this offset
    #[arg(long, value_name = "OFFSET", conflicts_with = "last")]
    from: Option<u64>,
    /// Start at the first record at or after this time: 2027-01-31, 2027-01-31T08:00:00Z or Unix milliseconds
    #[arg(long, value_name = "TIME", value_parser = parse_time_ms, conflicts_with_all = ["from", "last", "cursor", "two_copies"])]
    from_time: Option<u64>,
    /// Start this many records before the end of the log
    #[arg(long, short = 'n', value_name = "N", default_value_t = 10)]
    last: u64,
    /// Exit after this many records [default: run until interrupted]
    #[arg(long, visible_alias = "limit", value_name = "N")]
    count: Option<usize>,
    /// Fail unless the group has this generation
    #[arg(long, value_name = "N")]
    generation: Option<u64>,
    #[command(flatten)]
    common: CommonArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    // The subscription logs a warning while its group is unavailable.
    initialize_logging(&LogOptions::default())?;
    let (generation, shows_group) = (arguments.generation, arguments.group.len() != 1);
    let remaining_count = arguments.count.unwrap_or(usize::MAX);
    let mut printer = PagePrinter {
        is_json: arguments.common.output.json,
        shows_group,
        shows_payments: arguments.payments,
        remaining_count,
    };
    // A subscription also works below format version 5.
    if shows_group || arguments.cursor.is_some() || arguments.two_copies {
        let request = create_consume_request(&arguments)?;
        return arguments
            .common
            .run_with_client(async |client| print_consumed_records(&client, request, printer).await);
    }
    let group = arguments.group[0];
    arguments.common.run_with_client(async |client| {
        let start_subscription = async || {
            let from_offset = match arguments.from {
                Some(offset) => offset,
                None if arguments.from_time.is_some() => 0,
                None => {
                    let range = client.get_offset_range(group).await?;
                    range.end.saturating_sub(arguments.last).max(range.start)
                }
            };
            let request = SubscribeRequest {
                group,
                from_offset,
                generation: generation.unwrap_or(0),
                from_time: arguments.from_time.unwrap_or(0),
                no_forward: false,
            };
            let mut subscription = client.subscribe(request);
            let first_page = match arguments.count {
                Some(0) => None,
                _ => subscription.receive_records().await.transpose()?,
            };
            Ok((subscription, first_page))
        };
        let (mut subscription, mut next_page) =
            retry_after_trims(&client, || arguments.from.or(arguments.from_time).is_none(), start_subscription).await?;
        let mut stdout = open_buffered_stdout();
        while let Some(page) = next_page.take() {
            printer.write_page(&mut stdout, &client, &page)?;
            stdout.flush().map_err(convert_stdout_error)?;
            if printer.remaining_count > 0 {
                next_page = subscription.receive_records().await.transpose()?;
            }
        }
        Ok(())
    })
}

fn create_consume_request(arguments: &Arguments) -> anyhow::Result<ConsumeRequest> {
    let Arguments { from, generation, two_copies, .. } = *arguments;
    ensure!(arguments.from_time.is_none(), UsageError::new("--from-time needs exactly one group"));
    ensure!(from.is_none() || arguments.group.len() == 1, UsageError::new("--from needs exactly one group"));
    ensure!(
        generation.is_none() || from.is_some(),
        UsageError::new("--generation needs --from, unless it is the only option of one group")
    );
    let create_position =
        |offset| GroupPosition { group: arguments.group[0], offset, generation: generation.unwrap_or(0) };
    Ok(ConsumeRequest {
        groups: arguments.group.clone(),
        positions: from.map(create_position).into_iter().collect(),
        cursor: arguments.cursor.clone().unwrap_or_default(),
        last_records: arguments.cursor.is_none().then_some(arguments.last),
        two_copies,
    })
}
