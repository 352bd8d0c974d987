//! The position in one group. Pages from several sources pass through it, and come out without a gap or a repeat.

use crate::{ConsumedPage, GroupPosition, ReadReply};

/// A page that starts after the position.
#[derive(Debug, PartialEq, Eq)]
pub struct Gap;

/// Returns the offset up to which the group of `reply` can be delivered.
pub fn get_limit_offset(reply: &ReadReply, needs_two_copies: bool) -> u64 {
    if needs_two_copies { reply.two_copy_offset } else { reply.end_offset }
}

/// Returns the part of `reply` that continues `position`, and advances that.
pub fn advance_position(
    position: &mut GroupPosition,
    mut reply: ReadReply,
    needs_two_copies: bool,
) -> Result<ConsumedPage, Gap> {
    let header = reply.header.unwrap_or_default();
    let first_offset = reply.records.first().map_or(position.offset, |record| record.offset);
    if header.generation != position.generation || first_offset > position.offset {
        return Err(Gap);
    }
    let starts_inside_append = reply.starts_inside_append && first_offset == position.offset;
    let offsets = position.offset..get_limit_offset(&reply, needs_two_copies);
    reply.records.retain(|record| offsets.contains(&record.offset));
    position.offset += reply.records.len() as u64;
    Ok(ConsumedPage {
        header: Some(header),
        starts_inside_append: starts_inside_append && !reply.records.is_empty(),
        records: reply.records,
        next_offset: position.offset,
        end_offset: reply.end_offset,
        two_copy_offset: reply.two_copy_offset,
    })
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;
    use crate::{Record, ReplyHeader};

    fn deliver_from_offset_5(offsets: Range<u64>, generation: u64, needs_two_copies: bool) -> Result<Vec<u64>, Gap> {
        let mut position = GroupPosition { group: 0, offset: 5, generation: 1 };
        let reply = ReadReply {
            header: Some(ReplyHeader { generation, ..ReplyHeader::default() }),
            records: offsets.map(|offset| Record { offset, ..Record::default() }).collect(),
            end_offset: 9,
            two_copy_offset: 6,
            ..ReadReply::default()
        };
        let page = advance_position(&mut position, reply, needs_two_copies)?;
        assert_eq!(position.offset, 5 + page.records.len() as u64);
        Ok(page.records.iter().map(|record| record.offset).collect())
    }

    #[test]
    fn only_the_records_that_continue_the_position_are_delivered() {
        assert_eq!(deliver_from_offset_5(3..8, 1, false), Ok(vec![5, 6, 7]));
        assert_eq!(deliver_from_offset_5(3..8, 1, true), Ok(vec![5]));
        assert_eq!(deliver_from_offset_5(1..4, 1, false), Ok(vec![]));
        assert_eq!(deliver_from_offset_5(6..8, 1, false), Err(Gap));
        assert_eq!(deliver_from_offset_5(5..8, 2, false), Err(Gap));
    }
}
