# A Fortran plan refuses a function's pointer to an array that counts from 0

**Open in 0.4.1.** For a dense array that counts from 0 in every dimension, and is local or from `allocate`. Others are taken now.

**Found by** an independent tester (a model), part: the second batch of fixes to the clients.

**How it shows.** `LF_INVALID_ARGUMENT` for a plain array, which 0.4.0 took.

**Cause.** A lower bound of 0 is how a plan knows the compiler's copy of a component. gfortran 12 keeps the bounds of
a function's pointer result. The refusal stays, since a plan on such a copy moves wrong data.

**Fix, in part.** A copy is dense and counts from 0 in every dimension, so only such an array is refused. A copy also lies on a
stack or comes from `malloc`, so static variables and arrays from `lf_allocate` are taken.

**Why the rest stays.** gfortran 12's tree dump shows the same call for `f()` and for `cells%salt`: a descriptor on the
caller's stack, equal in every field, whose data is a block from `malloc`. They differ only after the return, when the caller
frees its copy. So a plan that takes the one takes the other, and later writes to freed memory. Each other kind of dummy fails:

| Dummy | What gfortran 12 does |
|---|---|
| `pointer` | Makes no copy, but [rejects associate names](fortran-plan-on-associate-name-does-not-compile.md). A generic cannot have it beside a plain dummy. |
| `class(*)` | Makes no copy, but compiles a send and a receive of different types, and loses the strides if its rank is assumed. |
| of a `bind(c)` procedure | [Moves the caller's array](fortran-plan-on-component-shifts-array.md), also with `pointer`. |

None of them would let a plan take a component. The first two get the address of the first component for `cells%salt`,
and [cannot tell](fortran-section-of-component-pointer-moves-other-component.md) a right section from a misplaced one.

To take the array, and [look at the plan's first use](fortran-plan-in-procedure-keeps-copy-of-component.md) whether it has been
freed, would turn a certain refusal of `cells%salt` into a likely one, and the rest into wrong answers.

**Test.** `fortran.forms_O0` and `fortran.forms_O2`. What is left is
`known.fortran-plan-refuses-function-pointer-counted-from-0`, which is expected to fail.

**Closed** in 0.5.0 by [typed arguments](../fortran-arguments.md). Bounds no longer count. A plan takes every form of an array from `lf_allocate`, and no other. `fortran.forms_O0` and `fortran.forms_O2` test it.
