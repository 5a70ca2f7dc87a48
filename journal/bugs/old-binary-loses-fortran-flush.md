# A C program that was linked with 0.4.0 and a static libgfortran lost output that 0.4.0 flushed

**Found by** an independent tester (a model), part: the last fixes to checkpoints.

**How it showed.** After a restart, 4 of 10 lines were left, with status 0. The program's Fortran part called `flush` somewhere.

**Cause.** Linking with 0.4.0 made such a program export `_gfortran_flush_i4` and nothing else of its runtime. The library looked for
other names, and took it to hold no libgfortran.

**Fix.** That name counts too.

**Cost.** If such a program is stripped, its checkpoint fails with an error that says how to link it.

**Test.** `restart.checkpoints.Fortran`, `test_a_static_library_that_was_linked_with_0_4_0_is_flushed`.
