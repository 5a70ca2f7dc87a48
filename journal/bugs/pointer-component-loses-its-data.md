# A pointer component was saved and broadcast as its address

**Open in 0.4.1.** Pointers to arrays are refused now, but pointers to scalars still travel as addresses. No exact test
can exist for those: gfortran 12 compiles a checkpoint of a type with `integer, pointer :: p => null()`, and
one of a type with `integer(8) :: p = 0`, to the same object file, byte for byte, at -O0 and -O2.
The integer may hold any value, so whatever refuses the one program refuses the other, which the manual allows. The expected failure is
`known.pointer-component-loses-its-data`.

**Found by** an independent tester (a model), part: leads.

**How it showed** A restore left the later values in place, and a broadcast gave the others the root's
address, both with status 0.

**Cause** gfortran's run-time type says nothing about pointer components.

**Fix** A checkpoint, and the root of a broadcast, look through a derived type for an array descriptor: a rank
and type in range, an offset that fits the bounds and strides, and a mapped address. That is refused. The root
then sends no bytes, so that the others get a mismatch and do not wait.

**Tried and failed** Taking any mapped address for a pointer, in thought only. A type of `real :: time` and
`integer :: step` holds one on some rank of a large job whenever the step passes 32,600, which would end
healthy jobs at random. Then a stricter test was built: the word must be the start of a block that `malloc` has
in use, proved by walking its heap. It found the pointer. But in a healthy program's allocatable type with a
partly filled list of 100 reals it found two more, left there by earlier owners of that memory, and up to 20
mapped addresses in a local one. It would also have missed pointers to variables and array elements.

The compiler's own assignment [shows the strings of a parameterized type](fortran-wide-string-and-length-type-lose-data.md), but copies
a pointer as it does a number. No dummy argument rejects a type for having a pointer, so the call cannot fail to compile either.

**Tried and withdrawn** An argument `plain=.true.`, by which the caller said that a type has no pointer. Without it
every derived type whose size is a multiple of a pointer's was refused. That caught pointers to scalars, but it also ended
every healthy program that saves or broadcasts its settings as the manual says, and a false claim went unnoticed.

**Cost** One pass over the bytes of derived types of 64 bytes or more. A component that was never set and
holds a stale descriptor is [refused too](fortran-unset-component-taken-for-pointer.md).

**Test** `fortran.pointing_types`.

**Closed** in 0.5.0 by [typed arguments](../fortran-arguments.md). Derived types go through `lf_bytes`, and `c_sizeof` does not compile for one with a pointer. `fortran.pointer_in_bytes_does_not_compile` tests it.
