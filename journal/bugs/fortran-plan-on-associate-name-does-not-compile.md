# A Fortran plan on an associate name no longer compiled

**Found by** an independent tester (a model), part: clients. [An earlier
fix](fortran-plan-on-component-shifts-array.md) caused it.

**How it showed** After `associate (old => u(:, 1))`, with `u` from `lf_allocate`, `lf_plan_alltoall` had "no
specific subroutine".

**Cause** Plans took pointers, and gfortran 12 does not count such a name as a target.

**Fix** Plans take plain arrays, and refuse the compiler's temporary copies, which count from 0.

**Cost** With pointer dummies a plan could take a component, through a pointer whose lower bound was not 1. Now
no form of a component can be planned on.

**Test** `fortran.forms_O0` and `fortran.forms_O2`, which did not compile without the fix.
