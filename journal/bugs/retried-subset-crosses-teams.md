# After a repeated `subset`, collectives succeeded with another team's blocks

**Found by** an independent tester (a model), part: leads.

**How it showed.** One rank got `out_of_memory` from `subset`, freed memory and called again. Each of its
later teams of those members then met the others' next one.

**Cause.** Members tell such teams apart by counting their calls, and `subset` counted before it took the
team's slot.

**Fix.** It counts only once the team exists, so no exception can leave a trace. By reading, the counters of
steps, plans and `split` advance only after all private memory is taken, and the test refuses each of those
calls too.

**Cost.** `subset` always takes room for a slot first, as `split` does, and gives it back if an old slot is
free.

**Test.** `Scarcity.ARefusedCallCanBeRepeated` in `tests/system/`.
