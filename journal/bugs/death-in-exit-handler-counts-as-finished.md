# A run counts as finished if a rank is killed in an exit handler

**Open.** No fix has been tried.

**Found by** an independent tester (a model).

**How it shows.** `landfall run` exits with 137, but `landfall finished` with 0, and the same line is refused.

**Cause.** The library's exit handler runs before the program's earlier ones, and has told the launcher that the rank exits well.

**Test.** `known.death-in-exit-handler-counts-as-finished`.
