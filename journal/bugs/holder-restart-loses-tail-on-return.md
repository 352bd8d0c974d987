# A restart of the holder in the other rack can end the protection of a large tail

Open. Found by a model tester of the [prefill of a returned holder](holder-restart-ends-protection-at-half-budget.md). Beside a dead node, with a tail of 50 MB in a budget of 77 MiB, 4 of 10 runs ended without protection or credits.
180 MB in a budget of 294 MiB passed. No write is lost, because the other holder keeps its tail. The build before that fix failed too.

Cause, by reading: the tail moves back just as the leader lets that node delete its former one. A prefill ignores the parts that the former tail has, so the new one can lack its start.
The adoption also counts the entries in memory twice, and above 7/8 of the budget the holder trims a tail that is not retained. A trimmed tail gets no backfill.

No fix was tried. The leader should request and approve no deletion on the node that is due a prefill, and should leave a holder that has trimmed its tail once that has space again.

Script, expected to fail in some runs: `holder_restart_loses_tail_on_return.py`.
