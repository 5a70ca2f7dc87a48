# A Fortran checkpoint took numbers in a `class(*)` array for strings

**Found by** an independent tester (a model), part: the last fixes.

**How it showed.** An array of reals that `move_alloc` had put into a `class(*)` array was refused. No release had this.

**Cause.** The [fix for strings](checkpoint-of-strings-through-class-star-saves-one-byte-each.md) took any intrinsic type with a
length for a string, and gfortran 12's `move_alloc` leaves that length unset.

**Fix.** `select type` says whether it is a string.

**Cost.** None.

**Test.** `fortran.any_strings`.
