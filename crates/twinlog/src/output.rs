//! Writes to standard output without the panic of `println!` on a closed pipe.

use std::borrow::Cow;
use std::fmt::Display;
use std::fs::File;
use std::io::{self, BufWriter, StdoutLock, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, FileTypeExt};
use std::sync::LazyLock;

use base64::prelude::{BASE64_STANDARD, Engine};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::ioctl::{Getter, Opcode, ioctl};
use rustix::net::sockopt::{socket_domain, socket_type};
use rustix::net::{AddressFamily, SendFlags, SocketType, send};

/// The buffer size for bulk output.
pub const OUTPUT_BUFFER_BYTES: usize = 256 << 10;

/// The reader of standard output has exited, as `head` does. A command that only displays data then ends with status 0.
#[derive(Debug, thiserror::Error)]
#[error("standard output is closed")]
pub struct StdoutClosed;

/// Converts an error of a write to standard output, for a command that only displays data.
pub fn convert_stdout_error(error: io::Error) -> anyhow::Error {
    match error.kind() {
        io::ErrorKind::BrokenPipe => StdoutClosed.into(),
        _ => anyhow::Error::new(error).context("cannot write to standard output"),
    }
}

/// Converts an error of a write to standard output, for a command whose status 0 means that its output is complete.
pub fn convert_incomplete_output_error(error: io::Error) -> anyhow::Error {
    anyhow::Error::new(error).context("the output is incomplete: cannot write to standard output")
}

/// Flushes standard output to its device if it is a regular file. Some file systems report a full disk only then.
pub fn sync_stdout() -> io::Result<()> {
    let file = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    if file.metadata()?.is_file() {
        file.sync_all()?;
    }
    Ok(())
}

/// Ends the last line of standard output if that is a readable file, and a full disk or a crash has cut that line.
pub fn end_partial_line() -> io::Result<()> {
    // The descriptor itself is usually open only for writing.
    let path = "/proc/self/fd/1";
    let byte_count =
        std::fs::metadata(path).ok().filter(|metadata| metadata.is_file()).map_or(0, |metadata| metadata.len());
    let mut last_byte = [b'\n'];
    if byte_count > 0
        && File::open(path).and_then(|file| file.read_exact_at(&mut last_byte, byte_count - 1)).is_ok()
        && last_byte != [b'\n']
    {
        writeln!(io::stdout())?;
        tracing::warn!("the output file ended inside a line at byte {byte_count}; that line is no complete record");
    }
    Ok(())
}

/// The state of standard output as a pipe or a socket.
#[derive(Default)]
pub struct PipeState {
    /// Exact for a pipe. For a socket it is an upper bound, which is 0 once the peer has taken everything.
    pub unread_bytes: u64,
    /// The reader has closed the pipe, so `unread_bytes` is final.
    pub is_closed: bool,
}

/// Returns the state of standard output. Anything but a pipe or a socket counts as open and empty.
pub fn get_stdout_pipe_state() -> io::Result<PipeState> {
    let file = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    let poll_events = || {
        let mut descriptors = [PollFd::new(&file, PollFlags::OUT)];
        poll(&mut descriptors, Some(&Timespec::default())).map(|_| descriptors[0].revents())
    };
    let file_type = file.metadata()?.file_type();
    if file_type.is_fifo() {
        let is_closed = poll_events()?.contains(PollFlags::ERR);
        Ok(PipeState { unread_bytes: rustix::io::ioctl_fionread(&file)?, is_closed })
    } else if file_type.is_socket() {
        let is_closed = poll_events()?.contains(PollFlags::HUP) || has_peer_stopped_reading(&file)?;
        let unread_bytes = get_send_queue_bytes(&file)?;
        // A peer that closes with unread data sets the socket's error, and then empties its queue.
        let has_discarded_bytes = poll_events()?.contains(PollFlags::ERR);
        Ok(if has_discarded_bytes {
            PipeState { unread_bytes: u64::MAX, is_closed: true }
        } else {
            PipeState { unread_bytes, is_closed }
        })
    } else {
        Ok(PipeState::default())
    }
}

