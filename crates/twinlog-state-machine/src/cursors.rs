//! The named cursors of a group.
//!
//! A cursor is committed through the log that it points into, and never beyond its own entry. So every prefix of the
//! log has valid cursors, also the one that a forced recovery keeps.

use std::collections::BTreeMap;

use twinlog_core::{DecodeError, Decoder, put_prefixed_bytes, put_varint};
use twinlog_proto::limits::{MAX_HOLDING_CURSORS, MAX_PLAIN_CURSORS, REMAINDER_CURSOR_NAME};
use twinlog_proto::v1::{CommitCursorRequest, Error, ErrorCode};

/// The state of one named cursor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cursor {
    /// The next offset to consume.
    pub offset: u64,
    /// The generation of the last commit.
    pub generation: u64,
    /// True if no trim may pass `offset`.
    pub is_holding: bool,
}

impl Cursor {
    /// The holding cursor with which a leader keeps the records that a repair of its channels may need (X20).
    pub const REPAIR_NAME: &str = "credits-repair";

    /// Tells an operator how the holding cursor `name` releases its records.
    pub fn describe_release(name: &str) -> String {
        if name == Self::REPAIR_NAME {
            return "the nodes delete it once all groups are paired and repaired, and until then a repair of credits may need its records".into();
        }
        format!("run its consumer, or `twinlog cursor delete {name} --holding`")
    }

    pub(crate) fn encode(self, output: &mut Vec<u8>) {
        put_varint(output, self.offset);
        put_varint(output, self.generation);
        output.push(self.is_holding.into());
    }

    pub(crate) fn decode(decoder: &mut Decoder<'_>) -> Result<Self, DecodeError> {
        Ok(Self {
            offset: decoder.read_varint()?,
            generation: decoder.read_varint()?,
            is_holding: decoder.read_u8()? != 0,
        })
    }
}

/// Returns whether the cursor belongs to the repair of credits, and so counts toward no limit.
fn is_reserved(name: &str, is_holding: bool) -> bool {
    name == if is_holding { Cursor::REPAIR_NAME } else { REMAINDER_CURSOR_NAME }
}

pub(crate) fn read_cursor_name<'a>(decoder: &mut Decoder<'a>) -> Result<&'a str, DecodeError> {
    str::from_utf8(decoder.read_prefixed_bytes()?).map_err(|_| DecodeError("the name of a cursor is not UTF-8"))
}

/// The cursors of one group, by name.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cursors(BTreeMap<Box<str>, Cursor>);

impl Cursors {
    /// Iterates over the cursors in ascending order of name.
    pub fn iterate_cursors(&self) -> impl Iterator<Item = (&str, Cursor)> {
        self.0.iter().map(|(name, cursor)| (&**name, *cursor))
    }

    /// Returns the name and the offset of the holding cursor with the lowest offset.
    pub fn find_lowest_holding_cursor(&self) -> Option<(&str, u64)> {
        let holding_cursors = self.iterate_cursors().filter(|(_, cursor)| cursor.is_holding);
        holding_cursors.map(|(name, cursor)| (name, cursor.offset)).min_by_key(|(_, offset)| *offset)
    }

    /// Returns the offset of the holding cursor [`Cursor::REPAIR_NAME`].
    pub fn find_repair_offset(&self) -> Option<u64> {
        self.0.get(Cursor::REPAIR_NAME).filter(|cursor| cursor.is_holding).map(|cursor| cursor.offset)
    }

    /// Returns whether an incomplete repair has left the cursor [`REMAINDER_CURSOR_NAME`].
    pub fn has_remainder(&self) -> bool {
        self.0.contains_key(REMAINDER_CURSOR_NAME)
    }

