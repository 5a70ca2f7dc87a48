# A parameterized type's array was sent as its first element repeated

**Found by** an independent tester (a model), part: the latest fixes.

**How it showed** A `bind(c)` procedure was given `sea%depth`, and passed it to `lf_allgather`, `lf_put`, `lf_get` or a plan. The status
was 0, and the values wrong. 0.4.0 had it, and [the fix for unset spans](fortran-parameterized-component-moves-wrong-elements.md) brought it back.

**Cause** The unset span is 0 in fresh memory. For such a procedure gfortran multiplies it into the strides, and then sets a good span.
The library judged only the span.

**Fix** A stride of 0 along more than one element is refused.

**Tried and failed** In thought only: taking the array for dense. After `p => sea%depth`, `p(::2)` and `p(4:1:-1)` arrive with the same stride of 0.

**What no library can mend** With a leftover such as 16, -8 or an address, the procedure gets the descriptor of a true section, and its own
subscripts miss the elements or crash. A program without Landfall also shows wrong elements where gfortran 12 passes a component to a
`class(*)` array or to a `contiguous` dummy of a `bind(c)` procedure, or a pointer to `sea%depth` to any `contiguous` dummy. In nested `bind(c)`
procedures that were given a component, a call was refused or moved the elements that the procedure itself saw.

**Cost** The call is refused. `sea%depth(1:n)` works.

**Test** `fortran.unset_span_O0` and `fortran.unset_span_O2`.
