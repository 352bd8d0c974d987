# Background commands in a tail

## Problem

A peer takes over by itself only from a tail without a command, because the holder's record shows no recent copy of a tail that has one (T9). A backup [seals every group](../bugs/tails/backup-seal-prevents-idle-takeover.md),
so beside one no idle group had such a tail.

## Options

These were compared on paper, and only the last was built.

| Option | Assessment |
|---|---|
| Do not seal a group whose tail is empty | One idle group stops all snapshots for the whole outage. |
| Exempt seals without more | A reverted holder loses a seal, which reopens a snapshot. |
| The backup assumes the seal | A later debit can then have an earlier logical time than the backup gives it, and follow its own credit. |
| Fence again with the seal in the first append | One CAS for each idle group and round, and each fenced peer has an outdated tail. |
| **The holder writes its record before it acknowledges each seal** | Chosen. The record then shows every copy of the tail that lacks an acknowledged entry, which is all that the takeover needs. |

## Decisions

- **No format changes.** `time_mark_index` of an append already names an exempt entry. A holder or a peer of 0.5.0 counts a seal as a command, as before.
- **The leader declares a background command only after committed ones.** So a flood of seals becomes an ordinary command and ends the waits, instead of delaying every acknowledgement. Safety does not depend on what it declares.

## What stays

A background command of an earlier tail epoch counts after a change of holder. So do the trims of retention and the expiries.
