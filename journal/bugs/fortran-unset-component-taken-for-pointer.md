# A Fortran type with an unset part is refused as if it had a pointer

**Found by** a model that worked on the search for pointer components, with a sweep over healthy programs.

**How it showed** A local variable with a partly filled list got `LF_INVALID_ARGUMENT` from `lf_broadcast`. Of
204 such variables, with lists of 8 to 1,000 reals, each made right after one of six kinds of call, 128 held a
descriptor.

**Cause** The unset part holds the dead frames of earlier calls, with their arguments' descriptors. Those are
true ones, field for field. The type does not help: one with a pointer to an array compiles to the same code as
one with eight integers.

**Tried and failed** Passing a variable that also holds a return address. That was built, and left 15 of the
204. But the fields of a null pointer are unset too, so a local variable with one null and one associated pointer
passed, and `fortran.pointing_types` failed. Counting addresses on the stack as well gained nothing.

**Fix** No call looks at the values any more. [The caller says](pointer-component-loses-its-data.md) that the type is
plain, and it then travels whatever it holds.

**Cost** The program that showed this is still refused until it says `plain=.true.`, but now always.

**Test** `fortran.any_values`.
