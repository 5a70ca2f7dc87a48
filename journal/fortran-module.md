# The shape of the Fortran module

Fortran has no templates, and its compilers share no binary interface with each other or with MPI.
The module had to give typed arrays, one name for each call, and a way in from MPI.

## One generic name for eight element types

| Option | For | Against |
|---|---|---|
| `type(*)` with C descriptors | one procedure a call | a real `send` with an integer `receive` compiles; C code must use the Fortran compiler's header |
| A generator script | plain output | the source is no longer what people read |
| One module a type, each including the same text | the compiler checks types; each call is written once | needs the preprocessor |

We chose the last. `tests/c/fortran/mixed_types.f90` shows the check.

## Joining from MPI without depending on it

MPI's Fortran calls are the same everywhere, and only constants such as `MPI_BYTE` differ. The options
were a source file that each user compiles, a library for each MPI, or no constants at all.
`MPI_Type_create_f90_integer` gives a one-byte type at run time, so one object serves any MPI. It lies
in a static archive, so programs without MPI never link it. The same archive was linked and run with
Open MPI 4.1 and with MPICH 4.0.

## What went wrong with gfortran 12

- `lf_allocate` first took an assumed-rank pointer. The caller's code then reads the undefined pointer,
  and `-Wall` warns about it in the user's program. There is now one procedure for each rank.
- The C functions were first declared through abstract interfaces, which was shorter. `lf_free` then
  failed on a live allocation: the tree dump showed its `value` arguments passed by reference. Each
  function now has its own interface.
- We assumed that a negative `size` means an assumed-size array. An empty temporary or an empty
  assumed-shape argument has size -1 too, and ranks with nothing to send are common in `v` calls.
  Treating -1 as empty everywhere would let `a(*)` exchange nothing in silence. So it counts as empty
  only where a layout or the other array would expose the mistake.

The cost of the layer is below the noise between runs: see `docs/c-and-fortran.md`.

## Variables of any type

[Typed arguments](fortran-arguments.md) have replaced this design.

`lf_array` took `type(*)`, and saved the descriptor of an allocatable component in place of its data.
`lf_broadcast` took numbers only. Both must take plain derived types and refuse the others, and Fortran
has no inquiry for that.

| Option | Why not |
|---|---|
| Refuse every derived type | Arrays of particles are saved today, and settings are such a type. |
| Look for addresses in the bytes | A real beside an integer near 22,000 looks like one. |
| Compare the bytes with a deep copy | Padding may differ, and every element must be copied. |
| One `class(*)` argument of assumed rank | gfortran 12 leaves a derived array's `span` unset there, so a pointer to a component passes for contiguous. It also describes `cells%depth` as all of `cells`, which a broadcast must take. |
| `class(*)` of fixed rank, passed on to a C descriptor | gfortran rebuilds the descriptor, with the wrong type, size and strides. |
| **`class(*)` of fixed rank, read by C in gfortran's own layout** | Chosen. The run-time type has a finalizer exactly if the type has allocatable components or a final procedure. |

A generic name cannot have both a polymorphic procedure and one of assumed rank, so dummies of assumed
rank are no longer taken. Procedures of assumed rank for the number types alone are ambiguous too, beside
a polymorphic scalar. The loss is a compile error with a remedy, where the old `lf_array` lost data in silence.
Dummies of assumed size were always refused, though only at run time. Broadcasts of arrays stay `type(*)`, and so refuse arrays of derived types.
Nothing shows a pointer component. We first guessed that passing a polymorphic argument on would keep it intact.
