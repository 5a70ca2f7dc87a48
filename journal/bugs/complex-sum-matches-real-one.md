# A sum of n complex numbers matches one of 2n reals

**Found by** an independent tester (a model), by reading.

**How it showed.** Ranks that differed so got no `mismatch`.

**Cause.** `allreduce` turns complex numbers into pairs of reals before its vote.

**Fix.** The vote's tag, which was empty, says which the caller gave. It costs nothing.

**Test.** `Misuse.ByDisagreeingFailsOnAllAndNamesTheArgument`.
