# Typed Fortran arguments, and no address that the compiler owns

## The problem

0.4.1 took any type in `lf_array` and `lf_broadcast`, and any array in a plan. To find pointers and the compiler's copies it
read gfortran's run-time types, searched the bytes for descriptors, asked `malloc` whether a block was free, and probed
mapped pages. Four wrong answers stayed: a scalar pointer in a type, a plan on a dummy's copy, `lf_array(2 * u)`, and a broadcast
of a pointer dummy that was given `z%re`. The guesses also refused healthy programs. The matrix below finds 18 forms wrong in that
version with gfortran 12. One was not known: `lf_start_get` into a dummy's copy wrote to it after it had died.

## The decision

- Every call has a procedure for each intrinsic type. The declared type gives the element's size.
- `lf_array` has a `pointer, intent(in), asynchronous` dummy, and checks contiguity at run time.
- A plan takes memory from `lf_allocate`, where no copy lies. A started transfer on other memory ends before it returns.
- `lf_bytes` is an address that the program gives on purpose. It carries derived types, and any memory for a plan.
  `c_sizeof` does not compile for a type with a pointer or allocatable component.
- One check reads gfortran's descriptor: an array whose span or element is not of the declared size is refused.

| Option | Result |
|---|---|
| `pointer, intent(in)` alone | Expressions do not compile, and `cells%salt` arrives as itself, to be refused. But `u([1, 2])` arrives as a copy. |
| **The same with `asynchronous`** | Chosen. Vector subscripts do not compile. Two invalid forms are left, below. |
| `contiguous, pointer, intent(in)` | In an earlier trial, wrong data for a strided associate name on 12 and 14. It also rejects every pointer and dummy that is not declared contiguous. |
| `target, intent(inout)` | Not built. It rejects an `intent(in)` dummy, which a procedure that saves usually has, and gets `cells%salt` as a copy. |
| Refuse arrays that count from 0, as copies do | Not built. It would close the two invalid forms, and refuse every `u(0:n)`. |
| No `lf_array`: open a checkpoint, `lf_save(c, u)` for each variable, commit | Not built. It copies during the call, so nothing would be left. But every program that takes checkpoints must be rewritten, and it needs a second copy or a collective in three parts. Only invalid programs and kept lists would gain. |
| Hide the type `lf_array`, so that no list can be kept | Not built. Models whose modules each return their part of the state need the type. They would keep pointers instead, which dangle alike. |
| Take a span below the element's size, or beyond mapped memory, for unset | 0.4.1 did. Whether a call passed then hung on what the block held before. Now nearly every leftover is refused, so the first run shows it. |

Wrong guesses:

- We expected the pointer dummy to keep out all copies. gfortran asks only whether the argument has the `target` attribute.
- We expected `sea%depth(1:n)` to work everywhere, as the manual said. It has a good span only on 12, and an associate name only on 14 and 15 for `lf_array`.
  A plain dummy has one on all three.
- A generic cannot have both `character(*)` and `character(:)` pointers, so a string of deferred length is saved as bytes.

If no function takes its argument, gfortran tries `lf_array` as a structure constructor, and names the first private component.
That component's name is therefore the advice.

## The matrix

`fortran.forms_O0` and `fortran.forms_O2` give 130 forms to 39 calls in eight families, on two nodes. A call must do what it does
to a plain array, and touch no neighbour. Plans and transfers finish after the form's scope has ended. "Remote" is the symmetric side of a put or get.

The table is for gfortran 12.2, 14.4 and 15.3. `-O0` and `-O2` gave the same in every cell, and so did 14 and 15. "a / b" is 12, then the newer two.
"Error" is a compile error, "crash" is the compiler's, and "refused" is an error that changed nothing. † marks a form that was wrong in 0.4.1.

