# A checkpoint could miss a Fortran unit while another thread opened and closed others

**Found by** `restart.fortran_units.Static`, which failed once on a busy machine. No release had this.

**Cause.** The flush walks libgfortran's tree of units without its lock, and an `OPEN` or `CLOSE` can hide a branch from a walk.
It stopped after four walks that found nothing new. With one such walk 154 of 173 runs of the test failed, with two 35 of 194, and
with four none of 324.

**Fix.** It stops after 24. That makes a miss vanishingly rare, not impossible: the tree's lock has no exported name.

**Not built.** Ways that would be certain. To repeat a walk until no `OPEN` has come between never ends beside a busy thread, since a
walk takes longer than an `OPEN`. To find the lock by watching the library's variables means writing to a guessed address, which is
the greater risk. The library's own flush of all units holds the lock, but waits for every `READ` and drops a pipe's input.

**Cost.** Twenty more walks in each checkpoint of a program with libgfortran under `--max-restarts`.

**Test.** `restart.fortran_units.*`, `test_another_thread_may_open_and_close_units`.
