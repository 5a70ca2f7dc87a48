# A first checkpoint failed beside a thread that opens and closes Fortran units

**Found by** a developer (a model), when `restart.fortran_units.Shared` failed once.

**How it showed** "its checkpoint cannot flush Fortran's units, since it does not know this version of libgfortran". With few units open,
12 of 240 runs failed.

**Cause** The root of libgfortran's tree of units was searched for once. At that moment it, and the cache beside it, could all name a unit
that was being closed, or that lay in memory which had been mapped since the search began. Which of the two it was is not traced.

**Fix** The search is repeated, up to 24 times, until it reaches standard output or error. None of 240 runs fails.

**Cost** A program that has closed both those units is searched 24 times.

**Test** `restart.fortran_units.Shared`: `test_another_thread_may_change_the_few_units_of_a_first_checkpoint`. Its 40 runs catch the bug
about seven times in eight.
