# A checkpoint skipped a static libgfortran whose symbols were hidden

**Found by** an independent tester (a model). In 0.4.0 a checkpoint from Fortran did not have it.

**How it showed.** A program had `-static-libgfortran`, and `--exclude-libs,ALL` or a version script with `local: *`. After a
restart its file had 4 of 10 lines, with status 0.

**Cause.** An object was taken to hold a libgfortran only if it exported one of its functions.

**Fix.** Before each checkpoint, the Fortran module gives the library the addresses of its own runtime's statements, through
`lf_offer_fortran_calls`. That needs no symbols.

**Not tried** for the rest: to read the table of symbols of every program and library. Jobs without Fortran would pay for that in
time and memory, and a stripped object has none.

**Cost.** One more exported function.

**Test.** `restart.checkpoints.Fortran`: `test_units_of_a_hidden_and_stripped_library_are_flushed`.

**Closed** for checkpoints from C and C++ too. A hidden runtime is [known by a text in its code](../output-at-checkpoints.md), and flushed through its
table of symbols. If it is stripped and holds output, the checkpoint fails. The test is `restart.fortran_units.Hidden`.
