# A parameterized type's array may be refused, by what its memory held before

**Open.** Nothing is changed by the refused call. A `target` dummy that is given `sea%depth` always works, since gfortran describes that anew.

**Found by** an independent tester (a model), part: applications.

**How it shows** `lf_broadcast` of `sea%depth`, a checkpoint of `lf_array(sea%depth)`, or any call on a pointer to it is
`LF_INVALID_ARGUMENT`, if the block of `sea` held a small number such as 16 or 100. That may differ between ranks.
A reversed section of the pointer is also refused after a small negative number.

**Cause** [The span is unset](fortran-parameterized-component-moves-wrong-elements.md), and this leftover could be a true one.

**Why no fix is possible** With a leftover of 24, the descriptor equals that of `p => cells%salt` for cells of 24 bytes, field for
field. The first needs consecutive numbers, the second every third. A wrong guess overwrites other data.

**Considered, and not built**

| Option | Why not |
|---|---|
| A dummy of assumed rank, for which gfortran sets the span | It is ambiguous beside the polymorphic scalar: see [the module](../fortran-module.md). The other calls have one, and take `sea%depth`. |
| Reading the size of the block from `malloc`'s header | A component need not start a block. The word before it is then the program's, and may hold any size. |
| Ignoring a span that is no multiple of the alignment | Under `-fpack-derived` such a span is true. It would not help with 16, or with strings. |

**Since 0.5.0**, with [typed arguments](../fortran-arguments.md), every span but the size of an element is refused. With gfortran 12 that strikes `lf_array` and pointers,
and with 14 and 15 every call, also on `sea%depth(1:n)`. That entry shows the unset span without Landfall.

**Cost** Programs must pass the array through a procedure.

**Test** The expected failure `known.fortran-parameterized-component-refused-by-leftover`.
