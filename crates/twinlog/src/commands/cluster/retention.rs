//! `twinlog cluster retention`.

use std::time::Duration;

use anyhow::{anyhow, ensure};
use bytesize::ByteSize;
use twinlog_cluster::RetentionImpact;
use twinlog_proto::v1::RetentionPolicy;

use super::StoreArguments;
use crate::arguments::OutputArguments;
use crate::output::{print_json, print_line};
use crate::time_arguments::parse_age;

const DAY_MS: u128 = 86_400_000;

/// Show or change how much history each group keeps
///
/// The latest record of each key stays readable whatever the limits are, unless it was appended with --expires.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    retention: RetentionArguments,
    /// Print the resulting limits and what they would delete, without applying them
    #[arg(long)]
    dry_run: bool,
    /// Confirm a change that deletes existing records, or shortens the idempotency window
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    store: StoreArguments,
}

/// The limits on each group's history. Both are off in a new cluster.
#[derive(clap::Args)]
pub struct RetentionArguments {
    /// Drop records that are older than this, such as 90d. 0s turns the limit off
    #[arg(long, value_name = "DURATION", value_parser = parse_age)]
    retention_age: Option<Duration>,
    /// Drop a group's oldest records beyond this size, such as 20GB. 0 turns the limit off
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    retention_size: Option<ByteSize>,
    /// Remember an idempotency key for at least this long, even if its record is trimmed. 7d in a new cluster
    #[arg(long, value_name = "DURATION", value_parser = parse_window)]
    idempotency_window: Option<Duration>,
}

fn parse_window(text: &str) -> anyhow::Result<Duration> {
    let window = parse_age(text)?;
    ensure!(!window.is_zero(), "0 could mean no window or no limit: write a duration, such as 1s or 100years");
    Ok(window)
}

fn parse_size(text: &str) -> anyhow::Result<ByteSize> {
    let size: ByteSize = text.parse().map_err(|message: String| anyhow!(message))?;
    if text.contains(|character| ('1'..='9').contains(&character)) {
        ensure!(text.ends_with(char::is_alphabetic), "a size needs a unit, as in {text}GB");
        ensure!(size.as_u64() > 0, "the size is below 1 byte");
    }
    Ok(size)
}

impl RetentionArguments {
    fn has_limit(&self) -> bool {
        self.retention_age.is_some() || self.retention_size.is_some() || self.idempotency_window.is_some()
    }

    /// Returns `policy` with each limit that is set replaced.
    pub fn apply_to(&self, policy: RetentionPolicy) -> RetentionPolicy {
        let convert_to_ms = |limit: Duration| u64::try_from(limit.as_millis()).unwrap_or(u64::MAX);
        RetentionPolicy {
            max_age_ms: self.retention_age.map_or(policy.max_age_ms, convert_to_ms),
            max_bytes: self.retention_size.map_or(policy.max_bytes, |size| size.as_u64()),
            idempotency_window_ms: self.idempotency_window.map_or(policy.idempotency_window_ms, convert_to_ms),
        }
    }
}

pub async fn run(arguments: Arguments, output: OutputArguments) -> anyhow::Result<()> {
    let editor = arguments.store.create_checked_editor().await?;
    let metadata = editor.load_cluster().await?.0.metadata;
    let current_policy = metadata.get_retention();
    let policy = arguments.retention.apply_to(current_policy);
    let window = policy.get_idempotency_window();
    let impact = editor.admin.preview_retention(&metadata, policy).await;
    if arguments.retention.has_limit() && !arguments.dry_run {
        if !arguments.yes {
            check_window_is_kept(current_policy.get_idempotency_window(), window)?;
            check_harmless(policy, impact)?;
        }
        editor.replace_retention(current_policy, policy).await?;
    }
    if output.json {
        let mut result = serde_json::to_value(impact)?;
        result["max_age_ms"] = policy.max_age_ms.into();
        result["max_bytes"] = policy.max_bytes.into();
        result["idempotency_window_ms"] = u64::try_from(window.as_millis())?.into();
        return print_json(&result);
    }
    let note = if arguments.dry_run { " (dry run)" } else { "" };
    print_line(format_args!("retention per group{note}: {}", describe_policy(policy)))?;
    print_line(format_args!("idempotency window{note}: {}", format_duration(window)))?;
    if impact != RetentionImpact::default() {
        let verb = if arguments.dry_run { "would delete" } else { "deletes" };
        print_line(format_args!("this {verb} {}", describe_impact(impact)))?;
    }
    Ok(())
}

/// Fails unless the change can be applied without a confirmation.
fn check_harmless(policy: RetentionPolicy, impact: RetentionImpact) -> anyhow::Result<()> {
    ensure!(
        impact == RetentionImpact::default(),
        "nothing was changed: the limits ({}) would permanently delete {}; to confirm, add --yes",
        describe_policy(policy),
        describe_impact(impact)
    );
    Ok(())
}

/// Fails for a shorter window, which can make the repeat of a trimmed request apply a second time.
fn check_window_is_kept(current_window: Duration, window: Duration) -> anyhow::Result<()> {
    ensure!(
        window >= current_window,
        "nothing was changed: the idempotency window would fall from {} to {}, and a later repeat of a trimmed request \
         would be applied again; to confirm, add --yes",
        format_duration(current_window),
        format_duration(window)
    );
    Ok(())
}

fn describe_impact(impact: RetentionImpact) -> String {
    let RetentionImpact { deleted_record_count, affected_group_count, unknown_group_count } = impact;
    let text = format!("up to {deleted_record_count} records in {affected_group_count} groups");
    if unknown_group_count == 0 {
        return text;
    }
    format!("{text}, and an unknown number in {unknown_group_count} groups that did not answer")
}

fn describe_policy(policy: RetentionPolicy) -> String {
    let describe_limit = |limit: u64, text: String| if limit == 0 { "unlimited".to_owned() } else { text };
    let age = format_duration(Duration::from_millis(policy.max_age_ms));
    let size = ByteSize(policy.max_bytes).display().si().to_string();
    format!("age {}, size {}", describe_limit(policy.max_age_ms, age), describe_limit(policy.max_bytes, size))
}

fn format_duration(duration: Duration) -> String {
    // `humantime` would print 90 days as months, days, hours, minutes and seconds.
    match duration.as_millis() % DAY_MS {
        0 => format!("{}d", duration.as_millis() / DAY_MS),
        _ => format!("{} ", humantime::format_duration(duration)).replace("m ", "min ").trim_end().to_owned(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unit_m_is_neither_accepted_nor_printed() {
        for text in ["6m", "1h 6m", "1h6m30s"] {
            assert!(parse_age(text).unwrap_err().to_string().contains("minutes"), "{text}");
        }
        for text in ["6min", "1h 6min 5ms", "90d"] {
            assert_eq!(format_duration(parse_age(text).unwrap()), text);
        }
    }
}
