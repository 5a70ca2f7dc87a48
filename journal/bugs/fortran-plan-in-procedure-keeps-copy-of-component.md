# A Fortran plan keeps the copy that a program's own procedure got of a component

**Open.** No call of the library can tell.

**Found by** a model that read gfortran's source for another fix.

**How it shows** `call prepare(cells%salt)`, where `prepare` plans on its `target` dummy. Each step sends the values of that
moment, or whatever took their place, with status 0.

**Cause** gfortran copies such a section for every dummy that is no pointer, though the standard keeps pointers to a `target`
dummy of assumed shape valid. A plain `p => dummy` in `prepare` dangles too.

**Why no fix is possible** The copy is made in the program's own call. `prepare` is compiled without knowing its callers, and
describes the dummy to the plan as a dense array that counts from 1, in memory from `malloc` or on a caller's stack. A healthy
program's allocatable or local array arrives the same. They differ only after `prepare` has returned.

**Test** `known.fortran-plan-in-procedure-keeps-copy-of-component`, which is expected to fail.
