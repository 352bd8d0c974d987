# Import and export: what the bugs taught

## Invariants

- An import applies an append whole or not at all, because [a missing line](import-applies-partial-transfer.md) can be one half of a transfer.
- Success covers the lines of earlier runs too. A run without new lines still checks [the generation](import-ignores-forced-recovery.md) and [the number of copies](import-ignores-copies-of-earlier-run.md).
- Progress must be [durable](import-progress-in-temp-directory.md) and [used by one process at a time](import-rerun-overlaps-stopping-run.md), or a rerun appends lines twice.
- Equal contents do not prove that a batch was applied, since [another writer can append the same records](import-takes-other-writers-record.md).
- The export of an accepted append must fit the import's size limit, with [its balances](export-of-largest-append-is-refused.md) and [the records of its transfer](largest-transfer-cannot-be-imported.md).

## Recurring causes

- An input has no reliable identity. Matching a run by [its first line](import-deletes-other-files-progress.md) or by [its path](restart-deletes-moved-files-progress.md) alone selected the wrong progress file.
- The end of a pipe counted as the end of the input, although [the export had failed](pipe-import-cannot-resume.md) or [a signal had ended the pipeline](interrupted-pipe-counts-as-complete.md).
- A trim [split an append](export-split-at-trim-point.md), or [passed an offset between its query and the read](tail-fails-beside-trim.md).
- Page sizes ignored the link's [bandwidth](scan-fails-on-limited-link.md) or its [latency](export-pages-stay-small.md).

## Rejected fixes

- Preferring [the newest run](resume-selects-ended-pipe.md) repeated lines, and preferring [an interrupted run](resume-prefers-older-run.md) skipped lines. Only the user knows which is meant, so `--resume` refuses to choose.
- [Marking the second part of a split export](import-accepts-gap-before-trim-point.md) admitted a credit without its debit. The first part now names the exact offset.
- [Estimating the source's group count from the keys](import-ignores-group-count.md) would pass wrongly for a few keys. Each line has that count, because a header line would not survive `split` or `grep`.
- [Refusing an export that ends inside an append](archive-recipe-cannot-be-imported.md) would stop the trims of existing scripts.
