//! Structured logs on standard error.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{self, Write};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tracing::level_filters::LevelFilter;
use tracing_subscriber::{filter::Targets, fmt, layer::SubscriberExt, util::SubscriberInitExt};

use crate::{NetError, log_writer::LogWriter};

static LOG_WRITER: OnceLock<Arc<LogWriter>> = OnceLock::new();

/// The encoding of log lines.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    /// A message and `key=value` fields.
    #[default]
    Text,
    /// One JSON object per line.
    Json,
}

/// The logging flags, and the `[log]` table of a config file.
#[derive(Clone, Debug, Default, PartialEq, Eq, clap::Args, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LogOptions {
    /// The most verbose level that is logged: off, error, warn, info, debug or trace [default: info]
    #[arg(id = "log_level", long = "log-level", env = "TWINLOG_LOG_LEVEL", value_name = "LEVEL")]
    pub level: Option<String>,
    /// The encoding of log lines [default: text]
    #[arg(id = "log_format", long = "log-format", value_name = "FORMAT")]
    pub format: Option<LogFormat>,
}

impl LogOptions {
    /// Returns these options, with each unset one taken from `fallback`.
    pub fn merge_with(self, fallback: Self) -> Self {
        Self { level: self.level.or(fallback.level), format: self.format.or(fallback.format) }
    }
}

/// Sends `tracing` events to standard error. Only the first call in a process takes effect.
///
/// Libraries log warnings and errors only, because their debug output can contain payloads and credentials.
pub fn initialize_logging(options: &LogOptions) -> Result<(), NetError> {
    let level_name = options.level.as_deref().unwrap_or("info");
    let level = level_name
        .parse::<LevelFilter>()
        .map_err(|error| NetError::InvalidLogLevel { level: level_name.into(), reason: error.to_string() })?;
    let filter = Targets::new()
        .with_default(level.min(LevelFilter::WARN))
        .with_target("twinlog", level)
        .with_target(crate::connection::ADMIN_LOG_TARGET, LevelFilter::INFO);
    let registry = tracing_subscriber::registry().with(filter);
    if LOG_WRITER.get().is_some() {
        return Ok(());
    }
    let writer = LogWriter::start(io::stderr()).map_err(NetError::StartLogging)?;
    let writer = LOG_WRITER.get_or_init(|| writer).clone();
    let layer = fmt::layer().with_writer(writer).with_ansi(false).log_internal_errors(false);
    let _already_initialized = match options.format.unwrap_or_default() {
        LogFormat::Text => registry.with(layer).try_init(),
        LogFormat::Json => registry.with(layer.json().flatten_event(true)).try_init(),
    };
    Ok(())
}

/// Writes `last_text` to standard error after the queued log lines, and waits for them up to `timeout`.
pub fn finish_logging(last_text: &str, timeout: Duration) {
    let _unwritable = match LOG_WRITER.get() {
        Some(writer) => (&**writer).write_all(last_text.as_bytes()).map(|()| writer.wait_until_written(timeout)),
        None => io::stderr().write_all(last_text.as_bytes()),
    };
}

/// Reports each panic as [`finish_logging`] does. The default hook blocks on a full pipe, so the process would not abort.
pub fn install_panic_hook(timeout: Duration) {
    std::panic::set_hook(Box::new(move |info| {
        let (thread, backtrace) = (std::thread::current(), Backtrace::capture());
        let backtrace =
            if backtrace.status() == BacktraceStatus::Captured { backtrace.to_string() } else { String::new() };
        finish_logging(&format!("thread '{}' {info}\n{backtrace}", thread.name().unwrap_or("<unnamed>")), timeout);
    }));
}

#[cfg(test)]
mod tests {
    use std::process::{Command, Stdio};

    use super::*;

    const CHILD_VARIABLE: &str = "TWINLOG_TEST_PANICS";

    #[test]
    fn panic_ends_a_process_whose_log_is_blocked() {
        if std::env::var_os(CHILD_VARIABLE).is_some() {
            initialize_logging(&LogOptions::default()).unwrap();
            install_panic_hook(Duration::from_millis(10));
            (0..10_000).for_each(|index| tracing::warn!(index, "filling the pipe"));
            let _payload = std::panic::catch_unwind(|| panic!("{}", "x".repeat(1 << 17)));
            std::process::exit(7);
        }
        let mut child = Command::new(std::env::current_exe().unwrap())
            .args(["--nocapture", "panic_ends_a_process_whose_log_is_blocked"])
            .env(CHILD_VARIABLE, "1")
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        let _unread_pipe = child.stderr.take();
        let (sender, receiver) = std::sync::mpsc::channel();
        std::thread::spawn(move || sender.send(child.wait().unwrap().code()));
        assert_eq!(receiver.recv_timeout(Duration::from_secs(60)), Ok(Some(7)));
    }
}