/// Returns whether the peer of a Unix stream socket has called `shutdown(SHUT_RD)`, which causes no event of `poll`.
fn has_peer_stopped_reading(socket: &File) -> io::Result<bool> {
    // On another socket, an empty write would send a datagram or consume the socket's error.
    let is_unix_stream = socket_domain(socket)? == AddressFamily::UNIX && socket_type(socket)? == SocketType::STREAM;
    Ok(is_unix_stream && send(socket, &[], SendFlags::NOSIGNAL | SendFlags::DONTWAIT) == Err(Errno::PIPE))
}

#[allow(unsafe_code, reason = "SIOCOUTQ has no safe wrapper")]
fn get_send_queue_bytes(socket: &File) -> io::Result<u64> {
    // SAFETY: On a socket, TIOCOUTQ is SIOCOUTQ, which writes one `int`.
    let byte_count = unsafe { ioctl(socket, Getter::<{ libc::TIOCOUTQ as Opcode }, libc::c_int>::new()) }?;
    Ok(byte_count.unsigned_abs().into())
}

/// Locks standard output for bulk output. The caller flushes the writer.
pub fn open_buffered_stdout() -> BufWriter<StdoutLock<'static>> {
    BufWriter::with_capacity(OUTPUT_BUFFER_BYTES, io::stdout().lock())
}

/// Prints `text` and a line feed. A closed pipe is ignored, so it changes neither the rest of a command nor its status.
pub fn print_line(text: impl Display) -> anyhow::Result<()> {
    match writeln!(io::stdout(), "{text}") {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result.map_err(convert_stdout_error),
    }
}

/// Prints `value` as one line of JSON.
pub fn print_json(value: &impl serde::Serialize) -> anyhow::Result<()> {
    print_line(serde_json::to_string(value)?)
}

/// Adds the field `name` to `object`, or `NAME_base64` if `bytes` are not UTF-8.
pub fn add_bytes_field(mut object: serde_json::Value, name: &str, bytes: &[u8]) -> serde_json::Value {
    match str::from_utf8(bytes) {
        Ok(text) => object[name] = text.into(),
        Err(_) => object[format!("{name}_base64")] = BASE64_STANDARD.encode(bytes).into(),
    }
    object
}

/// Returns printable UTF-8 unchanged, and anything else as ASCII with escapes such as `\n` and `\xff`.
pub fn escape_text(bytes: &[u8]) -> Cow<'_, str> {
    match str::from_utf8(bytes) {
        Ok(text) if !text.chars().any(char::is_control) => text.into(),
        _ => {
            static ESCAPES: LazyLock<[String; 256]> =
                LazyLock::new(|| std::array::from_fn(|byte| (byte as u8).escape_ascii().to_string()));
            let escapes = &*ESCAPES;
            let mut text = String::with_capacity(4 * bytes.len());
            text.extend(bytes.iter().map(|&byte| escapes[usize::from(byte)].as_str()));
            text.into()
        }
    }
}

pub fn print_table(header: &str, rows: impl ExactSizeIterator<Item = String>, row_limit: usize) -> anyhow::Result<()> {
    let row_count = rows.len();
    if row_count > 0 {
        print_line(format_args!("\n{header}"))?;
    }
    rows.take(row_limit).try_for_each(print_line)?;
    if row_count > row_limit {
        print_line(format_args!("... and {} more; --all prints them", row_count - row_limit))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_escapes_control_characters_and_invalid_utf8() {
        assert_eq!(escape_text("größe \"1\"".as_bytes()), "größe \"1\"");
        assert_eq!(escape_text(b"a\tb\x1b\xff"), r"a\tb\x1b\xff");
    }
}
