//! `twinlog cluster retention`.

use std::time::Duration;

use bytesize::ByteSize;
use serde_json::json;
use twinlog_cluster::MetadataChange;
use twinlog_proto::v1::RetentionPolicy;

use super::StoreArguments;
use crate::arguments::OutputArguments;
use crate::output::{print_json, print_line};

const DAY_MS: u64 = 86_400_000;

/// Show or change how much history each group keeps
///
/// The latest record of each key stays readable whatever the limits are.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    retention: RetentionArguments,
    /// Print the resulting limits without applying them
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    store: StoreArguments,
}

/// The limits on each group's history. Both are off in a new cluster.
#[derive(clap::Args)]
pub struct RetentionArguments {
    /// Drop records that are older than this, such as 90d. 0s turns the limit off
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    retention_age: Option<Duration>,
    /// Drop a group's oldest records beyond this size, such as 20GB. 0 turns the limit off
    #[arg(long, value_name = "SIZE")]
    retention_size: Option<ByteSize>,
}

impl RetentionArguments {
    /// Returns `policy` with each limit that is set replaced.
    pub fn apply_to(&self, policy: RetentionPolicy) -> RetentionPolicy {
        let convert_age = |age: Duration| u64::try_from(age.as_millis()).unwrap_or(u64::MAX);
        RetentionPolicy {
            max_age_ms: self.retention_age.map_or(policy.max_age_ms, convert_age),
            max_bytes: self.retention_size.map_or(policy.max_bytes, |size| size.as_u64()),
        }
    }
}

pub async fn run(arguments: Arguments, output: OutputArguments) -> anyhow::Result<()> {
    let editor = arguments.store.create_editor()?;
    let current_policy = editor.load_cluster().await?.0.metadata.retention.unwrap_or_default();
    let policy = arguments.retention.apply_to(current_policy);
    if policy != current_policy && !arguments.dry_run {
        editor.apply_changes(&[MetadataChange::SetRetention(policy)]).await?;
    }
    if output.json {
        return print_json(&json!({ "max_age_ms": policy.max_age_ms, "max_bytes": policy.max_bytes }));
    }
    let describe_limit = |limit: u64, text: String| if limit == 0 { "unlimited".to_owned() } else { text };
    // `humantime` would print 90 days as months, days, hours, minutes and seconds.
    let age = match policy.max_age_ms % DAY_MS {
        0 => format!("{}d", policy.max_age_ms / DAY_MS),
        _ => humantime::format_duration(Duration::from_millis(policy.max_age_ms)).to_string(),
    };
    let size = ByteSize(policy.max_bytes).display().si().to_string();
    print_line(format_args!(
        "retention per group{}: age {}, size {}",
        if arguments.dry_run { " (dry run)" } else { "" },
        describe_limit(policy.max_age_ms, age),
        describe_limit(policy.max_bytes, size)
    ))
}
