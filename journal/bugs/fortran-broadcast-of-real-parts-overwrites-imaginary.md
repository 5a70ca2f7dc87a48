# A broadcast of a pointer dummy that was given `z%re` overwrites `z%im`

**Found by** an independent tester (a model), part: the latest fixes.

**How it showed** A procedure with the dummy `real(8), pointer, intent(in) :: x(:)` was given `z%re`, and called `lf_broadcast` on `x`.
The status was 0, and the receivers also got the root's imaginary parts. 0.4.0 has it too. The typed calls are not affected, nor is `p => z%re`.

**Cause** gfortran 12 describes that dummy as the complex array. `lf_broadcast` takes `type(*)`, and so has only the descriptor to go by.

**Open in 0.4.1.** The compiler's tree dump shows the same descriptor, field for field, for this call and for a broadcast of `z`.

**Tried and failed**

- A `class(*)` dummy brings the declared type. But `cells%salt` then arrives with the address of `cells`, so that documented form would be lost.
- A procedure for reals beside the one for `type(*)` does not compile: the generic is ambiguous.
- In thought only: a procedure for each intrinsic type and rank, and none for `type(*)`. Programs that pass on a `type(*)` dummy would no longer compile.

**Test** `known.fortran-broadcast-of-real-parts-overwrites-imaginary`.

**Closed** in 0.5.0 by [typed arguments](../fortran-arguments.md). The declared type gives the size of an element, and a descriptor with another is refused. `fortran.forms_O0` and `fortran.forms_O2` test it.
