//! Parses the times and ages in the arguments of all commands.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use chrono::DateTime;
use jiff::fmt::temporal::Pieces;
use jiff::tz::TimeZone;

use crate::arguments::UsageError;

/// A lower number is a time before 1974, and probably Unix seconds or a date without hyphens.
const MIN_UNIX_MS: u64 = 100_000_000_000;
/// The end of the year 9999, which is the limit of RFC 3339. A higher number is probably in microseconds.
const MAX_UNIX_MS: u64 = 253_402_300_799_999;

/// Parses a time in RFC 3339 with any UTC offset, or Unix milliseconds, into the time since the Unix epoch.
fn parse_unix_time(text: &str) -> anyhow::Result<Duration> {
    if let Ok(unix_ms) = text.parse() {
        ensure!(
            (MIN_UNIX_MS..=MAX_UNIX_MS).contains(&unix_ms),
            "expected Unix milliseconds, or a time such as 2027-01-31T08:00:00Z"
        );
        return Ok(Duration::from_millis(unix_ms));
    }
    let time = DateTime::parse_from_rfc3339(text).ok();
    let time = time
        .context("expected a time such as 2027-01-31T08:00:00Z or 2027-01-31T10:00:00+02:00, or Unix milliseconds")?;
    let unix_time = SystemTime::from(time).duration_since(UNIX_EPOCH).ok();
    unix_time.filter(|time| *time <= Duration::from_millis(MAX_UNIX_MS)).context("expected a time from 1970 to 9999")
}

/// Parses the time of a snapshot into Unix milliseconds, rounded down.
pub fn parse_snapshot_time_ms(text: &str) -> anyhow::Result<u64> {
    Ok(parse_unix_time(text)?.as_millis() as u64)
}

/// Parses a bound of a range of timestamps into Unix milliseconds, rounded up. It also accepts 0, a date, and a time
/// without an offset, which are in UTC.
pub fn parse_time_ms(text: &str) -> anyhow::Result<u64> {
    if text == "0" {
        return Ok(0);
    }
    let parse_with_suffix = |suffix| parse_unix_time(&format!("{text}{suffix}")).ok();
    let utc_time = ["Z", "T00:00:00Z"].into_iter().find_map(parse_with_suffix);
    Ok(utc_time.map_or_else(|| parse_unix_time(text), Ok)?.as_nanos().div_ceil(1_000_000) as u64)
}

/// Selects the time zone of a command's arguments and output.
#[derive(clap::Args)]
pub struct TimeZoneArguments {
    /// The zone of the times that have no UTC offset, and of those in the output, such as Europe/Berlin
    #[arg(long, value_name = "ZONE", default_value = "UTC", value_parser = TimeZone::get)]
    time_zone: TimeZone,
}

impl TimeZoneArguments {
    /// Like [`parse_time_ms`] for the value of `flag`, but a date and a time without an offset are in this zone.
    pub fn parse_time_ms(&self, flag: &str, text: &str) -> Result<u64, UsageError> {
        self.parse_local_time_ms(text).map_err(|error| UsageError::new(format!("{flag} is {text:?}: {error:#}")))
    }

    fn parse_local_time_ms(&self, text: &str) -> anyhow::Result<u64> {
        let is_local = |pieces: &Pieces<'_>| pieces.offset().is_none() && pieces.time_zone_annotation().is_none();
        let Some(pieces) = Pieces::parse(text).ok().filter(|pieces| text.contains('-') && is_local(pieces)) else {
            return parse_time_ms(text);
        };
        let timestamp = match pieces.time() {
            // A day starts once, also if the clocks change at midnight.
            None => pieces.date().to_zoned(self.time_zone.clone())?.timestamp(),
            Some(time) => (self.time_zone.to_ambiguous_timestamp(pieces.date().to_datetime(time)).unambiguous().ok())
                .context("the clocks of the zone skip or repeat this time: add its UTC offset")?,
        };
        parse_time_ms(&timestamp.to_string())
    }

    /// Returns `time_ms` in RFC 3339 with the zone's offset, or as a number if it is after the year 9999.
    pub fn format_time(&self, time_ms: u64) -> String {
        let timestamp = i64::try_from(time_ms).ok().and_then(|time_ms| jiff::Timestamp::from_millisecond(time_ms).ok());
        let format = |timestamp: jiff::Timestamp| {
            format!("{:.3}", timestamp.display_with_offset(self.time_zone.to_offset(timestamp)))
        };
        timestamp.map_or_else(|| time_ms.to_string(), format)
    }
}

