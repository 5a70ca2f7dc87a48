# A pointer component was saved and broadcast as its address

**Found by** an independent tester (a model), part: leads.

**How it showed** A restore left the later values in place, and a broadcast gave the others the root's
address, both with status 0.

**Cause** gfortran's run-time type says nothing about pointer components. gfortran 12 compiles a checkpoint of a type with
`integer, pointer :: p => null()`, and one of a type with `integer(8) :: p = 0`, to the same object file, byte for byte.
Its source agrees: it uses what it knows of pointer components in I/O lists, pure procedures and coarrays, and in no check
or code of an ordinary call. The integer may hold any value, so whatever refuses the one program refuses the other.

**Fix** The caller says that a type is plain, with `plain=.true.`. Without that a checkpoint, restore or broadcast refuses
it, on every rank and whatever its values, so at a program's first such call. A type whose size is no multiple of a
pointer's cannot have one, and needs no word. `inquire (iolength=n) variable` makes the compiler check the claim.

**Tried and failed** Looking through the bytes for an array descriptor. That missed pointers to scalars, and [refused
unset parts](fortran-unset-component-taken-for-pointer.md). Then, that a word must be the start of a block that `malloc`
has in use, proved by walking its heap. It found the pointer. But in a healthy program's partly filled list of 100 reals it
found two more, left there by earlier owners of that memory, and it would have missed pointers to variables.

In thought only: asking for the caller's word just when some word is a mapped address. Most programs would need no
change, but healthy ones would end by chance, hours into a run. A type of `real :: time` and `integer :: step` holds such
an address on some rank of a large job whenever the step passes 32,600, and so can an integer beside unset padding. A
`type(*)` dummy rejects type parameters when compiled, but also type-bound procedures, and no pointer.

**Cost** Programs that give these calls a derived type must add `plain=.true.`. A false claim is not noticed, except for
allocatable components and final procedures.

**Test** `fortran.pointing_types` and `fortran.any_values`.
