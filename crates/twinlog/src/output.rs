//! Writes to standard output without the panic of `println!` on a closed pipe.

use std::fmt::Display;
use std::io::{self, BufWriter, StdoutLock, Write};

/// The buffer size for bulk output.
pub const OUTPUT_BUFFER_BYTES: usize = 256 << 10;

/// The reader of standard output has exited, as `head` does. The command then ends with status 0.
#[derive(Debug, thiserror::Error)]
#[error("standard output is closed")]
pub struct StdoutClosed;

/// Converts an error of a write to standard output.
pub fn convert_stdout_error(error: io::Error) -> anyhow::Error {
    match error.kind() {
        io::ErrorKind::BrokenPipe => StdoutClosed.into(),
        _ => anyhow::Error::new(error).context("cannot write to standard output"),
    }
}

/// Locks standard output for bulk output. The caller flushes the writer.
pub fn open_buffered_stdout() -> BufWriter<StdoutLock<'static>> {
    BufWriter::with_capacity(OUTPUT_BUFFER_BYTES, io::stdout().lock())
}

/// Prints `text` and a line feed.
pub fn print_line(text: impl Display) -> anyhow::Result<()> {
    writeln!(io::stdout(), "{text}").map_err(convert_stdout_error)
}

/// Prints `value` as one line of JSON.
pub fn print_json(value: &impl serde::Serialize) -> anyhow::Result<()> {
    print_line(serde_json::to_string(value)?)
}