    /// Returns the cursor `name`, if it exists. Fails if it is a holding one, unless `allows_holding`.
    pub fn get_changeable_cursor(&self, name: &str, allows_holding: bool) -> Result<Option<Cursor>, Error> {
        let cursor = self.0.get(name).copied();
        if cursor.is_some_and(|cursor| cursor.is_holding) && !allows_holding {
            let message = format!("the cursor {name} is a holding one, but the request does not set holding");
            return Err(Error::not_applied(ErrorCode::InvalidArgument, message));
        }
        Ok(cursor)
    }

    /// Returns the cursor that `request` produces in a log that ends at `next_offset`, and the previous one.
    pub fn evaluate_commit(
        &self,
        request: &CommitCursorRequest,
        next_offset: u64,
    ) -> Result<(Cursor, Option<Cursor>), Error> {
        let previous = self.get_changeable_cursor(&request.name, request.holding)?;
        if request.offset > next_offset {
            let message = format!("offset {} is beyond the next offset {next_offset}", request.offset);
            return Err(Error::not_applied(ErrorCode::OffsetOutOfRange, message));
        }
        // Any reader may have set the offset of a plain cursor, so a holding cursor of the same name starts without it.
        let min_offset = match previous.filter(|previous| previous.is_holding == request.holding) {
            Some(previous) if !request.rewind => previous.offset,
            Some(_) => 0,
            None if is_reserved(&request.name, request.holding) => 0,
            None => {
                self.check_capacity(request.holding)?;
                0
            }
        };
        let cursor = Cursor {
            offset: request.offset.max(min_offset),
            generation: request.generation.max(1),
            is_holding: request.holding,
        };
        Ok((cursor, previous))
    }

    fn check_capacity(&self, is_holding: bool) -> Result<(), Error> {
        let (kind, limit) = if is_holding { ("holding", MAX_HOLDING_CURSORS) } else { ("plain", MAX_PLAIN_CURSORS) };
        let is_counted =
            |(name, cursor): &(&str, Cursor)| cursor.is_holding == is_holding && !is_reserved(name, is_holding);
        if self.iterate_cursors().filter(is_counted).count() < limit {
            return Ok(());
        }
        let message = format!("the group has reached the limit of {limit} {kind} cursors: delete an unused one");
        Err(Error::not_applied(ErrorCode::TooManyCursors, message))
    }

    /// Stores `cursor` under `name`. `None` deletes it.
    pub(crate) fn set_cursor(&mut self, name: &str, cursor: Option<Cursor>) {
        match (cursor, self.0.get_mut(name)) {
            (Some(cursor), Some(stored)) => *stored = cursor,
            (Some(cursor), None) => drop(self.0.insert(name.into(), cursor)),
            (None, _) => drop(self.0.remove(name)),
        }
    }

    /// Appends the cursors to an encoded state.
    pub(crate) fn encode(&self, output: &mut Vec<u8>) {
        put_varint(output, self.0.len() as u64);
        for (name, cursor) in &self.0 {
            put_prefixed_bytes(output, name.as_bytes());
            cursor.encode(output);
        }
    }

    pub(crate) fn decode(decoder: &mut Decoder<'_>) -> Result<Self, DecodeError> {
        let mut cursors = Self::default();
        for _ in 0..decoder.read_varint()? {
            cursors.0.insert(read_cursor_name(decoder)?.into(), Cursor::decode(decoder)?);
        }
        Ok(cursors)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cursor_of_an_incomplete_repair_fits_beside_the_most_plain_cursors() {
        let (mut cursors, cursor) = (Cursors::default(), Cursor { offset: 0, generation: 1, is_holding: false });
        (0..MAX_PLAIN_CURSORS).for_each(|index| cursors.set_cursor(&index.to_string(), Some(cursor)));
        let results = ["other", REMAINDER_CURSOR_NAME].map(|name| {
            let request = CommitCursorRequest { name: name.into(), ..Default::default() };
            cursors.evaluate_commit(&request, 0).err().map(|error| error.code())
        });
        assert_eq!(results, [Some(ErrorCode::TooManyCursors), None]);
    }
}
