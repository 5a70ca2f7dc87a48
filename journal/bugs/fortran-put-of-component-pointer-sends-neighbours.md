# Fortran puts and gets through a pointer to a component moved its neighbours

**Found by** an independent tester (a model), part: bindings.

**How it showed** With `salt => cells%salt` set in another procedure, `lf_put` delivered the other components
and `lf_get` overwrote them, with status 0.

**Cause** `view` asked `is_contiguous`, which in gfortran 12 ignores the distance between such elements.

**Fix** Contiguity comes from the strides in bytes. Dimensions of one element no longer count, so `heap(1:4,
2:2)` is taken too. Such a pointer was [later
refused](fortran-section-of-component-pointer-moves-other-component.md) for another reason.

**Cost** None.

**Test** `fortran.forms_O0` and `fortran.forms_O2` give 25 forms of array to 35 calls each, and compare with a
plain array. `fortran.misuse` has the dimension of one element.
