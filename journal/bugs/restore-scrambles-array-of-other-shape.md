# A restore filled an array of another type or shape with other values

**Found by** an independent tester (a model).

**How it showed.** A 6 × 4 array of `real64` was restored as 4 × 6, or as twice as many `real32`, with status 0.

**Cause.** Only sizes in bytes were saved and compared.

**Fix.** Fortran and C++ pass each array's type, and Fortran its shape. They follow the arrays in the piece, where an older reader ignores them. A piece without them matches any.

Equal tags and shapes would have refused sound programs: `saved_sizes` gives only bytes, so a program may well restore into a flat array, into bytes, or into structures of the same numbers.
So only numbers of another kind or width are refused, and shapes that would put an element into another row.

**Cost.** 24 bytes for each array, and 8 for each dimension. Fortran's `lf_array` has grown, so objects that use it must be compiled again. Its procedures have new names, so that the linker says so.

**Test.** `restart.forms.Types` and `restart.forms.Shapes`.
