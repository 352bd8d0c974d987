//! The share of a backup or of a restore that one of several processes takes.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use anyhow::{Context, Error, Result, ensure};

/// Part `number` of `count`. It has a range of the groups.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    /// Counts from 1.
    number: u32,
    count: u32,
}

impl Part {
    pub const WHOLE: Self = Self { number: 1, count: 1 };

    pub fn new(number: u32, count: u32) -> Result<Self> {
        ensure!((1..=count).contains(&number), "the number of a part is {number}, but must be from 1 to {count}");
        Ok(Self { number, count })
    }

    pub fn get_count(self) -> u32 {
        self.count
    }

    pub fn is_whole(self) -> bool {
        self.count == 1
    }

    /// Returns this part's share of `item_count` groups or partitions.
    pub fn select_range(self, item_count: u32) -> Range<u32> {
        let find_start = |index: u32| (u64::from(index) * u64::from(item_count) / u64::from(self.count)) as u32;
        find_start(self.number - 1)..find_start(self.number)
    }

    /// Returns the parts of the same division that have one of `indexes`, which are below `item_count`.
    pub fn find_parts(self, indexes: impl IntoIterator<Item = u32>, item_count: u32) -> Vec<Self> {
        let indexes = BTreeSet::from_iter(indexes);
        let parts = (1..=self.count).map(|number| Self { number, ..self });
        parts.filter(|part| indexes.range(part.select_range(item_count)).next().is_some()).collect()
    }
}

/// Returns `parts` as the options that select them.
pub fn format_parts(parts: &[Part]) -> String {
    Vec::from_iter(parts.iter().map(|part| format!("--part {part}"))).join(", ")
}

impl fmt::Display for Part {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.number, self.count)
    }
}

impl FromStr for Part {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let numbers = text.split_once('/').and_then(|(number, count)| number.parse().ok().zip(count.parse().ok()));
        let (number, count) = numbers.context("expected NUMBER/COUNT, such as 3/16")?;
        Self::new(number, count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_cover_each_item_once() {
        for (count, item_count) in [(1, 1), (3, 4), (7, 4000), (16, 16)] {
            let parts = Vec::from_iter((1..=count).map(|number| Part::new(number, count).unwrap()));
            assert!(parts.iter().flat_map(|part| part.select_range(item_count)).eq(0..item_count));
            assert_eq!(parts[0].find_parts([item_count - 1], item_count), [parts[parts.len() - 1]]);
        }
    }

    #[test]
    fn text_must_name_an_existing_part() {
        assert_eq!("3/16".parse::<Part>().unwrap().to_string(), "3/16");
        assert!(["0/4", "5/4", "1/0", "3", "a/b", "-1/4"].iter().all(|text| text.parse::<Part>().is_err()));
    }
}
