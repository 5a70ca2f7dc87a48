# An exception that was slow to reach the `Job` showed as `mismatch`

**Found by** the history checker (K6). An independent tester (a model), part: leads, wrote its script.

**How it showed.** An object that takes 1.5 s to destroy lay between a plan and the `Job`. The other rank got
`mismatch`, which says that the job goes on, and only then `rank_aborted`.

**Cause.** A destroyed plan's farewell waited a fixed second for the abort.

**Fix.** It waits while the exception still unwinds that thread, which the C++ ABI lets another thread see, and
one second more. It goes at once when the rank leaves, or when all its threads stand still.

**Thought through, and dropped.** Holding it until the rank's next call: a rank that catches the exception and
then waits outside the library would hang. For the same reason the wait ends after ten silence limits. A
destructor may itself wait for the other ranks, in `MPI_File_close` say, and nothing tells that from slow work.

**Cost.** Such a destructor now waits 30 s and not 1 s. An unwinding of over 30 s still shows as `mismatch` first.

**Test.** `Endings.AnExceptionThatIsSlowToReachTheJobIsNoMismatch` in `tests/system/`, and the two after it.
