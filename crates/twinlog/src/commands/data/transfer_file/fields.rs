//! Parses the cells of a file of transfers. A cell that has two readings is an error.

use anyhow::{Context, bail, ensure};
use jiff::civil::Date;
use twinlog_client::limits::MAX_AMOUNT;

/// These separate thousands in some locales, and never decimals.
const GROUP_SEPARATORS: [char; 6] = [' ', '\u{a0}', '\u{202f}', '\u{2009}', '\'', '’'];
/// No locale has the month before the day in any of these.
const DATE_FORMATS: [&str; 3] = ["%Y-%m-%d", "%Y/%m/%d", "%d.%m.%Y"];
/// A lower year has two digits in the file.
const MIN_YEAR: i16 = 1000;

/// Returns the amount in the ledger's unit. `text` has a unit of 10 to the power of `decimal_places` of those.
pub fn parse_amount(text: &str, decimal_places: u32) -> anyhow::Result<u64> {
    let is_mark = |character| matches!(character, '.' | ',');
    ensure!(
        text.starts_with(|character: char| character.is_ascii_digit())
            && text.chars().all(|character| character.is_ascii_digit()
                || is_mark(character)
                || GROUP_SEPARATORS.contains(&character)),
        "expected a positive number without a sign, a currency or an exponent"
    );
    // Only the last mark can be the decimal one, and only if it does not repeat an earlier one.
    let (whole, fraction) = match text.rfind(is_mark).map(|index| text.split_at(index)) {
        Some((whole, rest)) if !whole.contains(&rest[..1]) => (whole, Some(&rest[1..])),
        _ => (text, None),
    };
    if let Some(fraction) = fraction {
        let may_be_thousands = fraction.len() == 3 && whole.len() <= 3 && !whole.starts_with('0');
        ensure!(
            !may_be_thousands,
            "its mark can separate thousands or decimals: save the amounts without thousands separators, or with a fourth decimal"
        );
        ensure!(
            !fraction.is_empty() && fraction.bytes().all(|byte| byte.is_ascii_digit()),
            "expected digits after its decimal mark"
        );
        ensure!(
            decimal_places > 0,
            "it has decimals, but amounts are in the ledger's smallest unit: pass --decimal-places 2 if 1.00 is 100 of those"
        );
    }
    let fraction = fraction.unwrap_or_default().trim_end_matches('0');
    ensure!(
        fraction.len() <= decimal_places as usize,
        "it has more decimals than --decimal-places, which is {decimal_places}"
    );
    check_digit_groups(whole)?;
    let digits = whole.bytes().filter(u8::is_ascii_digit).chain(fraction.bytes());
    let mut digits = digits.chain(std::iter::repeat_n(b'0', decimal_places as usize - fraction.len()));
    let amount = digits.try_fold(0_u64, |amount, digit| amount.checked_mul(10)?.checked_add(u64::from(digit - b'0')));
    amount
        .filter(|amount| (1..=MAX_AMOUNT).contains(amount))
        .with_context(|| format!("expected from 1 to {MAX_AMOUNT} of the ledger's unit"))
}

/// Accepts groups of three digits, and the groups of two before the last that India has.
fn check_digit_groups(whole: &str) -> anyhow::Result<()> {
    let Some(separator) = whole.chars().find(|character| !character.is_ascii_digit()) else { return Ok(()) };
    let groups = Vec::from_iter(whole.split(separator));
    let [first, middle @ .., last] = &groups[..] else { unreachable!("the text has a separator") };
    let has_group_length = |length| first.len() <= length && middle.iter().all(|group| group.len() == length);
    let has_only_digits = groups.iter().all(|group| group.bytes().all(|byte| byte.is_ascii_digit()));
    ensure!(
        has_only_digits && !first.starts_with('0') && last.len() == 3 && (has_group_length(3) || has_group_length(2)),
        "its separators do not divide it into thousands"
    );
    Ok(())
}

