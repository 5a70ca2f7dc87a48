# Wide strings and parameterized types were saved and broadcast only in part

**Found by** an independent tester (a model), part: bindings.

**How it showed** Of a UCS-4 string only the first character travelled. Of a type with a length parameter,
gfortran's hidden descriptor did, and no value.

**Cause** Only strings of the default kind had their length counted. gfortran 12 gives a parameterized type no
finalizer, by which types that own memory were known.

**Fix** Wide strings count whole. A parameterized type with an array is refused by its descriptor, as [a
pointer component](pointer-component-loses-its-data.md) is. The new tests showed two more faults. gfortran
leaves the unit of the strides unset in such a type's array, so a broadcast of that array crashed: such a unit
is now ignored, which took [a second fix](fortran-parameterized-component-moves-wrong-elements.md). And a polymorphic array of an extended
type was refused as not contiguous.

A string sized by a type parameter stayed open for long. It is a bare address, and was thought to be as hidden as a pointer
to a scalar. But the run-time type holds the compiler's own assignment, which copies such a string to a new block, and a
pointer or a number as it is. So a value of a parameterized type is assigned twice to scratch memory, and refused if the
copies differ. That is exact. It also finds an allocatable scalar in a parameterized type, which was lost in the same way,
and under gfortran 16 a parameterized component of another type, on which 12 and 15 crash as they compile.

**Tried and failed** The hash of a parameterized type is 0, but so is that of one with only kind parameters, which is plain.

**Cost** Three copies, for a moment, of each element of a parameterized type. From gfortran 16 on, also of the first element
of any other derived type.

**Test** `fortran.parameterized_types`, also by hand with gfortran 13 to 16. `fortran.strings`, `fortran.pointing_types`, `fortran.extended_types` and `fortran.forms_O0`.