/// Parses the time of a snapshot, or its age, into Unix milliseconds.
pub fn parse_time_or_age(text: &str) -> anyhow::Result<u64> {
    if !text.ends_with(|character: char| character.is_alphabetic()) || text.contains(':') {
        return parse_snapshot_time_ms(text);
    }
    let unix_time = SystemTime::now().duration_since(UNIX_EPOCH)?;
    Ok(unix_time.saturating_sub(parse_age(text)?).as_millis() as u64)
}

/// Parses an age at which data is deleted. It rejects the unit `m`, which an operator may mean as months.
pub fn parse_age(text: &str) -> anyhow::Result<Duration> {
    let duration = humantime::parse_duration(text)?;
    ensure!(duration.is_zero() || duration.as_millis() > 0, "the duration is below 1 ms");
    let has_ambiguous_unit = text.split(|character: char| !character.is_alphabetic()).any(|unit| unit == "m");
    ensure!(duration.is_zero() || !has_ambiguous_unit, "the unit m means minutes: write min or months");
    Ok(duration)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// 2027-01-31T08:00:00Z.
    const UNIX_MS: u64 = 1_801_382_400_000;

    #[test]
    fn every_time_argument_applies_the_utc_offset() {
        for parse_time in [parse_time_ms, parse_snapshot_time_ms, parse_time_or_age] {
            for text in [
                "2027-01-31T08:00:00.240Z",
                "2027-01-31T10:00:00.240+02:00",
                "2027-01-31 02:30:00.240-05:30",
                "1801382400240",
            ] {
                assert_eq!(parse_time(text).unwrap(), UNIX_MS + 240, "{text}");
            }
            for text in [
                "1801382400",
                "1801382400240000",
                "9999-12-31T23:59:59-01:00",
                "20270131",
                "2027-01-31T10:00:00.240+02",
                "1969-12-31T23:59:59Z",
                "",
            ] {
                assert!(parse_time(text).is_err(), "{text}");
            }
        }
    }

    #[test]
    fn only_bounds_of_ranges_default_to_utc_and_round_up() {
        for (text, expected_ms) in [("2027-01-31", UNIX_MS - 8 * 3_600_000), ("2027-01-31 08:00:00", UNIX_MS), ("0", 0)]
        {
            assert_eq!(parse_time_ms(text).unwrap(), expected_ms, "{text}");
            assert!(parse_snapshot_time_ms(text).is_err() && parse_time_or_age(text).is_err(), "{text}");
        }
        let text = "2027-01-31T08:00:00.0005Z";
        assert_eq!((parse_time_ms(text).unwrap(), parse_snapshot_time_ms(text).unwrap()), (UNIX_MS + 1, UNIX_MS));
    }

    #[test]
    fn local_times_follow_the_zone_and_are_never_guessed() {
        for (zone, text, expected_time) in [
            ("Europe/Berlin", "2027-03-28", Some("2027-03-28T00:00:00.000+01:00")),
            ("Europe/Berlin", "2027-03-29", Some("2027-03-29T00:00:00.000+02:00")),
            ("Europe/Berlin", "2027-01-31 18:00", Some("2027-01-31T18:00:00.000+01:00")),
            ("Europe/Berlin", "2027-01-31T08:00:00Z", Some("2027-01-31T09:00:00.000+01:00")),
            ("Europe/Berlin", "1801382400240", Some("2027-01-31T09:00:00.240+01:00")),
            ("Europe/Berlin", "2027-10-31T02:30:00+01:00", Some("2027-10-31T02:30:00.000+01:00")),
            ("America/Sao_Paulo", "2018-11-04", Some("2018-11-04T01:00:00.000-02:00")),
            ("Europe/Berlin", "2027-03-28T02:30", None),
            ("Europe/Berlin", "2027-10-31T02:30", None),
            ("Europe/Berlin", "20270131", None),
            ("Europe/Berlin", "01/02/2027", None),
        ] {
            let arguments = TimeZoneArguments { time_zone: TimeZone::get(zone).unwrap() };
            let time = arguments.parse_time_ms("--at", text).ok().map(|time_ms| arguments.format_time(time_ms));
            assert_eq!(time.as_deref(), expected_time, "{text}");
        }
    }

    #[test]
    fn age_of_a_snapshot_rejects_the_unit_m() {
        for text in ["6m", "1y 6m"] {
            assert_eq!(
                parse_time_or_age(text).unwrap_err().to_string(),
                "the unit m means minutes: write min or months"
            );
        }
        assert!(parse_time_or_age("6months").unwrap() < parse_time_or_age("6min").unwrap() - 180 * 86_400_000);
    }
}