| Forms | send | receive | broadcast | started put | started get | remote | plan | checkpoint |
|---|---|---|---|---|---|---|---|---|
| whole array; scalar; element; lower bound 0; negative bounds; allocatable from 0; rank 15; complex array; dense section; pointer with new bounds; allocatable component; component of an element; `sea%depth`, leftover 8; name of an array; name of an allocatable component; name of a dense section; name of an element; pointer result from 0; dummy; dummy of `sea%depth`; dummy's copy of `cells%salt` †; dummy's copy of allocatable `cells%salt` †; dummy's copy of symmetric `cells%salt` †; explicit-shape copy of a symmetric row †; CONTIGUOUS copy of a symmetric row †; dummy of assumed rank; pointer dummy; BIND(C) dummy | ok | ok | ok | ok | ok | refused | refused | ok |
| section with gaps; strided section; reversed section; pointer to a row; `p(::2)` of a pointer to `sea%depth`, leftover 8; name of a strided section; dummy of a strided section; BIND(C) dummy of a strided section; BIND(C) dummy of `cells%salt` | ok | ok | ok | refused | refused | refused | refused | refused |
| zero size; symmetric array; symmetric element; name of a pointer; symmetric pointer result from 0; dummy of a symmetric array | ok | ok | ok | ok | ok | ok | ok | ok |
| vector subscript; symmetric vector subscript | ok | error | error | error | error | error | error | error |
| private array | ok | ok | ok | ok | ok | refused | ok | ok |
| symmetric strided section; symmetric reversed section | ok | ok | ok | refused | refused | refused | ok | refused |
| symmetric `cells%salt`; pointer to symmetric `cells%salt`; symmetric `z%re`; `cells%salt`; `cells(2:2)%salt`; allocatable `cells(2:5)%salt`; allocatable `cells%salt`; polymorphic `cells%salt`; complex `cells%wave`; `sheet(::2, :)%wave`; `cells%layers(2)`; `s%cells%salt`; `z%re`; pointer to `cells%salt`; section of a pointer to `cells%salt`; pointer to `cells%wave`; pointer to `z%re`; `sea%cells%salt`, leftover 8; name of `cells%salt`; name of `z%im`; component of a dummy | ok | ok | ok | ok | ok | refused | refused | refused |
| `z%im` | crash / ok | crash / ok | crash / ok | crash / ok | crash / ok | crash / refused | crash / refused | refused |
| `sea%depth`, leftover 0; `sea%depth`, leftover 24; `sea%depth`, leftover -99 | ok / refused | ok / refused | ok / refused | ok / refused | ok / refused | refused | refused | refused |
| `p(::2)` of a pointer to `sea%depth`, leftover 0; `p(::2)` of a pointer to `sea%depth`, leftover 24; `p(::2)` of a pointer to `sea%depth`, leftover -99 | refused / ok | refused / ok | refused / ok | refused | refused | refused | refused | refused |
| `sea%waves%re`, leftover 8 | refused / ok | refused / ok | refused / ok | refused / ok | refused / ok | refused | refused | refused |
| `sea%depth(1:n)` | ok / refused | ok / refused | ok / refused | ok / refused | ok / refused | refused | refused | ok / refused |
| name of `sea%depth` | ok | ok | ok | ok | ok | refused | refused | refused / ok |
| name of a symmetric section | ok | ok | ok | ok | ok | ok | ok | error / ok |
| name of an expression †; `u + 0`; scalar expression †; `(u)` †; array constructor †; `pack`; `spread` †; `reshape` †; `cshift` †; `transpose`; `sum` along a dimension †; array result †; allocatable result | ok | error | error | ok | error | error | error | error |
| name of a vector subscript †; result with TARGET | ok | error | error | ok | error | error | error | **wrong** |
| pointer result of `cells%salt`; pointer dummy given `z%re` †; pointer dummy given `z%im` †; pointer dummy given `cells%salt`; pointer dummy given a pointer to `cells%salt`; section of a pointer dummy of `cells%salt`; reversed section of a pointer dummy of `cells%salt`; one-element section of a pointer dummy of `cells%salt`; BIND(C) dummy of a pointer to `cells(4:1:-1)%wave`; BIND(C) dummy of `sea%depth` | refused | refused | refused | refused | refused | refused | refused | refused |
| dummy without TARGET | ok | ok | ok | ok | ok | refused | refused | error |
| dummy of INTENT(IN) | ok | error | error | ok | error | error | error | ok |
| dummy of assumed size | refused | refused | refused | refused | refused | refused | refused | error |
| logicals; string; substring; empty string; strings; substring of an element; wide strings; `lf_bytes` |  |  | ok |  |  |  |  | ok |
| strided logicals; strided strings; substrings; `cells%name`; `cells(2:2)%name`; one of a pointer to `cells%name` |  |  | ok |  |  |  |  | refused |
| string of deferred length; strings of deferred length; substring of deferred length |  |  | ok |  |  |  |  | error |
| `trim`; derived type; `class(*)`; type with a pointer †; type with a length |  |  | error |  |  |  |  | error |

## What stays

Each program runs without Landfall, and did the same on all three compilers unless that is said.

**Two invalid arguments, the two wrong cells.** The argument of a pointer dummy must be a pointer or a valid target of a pointer assignment.
A function's result is none, even if declared `target`, and nor is the name of a vector subscript. gfortran accepts both, and passes a copy
whose descriptor equals that of `u(0:3)`. 0.4.1 refused such a result if it was allocatable and `malloc` showed it as freed.
The name is saved rightly, and only a restore into it is lost. This prints `F F` twice, then 1.

```fortran
real(8), target :: u(4) = 1
call take(f())
associate (a => u([4, 3, 2, 1]))
  call take(a)
end associate
print *, u(1)
contains
function f()
  real(8), allocatable, target :: f(:)
  f = u
end function
subroutine take(x)
  real(8), pointer, intent(in) :: x(:)
  print *, associated(x, u), loc(x(4)) == loc(u(1))
  x = 2
end subroutine
end
```

