# Valgrind reported the padding of a small Fortran type

**Found by** an independent tester (a model), part: the Fortran fixes.

**How it showed** `lf_broadcast` of a type with an integer and a double gave "Conditional jump or move depends on uninitialised value(s)".

**Cause and fix** Those of [the slow checkpoint](fortran-checkpoint-of-integer-tables-is-slow-and-delays-error.md): the filter branched on every word.

**Cost** Valgrind can still report the padding of a type that has to be examined: a parameterized one, one of 64 bytes or more, and any from
gfortran 16 on.

**Test** The tester's script passes. The project's tests do not need Valgrind, and `fortran.large_record` shows that the filter is gone.
