# A program with a static libgfortran crashed in a Fortran plugin's I/O, or lost its output

**Found by** an independent tester (a model). 0.4.0 did not have it.

**How it showed.** The plugin, which used the shared libgfortran, aborted in an internal `write`. Lines for a file that it had
opened went to `fort.20`, with status 0.

**Cause.** The library's weak references made the program export four of libgfortran's functions. The plugin's `write` then
reached the program's runtime, and its other statements the shared one.

**Fix.** The library names only `_gfortran_st_wait`, which is obsolete and does nothing, to know that a program holds a libgfortran.
`INQUIRE` and `FLUSH` come from [the Fortran module](hidden-libgfortran-loses-output.md), or from the program's table of symbols.

**Cost.** A stripped program that takes its checkpoints from C or C++ also needs `-rdynamic`. Its checkpoints say so.

**Test.** `restart.checkpoints.Fortran`: `test_a_plugin_keeps_its_own_library_beside_a_static_one`.
