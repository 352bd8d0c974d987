//! Converts keys, amounts, durations and headers between Python and Rust.

use std::time::Duration;

use bytes::Bytes;
use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyString};
use twinlog_client::Header;

/// The API states the duration of a call as 32 bits of milliseconds.
pub const MAX_CALL_SECONDS: u32 = u32::MAX / 1000;

/// `bytes`, or the UTF-8 encoding of a `str`.
#[derive(Default)]
pub struct ByteString(pub Bytes);

impl FromPyObject<'_, '_> for ByteString {
    type Error = PyErr;

    fn extract(object: Borrowed<'_, '_, PyAny>) -> PyResult<Self> {
        if let Ok(text) = object.cast::<PyString>() {
            return Ok(Self(Bytes::copy_from_slice(text.to_str()?.as_bytes())));
        }
        match object.cast::<PyBytes>() {
            Ok(bytes) => Ok(Self(Bytes::copy_from_slice(bytes.as_bytes()))),
            Err(_) => Err(PyTypeError::new_err(format!("expected str or bytes, got {}", object.get_type().name()?))),
        }
    }
}

/// An `int` from 1 to the highest balance.
pub struct Amount(pub u64);

impl FromPyObject<'_, '_> for Amount {
    type Error = PyErr;

    fn extract(object: Borrowed<'_, '_, PyAny>) -> PyResult<Self> {
        match object.extract::<i64>() {
            Ok(amount @ 1..) => Ok(Self(amount.cast_unsigned())),
            Err(error) if error.is_instance_of::<PyTypeError>(object.py()) => Err(error),
            _ => Err(PyValueError::new_err(format!("amount is {}, expected 1 to {}", *object, i64::MAX))),
        }
    }
}

/// Converts the value of the parameter `name`.
pub fn convert_seconds(name: &str, seconds: f64, max_seconds: u32) -> PyResult<Duration> {
    if !(0.0..=max_seconds.into()).contains(&seconds) {
        return Err(PyValueError::new_err(format!("{name} is {seconds}, expected 0 to {max_seconds} seconds")));
    }
    Ok(Duration::from_secs_f64(seconds))
}

pub type Headers = Vec<(String, ByteString)>;

pub fn convert_headers(headers: Headers) -> Vec<Header> {
    headers.into_iter().map(|(key, value)| Header { key, value: value.0 }).collect()
}

pub fn list_headers(headers: &[Header]) -> Vec<(&str, &[u8])> {
    headers.iter().map(|header| (header.key.as_str(), &header.value[..])).collect()
}
