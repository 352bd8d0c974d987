# Importing a whole log

## Problem

`append --records-file` writes one group, and remembers its progress on one machine (`resumable-import.md`). An import writes thousands of
groups, sets balances, and must be safe to run twice, also from a container that has lost its files.

## Running twice

| Option | Verdict |
|---|---|
| A producer for each group, and a progress file | Another machine would import again. After an hour, continuing needs a search of every group's log. |
| An idempotency key from each batch's own records | An input can hold equal batches on purpose. |
| A key from the input up to the batch | After an edit, the batches before it are skipped and the unchanged ones after it are repeated. |
| **A key from the whole input, and the batch's index in its group** | Chosen. It needs the whole input first, which also means that an invalid line leaves nothing behind. |

The checked batches wait in a temporary file. Parsing twice would need no space, but fails for a pipe and for a file that changes. The file
also lets the sender take many groups at once, however the input is sorted. Idempotency keys cannot order requests, so each group has one in flight.

`append --records-file` shares the parser and the assembly of appends, but keeps its own sender. It must stream, append a complete file again,
and work at format version 1. It now sends four batches for each flush of its progress file.

## Balances

An opening balance as a plain put would reset every account when someone adds one line to the file and imports it again. So it is an `add` with
the condition that the key is absent. A refusal is logged under its key, so every run drops the same records in the same order.

An exported `add` is replayed as one if the input's previous value of the key gives the exported result. Otherwise it is a put.

## Groups

Keeping each line's group hides keys in a log with more groups. Hashing each key hides those of a writer who chose the group, and separates a
receipt from its account. So `export --all` says for each record whether its key selects its group. An input with both kinds is refused if any
record would move. The first version also refused to split an append, and so could not move a log that an import had filled in batches.

## CSV

Of 84 ways of saving two small files, none was misread silently. The spellings of a balance that are refused include `1.200E+03`, because that is how a
spreadsheet saves a number that it has rounded.

## Speed

`scripts/time-data-commands`: a million records of 256 B, with eight nodes on the same machine and disk. Median of three runs, and the worst, in seconds.

| Command | 32 idle cores | 8 cores, and Base64 with SIMD |
|---|---|---|
| `append --records-file` | 2.2 (2.3) | 2.4 (2.6). 0.2.0 took 3.6 (3.6) there. |
| `import` by key, 1,000 groups | 2.1 (2.1) | 3.9 (5.3) |
| `export --all` to a file, as JSON Lines; as CSV | 1.2 (1.2); 1.2 (1.3) | 1.7 (2.7); 1.9 (2.0) |
| `import` of that JSON Lines | 1.9 (2.1) | 2.8 (3.1) |
| `import` of that CSV into four groups | 3.1 (3.3) | 3.3 (3.3) |

Base64 was 10% of the samples of the check, and 14% of an export. Its replacement was not timed by itself.
