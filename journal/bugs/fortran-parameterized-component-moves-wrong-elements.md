# A broadcast of a parameterized type's array moved other memory

**Found by** an independent tester (a model), part: applications. The project itself found the other three forms as it fixed that.

**How it showed** Always with status 0:

- Where the block of `sea` had held -99, the receiver of `sea%depth` got one element, and the rest went to the heap below it.
- After `p => sea%depth`, a call on `p(::2)` or `p(4:1:-1)` took consecutive elements.
- Where the block had held 8, `lf_array(sea%cells%salt)` was the first half of the cells. So was `sea%waves%re` of the complex numbers.
- A reversed section of a pointer to a component of a large array was taken for a dense array, and not refused.

**Cause** gfortran never sets the span, the unit of the strides, in such a component. A dummy of fixed rank gets that descriptor,
and a pointer copies it. The library believed any span whose last element was mapped, and otherwise dropped the strides too.
`lf_array` had another rule of its own.

**Fix** One function, `span_of`, judges the span for every call. One below the size of an element, or one that reaches beyond
the mapped memory on both sides of the array, cannot be true. The element's size then takes its place, and the strides stay.
Any other span that exceeds an element is refused, so no leftover span moves a wrong element.
[A `bind(c)` procedure hides it in the strides](fortran-bind-c-wrapper-repeats-first-element.md).

**Tried and failed** Taking every negative span for a leftover. In a `bind(c)` procedure gfortran 12 gives a reversed component a
negative span and a negative stride, if its size does not divide the cell's. That pair is refused. If the procedure reverses the
array once more, it looks like a leftover, and is taken as dense. But gfortran has by then truncated the stride, so the
procedure's own subscripts miss the elements too.

**Cost** None for an ordinary array. The second side is looked at too, so some leftovers of about the size of the heap,
divided by the array's length, are now [refused](fortran-parameterized-component-refused-by-leftover.md) where they passed.
Without that, the reversed pointer would pass as well.

**Test** `fortran.unset_span_O0` and `fortran.unset_span_O2`.
