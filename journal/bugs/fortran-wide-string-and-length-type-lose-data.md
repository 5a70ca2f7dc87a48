# Wide strings and parameterized types were saved and broadcast only in part

**Open.** Only a string whose length is a type parameter remains. It is a bare address, like a pointer to a
scalar. The expected failure is `known.fortran-wide-string-and-length-type-lose-data`.

**Found by** an independent tester (a model), part: bindings.

**How it showed** Of a UCS-4 string only the first character travelled. Of a type with a length parameter,
gfortran's hidden descriptor did, and no value.

**Cause** Only strings of the default kind had their length counted. gfortran 12 gives a parameterized type no
finalizer, by which types that own memory were known.

**Fix** Wide strings count whole. A parameterized type with an array is refused by its descriptor, as [a
pointer component](pointer-component-loses-its-data.md) is. The new tests showed two more faults. gfortran
leaves the unit of the strides unset in such a type's array, so a broadcast of that array crashed: strides
that would overlap or leave the process's memory now count as dense. And a polymorphic array of an extended
type was refused as not contiguous.

**Cost** None.

**Test** `fortran.strings`, `fortran.pointing_types`, `fortran.extended_types` and `fortran.forms_O0`.
