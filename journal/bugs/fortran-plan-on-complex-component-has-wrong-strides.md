# A Fortran plan or started put on a complex component sent other bytes

**Found by** an independent tester (a model), part: bindings.

**How it showed** With a type whose size is no multiple of a complex number's, `cells(1:5:2, :)%wave`
delivered wrong values with status 0.

**Cause** On entry to a `bind(c)` procedure, gfortran turns the strides in bytes into whole elements, and
truncates.

**Fix** No procedure is `bind(c)` any more: see [the shifted
array](fortran-plan-on-component-shifts-array.md). The started put is right. The plan refuses the bare
component, and is right through a pointer.

**Cost** As for the shifted array.

**Test** `fortran.forms_O0` and `fortran.forms_O2` give 25 forms of array to 35 calls each, and compare with a
plain array.