/// Parses a date in `format`, or without one in a form that has one reading.
pub fn parse_date(text: &str, format: Option<&str>) -> anyhow::Result<Date> {
    let date = match format {
        Some(format) => Date::strptime(format, text).ok().with_context(|| format!("expected a date as {format:?}"))?,
        None => {
            // Spreadsheets and data frames store a date as its midnight.
            let suffixes = ["T00:00:00Z", "T00:00:00", " 00:00:00", " 00:00"];
            let text = suffixes.iter().find_map(|suffix| text.strip_suffix(suffix)).unwrap_or(text);
            let date = DATE_FORMATS
                .iter()
                .filter_map(|format| Date::strptime(format, text).ok())
                .find(|date| date.year() >= MIN_YEAR);
            date.context("expected a date such as 2027-01-31, or else a --date-format such as %d/%m/%Y or %m/%d/%y")?
        }
    };
    ensure!(date.year() >= MIN_YEAR, "its year has fewer than four digits: use %y in --date-format");
    Ok(date)
}

/// Rejects a name that is empty or too long, or whose digits a spreadsheet has rounded.
pub fn check_name(text: &str, max_bytes: usize) -> anyhow::Result<()> {
    ensure!(!text.is_empty(), "it is empty");
    ensure!(text.len() <= max_bytes, "it has {} bytes, and the limit is {max_bytes}", text.len());
    if let Some((mantissa, exponent)) = text.split_once("E+")
        && mantissa.replace(',', ".").parse::<f64>().is_ok()
        && exponent.parse::<u32>().is_ok()
    {
        bail!("a spreadsheet has rounded it as a number: format that column as text, and enter it again");
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn amounts_with_one_reading_are_exact() {
        for (text, decimal_places, expected_amount) in [
            ("1250", 0, 1250),
            ("007", 0, 7),
            ("1,234,567", 0, 1_234_567),
            ("1.234.567", 0, 1_234_567),
            ("1\u{202f}234", 0, 1234),
            ("12,34,567", 0, 1_234_567),
            ("9223372036854775807", 0, MAX_AMOUNT),
            ("1250", 2, 125_000),
            ("12.5", 2, 1250),
            ("0,07", 2, 7),
            ("1,234.50", 2, 123_450),
            ("1.234,50", 2, 123_450),
            ("1'234.50", 2, 123_450),
            ("19.9900", 2, 1999),
            ("0.125", 3, 125),
            ("1234,567", 3, 1_234_567),
            ("1.2340", 3, 1234),
        ] {
            assert_eq!(parse_amount(text, decimal_places).unwrap(), expected_amount, "{text}");
        }
    }

    #[test]
    fn other_amounts_are_rejected_with_their_cause() {
        for (text, decimal_places, expected_text) in [
            ("1,234", 0, "thousands or decimals"),
            ("1.234", 2, "thousands or decimals"),
            ("1.230", 3, "thousands or decimals"),
            ("100.00", 0, "--decimal-places 2"),
            ("12.3456", 2, "more decimals"),
            ("1.2.3", 2, "divide it into thousands"),
            ("12 50", 2, "divide it into thousands"),
            ("1,234 567,890", 2, "divide it into thousands"),
            ("1,234,", 2, "divide it into thousands"),
            ("12.", 2, "digits after"),
            ("1.23457E+11", 0, "exponent"),
            ("-5", 0, "sign"),
            ("(5)", 0, "sign"),
            ("5 €", 0, "currency"),
            ("", 0, "positive number"),
            ("0.00", 2, "from 1 to"),
            ("9223372036854775808", 0, "from 1 to"),
            ("922337203685477581", 2, "from 1 to"),
        ] {
            let message = parse_amount(text, decimal_places).unwrap_err().to_string();
            assert!(message.contains(expected_text), "{text}: {message}");
        }
    }

    #[test]
    fn order_of_day_and_month_is_never_guessed() {
        for (text, format, is_valid) in [
            ("2027-02-01", None, true),
            ("2027/2/1", None, true),
            ("01.02.2027", None, true),
            ("2027-02-01 00:00:00", None, true),
            ("01/02/2027", Some("%d/%m/%Y"), true),
            ("2/1/27", Some("%m/%d/%y"), true),
            ("2/1/27", Some("%m/%d/%Y"), false),
            ("01/02/2027", None, false),
            ("01/02/27", None, false),
            ("01.02.27", None, false),
            ("46419", None, false),
        ] {
            assert_eq!(parse_date(text, format).ok(), is_valid.then_some(jiff::civil::date(2027, 2, 1)), "{text}");
        }
    }
}
