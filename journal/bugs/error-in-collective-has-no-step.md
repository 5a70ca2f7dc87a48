# An error within a collective names no step

**Found by** an independent tester (a model), from a rare failure of `fabric.faults.bulk_withdraw`.

**How it showed.** Survivors named different steps for one all-to-all in place. One had step 0, and a text without the call.

**Cause.** A call that reserves over 4 MiB of new pages checks the job in between, and that check knows no step.

**Fix.** `Team::State::numbering_errors` wraps all work before a step and between the steps of a call. It throws the job's error again, with the call's name and the team's next step. A first version set only the number, and left the text.

**Cost.** None without an error.

**Test.** `FailedGrids.ACallThatReservesPagesNamesItsStep`.
