# A Fortran plan refuses a function's pointer to an array that counts from 0

**Open.** No fix has been tried yet.

**Found by** an independent tester (a model), part: the second batch of fixes to the clients.

**How it shows.** `LF_INVALID_ARGUMENT` for a plain array, which 0.4.0 took.

**Cause.** A lower bound of 0 is how a plan knows the compiler's copy of a component. gfortran 12 keeps the bounds of
a function's pointer result. The refusal stays, since a plan on such a copy moves wrong data.

**Left to try.** Find a second sign of the copy.

**Test.** `known.fortran-plan-refuses-function-pointer-counted-from-0`, which is expected to fail.
