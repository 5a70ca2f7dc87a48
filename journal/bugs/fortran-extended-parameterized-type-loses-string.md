# A type that extends a parameterized one lost its inherited string

**Found by** an independent tester (a model), part: the later fixes.

**How it showed** Checkpoint and restore succeeded, and left the later text. A broadcast crashed its receiver.

**Cause** [The test by two assignments](fortran-wide-string-and-length-type-lose-data.md) used the extension's own assignment, which copies
what it inherits as bytes.

**Fix** The assignment of each parameterized ancestor is tried too.

**Cost** Those further copies.

**Test** `fortran.inherited_string`. A first test had the variable in a procedure, where gfortran 12 never allocates the string.
