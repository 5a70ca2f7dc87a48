# With a static libgfortran, a checkpoint left Fortran output unflushed

**Found by** an independent tester (a model), part: operator.

**How it showed.** After one killed rank 40 of 100 lines were left, with status 0: of a Fortran program's `PRINT` under
`> log 2>&1`, and of any unit under a driver in C.

**Cause.** The library's weak references pull nothing from an archive. A Fortran program lacked the flush of all units,
and a C driver every means to flush.

**Fix.** The library now needs only `INQUIRE` and `FLUSH`, which the Fortran module brings in. A program that has `WRITE`
without them still holds the three functions of which `FLUSH` is made. They are not exported, so the checkpoint looks them
up in the program's table of symbols.

**Tried and failed.** Putting a linker option into `pkg-config`. A shared library that is linked with it, and without
libgfortran, keeps the names undefined, and no program links against that. At first every such program was refused.

**Cost.** A C or C++ program that is stripped or has asynchronous units, or a shared library with its own libgfortran, still
gets a checkpoint that fails and names the linker option. `GFORTRAN_UNBUFFERED_ALL=y` does too, except for stream access.

**Test.** `restart.checkpoints.Fortran`: `test_units_of_a_static_library_are_flushed`,
`test_a_static_library_without_a_flush_is_flushed` and
`test_a_stripped_library_without_a_flush_is_refused_unless_it_has_no_buffers`.
