# Valgrind reported the padding of a Fortran type

**Found by** an independent tester (a model), part: the Fortran fixes.

**How it showed** `lf_broadcast` of a type with an integer and a double gave "Conditional jump or move depends on uninitialised value(s)".

**Cause and fix** Those of [the slow checkpoint](fortran-checkpoint-of-integer-tables-is-slow-and-delays-error.md): the filter branched on every word.
Without the filter, the search for pointers and strings still read the padding of a parameterized type, or one of 64 bytes or more. It has to,
so it turns Valgrind's reports off for its own thread meanwhile.

**Cost** None. As in 0.4.0, Valgrind reports unset bytes that a rank sends to another node.

**Test** `fortran.padded_types`. `fortran.large_record` shows that the filter is gone.
