# A restore of one string through a pointer overwrote another component

**Found by** an independent tester (a model), part: clients.

**How it showed** After `names => cells%name`, `lf_array(names(2:2))` saved and restored a depth, with status 0.

**Cause** gfortran 12 gives [such a section a wrong address](fortran-section-of-component-pointer-moves-other-component.md).
Strings were known as parts of larger elements only by their stride, which does not count for one element.

**Fix** Strings are judged as numbers are, by the unit of their strides.

**Cost** `lf_array(cells(2:2)%name)` was right, but is described alike, and is refused now. `cells(2)%name` works.

**Test** `fortran.any_type` and `fortran.strings`.
