# From gfortran 14 on, a checkpoint refuses some arrays that the manual allowed

**Open in 0.4.1.** [The refusal of dead copies](fortran-checkpoint-saves-dead-copy-with-newer-gfortran.md) causes it. That stays, since a
wrong checkpoint is worse than an error that names its remedy.

**Found by** the model that made that fix.

**How it shows** `LF_INVALID_ARGUMENT` for `lf_array(u)` of a local `u(0:9)` from 14 on, and for any array of a derived type from 15 on.

**Cause** Each arrives exactly as a form that would be saved wrongly. From 14 on, the copy of `cells%salt` lies on the stack and
counts from 0. From 15 on, a pointer to `cells%position` is described without the distance between its elements, as a dense array is.

**Tried and failed** Other dummies, by the tree dumps of 14, 15 and 16:

| Dummy | What the compiler does |
|---|---|
| `class(*)` of assumed rank | Keeps a variable's lower bound of 0, and drops the distance already in 14. |
| `class(*), contiguous` | Still copies `cells%salt`. From 15 on, it packs a pointer by the descriptor that lacks the distance. |
| `class(*), pointer` | Takes only `class(*)` arguments. |
| `type(*)` | Has the distance, but shows no allocatable component, whose values would be lost in silence. |

Only the caller's own descriptor has the distance, and its address is not passed.

**Test** The expected failure `known.newer-gfortran-refuses-documented-arrays`, which CI skips, since it has only gfortran 12. By hand it
failed as expected with 14, 15 and 16. From 15 on, four `fortran.*` tests that save such arrays are expected to fail too.

**Closed** in 0.5.0 by [typed arguments](../fortran-arguments.md). A pointer dummy gets no copy of a component, so no array is suspected of being one. Derived types are saved as bytes. `fortran.forms_O0` and `fortran.forms_O2`, and `fortran.bytes`, pass with gfortran 12, 14 and 15.
