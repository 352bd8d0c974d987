//! Finds the holds and credits that an input leaves open. An import skips system records, so it would lose their money.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{Seek, SeekFrom};

use anyhow::Context;
use memchr::memmem::Finder;

use super::lines::LineReader;
use crate::commands::data::record_format::{InputLine, RecordLine, parse_json_line};
use crate::commands::data::transfer_format::JsonSystemRow;

/// Repeating the import cannot end this error.
#[derive(Debug)]
pub struct OpenAmountsError {
    hold_count: usize,
    credit_count: usize,
}

impl std::fmt::Display for OpenAmountsError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "the input ends with {} open holds and {} unsettled credits, and an import would lose the money in holds and \
             pending credits: export the group again after they have ended. To import the keys alone, import its scan, or \
             remove the lines with the field system and pass --allow-partial-appends",
            self.hold_count, self.credit_count
        )
    }
}

impl std::error::Error for OpenAmountsError {}

#[derive(Default)]
pub struct OpenAmounts {
    /// The group of the line, and the ID as text or in base64.
    holds: BTreeSet<(Option<u64>, Option<String>, Option<String>)>,
    /// The group of the line, the destination group and the sequence.
    credits: BTreeSet<(Option<u64>, u32, u64)>,
}

impl OpenAmounts {
    pub fn apply_line(&mut self, line: &RecordLine) {
        let Some(row) = &line.system else { return };
        let JsonSystemRow { hold, closed_hold, expired_hold, outbox, settled, .. } = &**row;
        for hold in closed_hold.iter().chain(expired_hold) {
            self.holds.remove(&(line.group, hold.id.clone(), hold.id_base64.clone()));
        }
        self.holds.extend(hold.iter().map(|hold| (line.group, hold.id.clone(), hold.id_base64.clone())));
        self.credits.extend(outbox.iter().map(|credit| (line.group, credit.group, credit.sequence)));
        if let Some(settled) = settled {
            let [first, last] = [settled.first_sequence.min(settled.sequence), settled.sequence]
                .map(|sequence| (line.group, settled.group, sequence));
            for credit in Vec::from_iter(self.credits.range(first..=last).copied()) {
                self.credits.remove(&credit);
            }
        }
    }

    pub fn check_empty(&self) -> Result<(), OpenAmountsError> {
        let (hold_count, credit_count) = (self.holds.len(), self.credits.len());
        if hold_count + credit_count == 0 { Ok(()) } else { Err(OpenAmountsError { hold_count, credit_count }) }
    }
}

/// Fails if the rest of the regular file `input` leaves an amount open. Keeps the position of `input`.
pub fn check_open_amounts(mut input: &File) -> anyhow::Result<()> {
    let start_position = input.stream_position()?;
    let (mut lines, mut open_amounts) = (LineReader::new(input.try_clone()?), OpenAmounts::default());
    let finder = Finder::new(br#""system""#);
    while lines.peek_line()?.is_some() {
        let text = lines.consume_line();
        // The import reports an invalid line when it reaches it.
        if finder.find(text).is_some()
            && let Ok(InputLine::Record(line)) = parse_json_line(text)
        {
            open_amounts.apply_line(&line);
        }
    }
    input.seek(SeekFrom::Start(start_position))?;
    open_amounts.check_empty().context("this run has appended no line")
}