**A kept `lf_array` of a dummy.** The standard keeps `p` associated with `cells%salt`, so this should print 2. It prints 1, since gfortran passes
a copy. The dummy cannot be told from a healthy array. An `lf_array` that is used before the procedure returns is right.

```fortran
type cell
  real(8) :: depth = 0, salt = 1
end type
type(cell), target :: cells(4)
real(8), pointer :: p(:)
call keep(cells%salt)
cells%salt = 2
print *, p(1)
contains
subroutine keep(x)
  real(8), target :: x(:)
  p => x
end subroutine
end
```

**A crash on `z%im`**, with gfortran 12 and 13. `lf_broadcast` now has it too, since its dummy is of assumed rank.

```fortran
complex(8) :: z(4) = 0
call take(z%im)
contains
subroutine take(x)
  real(8) :: x(..)
end subroutine
end
```

**The unset span of a parameterized type's array.** This should print 8, and prints the leftover, 24. Landfall refuses the array.
A `bind(c)` procedure multiplies the leftover into its strides, so its own subscripts and Landfall both miss the elements.

```fortran
module m
  type column(n)
    integer, len :: n
    real(8) :: depth(n)
  end type
end module
use m
type(column(:)), allocatable, target :: sea
integer(8), allocatable, volatile :: old(:)
do i = 3, 64
  allocate (old(i), source=24_8)
  deallocate (old)
end do
allocate (column(4) :: sea)
call take(sea%depth)
contains
subroutine take(x)
  real(8), pointer, intent(in) :: x(:)
  print *, loc(x(2)) - loc(x(1))
end subroutine
end
```

**A section of a pointer to a component.** This should print 1, and prints 2. Nothing tells the section from the whole pointer, so both are refused.

```fortran
type cell
  real(8) :: depth = 0, salt = 1, heat = 2
end type
type(cell), target :: cells(6)
real(8), pointer :: p(:)
p => cells%salt
call cut(p)
contains
subroutine cut(x)
  real(8), pointer, intent(in) :: x(:)
  real(8), pointer :: q(:)
  q => x(2:5)
  print *, q(1)
end subroutine
end
```

**A section of a component of deferred length.** This should print `bc`, and prints `ab`. The descriptor equals that of the
sound `c%tracers(1:2)`, so nothing can refuse it.

```fortran
type config
  character(:), allocatable :: tracers(:)
end type
type(config) :: c
c%tracers = ["a", "b", "c", "d"]
call take(c%tracers(2:3))
contains
subroutine take(x)
  character(*) :: x(:)
  print *, x
end subroutine
end
```

**A component through a `class(*)` or `bind(c)` dummy.** This should print six twos. It prints one with gfortran 12, and none with 14 and 15.
The procedure that the dummy is passed on to gets other memory.

```fortran
module m
  type cell
    real :: depth = 0, salt = 1
  end type
  type block
    type(cell), allocatable :: cells(:)
  end type
contains
  subroutine take(x)
    real :: x(:)
    x = 2
  end subroutine
  subroutine take_any(x)
    class(*) :: x(:)
    select type (x)
      type is (real)
        call take(x)
    end select
  end subroutine
  subroutine take_c(x) bind(c)
    real :: x(:)
    call take(x)
  end subroutine
end module
use m
type(cell) :: cells(2)
type(block) :: b(2)
class(cell), allocatable :: any_cells(:)
allocate (b(2)%cells(2), any_cells(2))
call take_any(cells%salt)
call take_c(b(2)%cells%salt)
call take_c(any_cells%salt)
print *, cells%salt, b(2)%cells%salt, any_cells%salt
end
```

## Beside a library of 0.4.1

The module's code is a static library, so each shared library that uses it exports a copy. An independent tester (a model) linked one
that was built with 0.4.1 to a new driver. Its calls went to the driver's `lf_restore`, which read the old `type(lf_array)` by the new layout
and restored nothing, with status 0.

| Option | Outcome |
|---|---|
| Hide the symbols | Not built. A driver that names the old library first on its link line would still bind to that one's exports. |
| Put the version into the names by a macro | Not built. CMake's Makefile generator finds modules without expanding macros. |
| **New names for all inner modules, and for the three changed C functions** | Each side calls its own copy. An old object file no longer links, and a derived type of one side does not pass for the other's. Handles do, since they are `bind(c)`. |

## Cost

Plans and overlapped gets need memory from `lf_allocate`, or `lf_bytes`. Derived types need `bind(c)`. The changelog has each step.

An all-to-all of 64 bytes on one rank, with the old and the new module on the same library, took 15,813 and 15,433 instructions under Callgrind.
Times were taken on a crowded machine, alternately, twelve runs each: the best of 40 batches ranged from 1.83 to 2.87 µs before, and from 1.75 to 2.92 µs after.
