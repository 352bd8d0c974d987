//! Config files and addresses.

use std::{fs, path::Path};

use crate::NetError;

/// Reads a UTF-8 file, without its byte order mark if it has one.
pub(crate) fn read_text_file(path: &Path) -> Result<String, NetError> {
    let text = fs::read_to_string(path).map_err(|cause| NetError::ReadFile { path: path.into(), cause })?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

/// Reads a TOML file. An error names the file, the line and the key.
#[cfg(feature = "program")]
pub fn load_toml_file<T: serde::de::DeserializeOwned>(path: &Path) -> Result<T, NetError> {
    toml::from_str(&read_text_file(path)?)
        .map_err(|error| NetError::InvalidFile { path: path.into(), reason: error.to_string().trim_end().to_owned() })
}

/// Splits `HOST:PORT` or `[IPV6]:PORT` into the host and the port, without resolving the host.
pub fn parse_address(address: &str) -> Result<(&str, u16), NetError> {
    let create_error = |reason: String| NetError::InvalidAddress { address: address.into(), reason };
    let (host, port) = address.rsplit_once(':').ok_or_else(|| create_error("the port is missing".into()))?;
    let port = port.parse().map_err(|_| create_error(format!("port {port:?} is not a number up to 65535")))?;
    let ipv6_host = host.strip_prefix('[').and_then(|host| host.strip_suffix(']'));
    let is_valid = match ipv6_host {
        Some(host) => host.parse::<std::net::Ipv6Addr>().is_ok(),
        None => is_valid_host(host),
    };
    if !is_valid {
        return Err(create_error(format!("host {host:?} is neither a DNS name nor an IP address")));
    }
    Ok((ipv6_host.unwrap_or(host), port))
}

/// Returns whether `host` has the characters of a DNS name or an IPv4 address.
pub(crate) fn is_valid_host(host: &str) -> bool {
    !host.is_empty() && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte))
}
