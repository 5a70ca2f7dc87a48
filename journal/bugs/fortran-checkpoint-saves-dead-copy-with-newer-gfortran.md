# With gfortran 14 or later, a checkpoint saved the compiler's dead copy of a component

**Found by** a model that ran the Fortran tests under gfortran 13 to 16.

**How it showed** `lf_array(cells%salt)` gave a checkpoint and a restore with status 0 and wrong values. From 15 on, arrays of
derived types were also refused or taken by chance.

**Cause** From 14 on, gfortran gives a `class(*)` dummy a copy of such a section, which is gone when `lf_array` returns. Its
descriptor equals that of any array that counts from 0. From 15 on, it leaves the unit of the strides unset if the
array's type is derived and not polymorphic, so a pointer to a component of a derived type looks dense.

**Fix** The copy lies on the stack or has been freed. [Freed arrays are refused](fortran-checkpoint-saves-freed-expression.md), and
with those compilers so is one on the stack that counts from 0. From 15 on, arrays of derived types are refused.

**Tried and failed** A `type(*)` dummy, for which only a copy counts from 0. It gives a polymorphic scalar the size of its
declared type, and shows no allocatable component. Having both dummies needs a second argument to tell them apart, and
[that was withdrawn](pointer-component-loses-its-data.md).

**Cost** From 14 on, a local array that counts from 0 has to be given as `u(:)`. From 15 on, an array of a derived type has to be
given element by element. That is [an open bug](newer-gfortran-refuses-documented-arrays.md). Nothing changes with 12 or 13.

**Test** `fortran.forms_O0` and `fortran.forms_O2`, if `FC` is such a compiler. Their program failed without the fix under 16, and
passes under 12 to 16. CI has only gfortran 12.
