# A section of a pointer to a component sent and overwrote another component

**Found by** an independent tester (a model), part: clients.

**How it showed** After `salt => cells%salt`, a plan on `salt(2:5)` moved the heat, with status 0. If another
procedure had set the pointer, so did blocking collectives, puts and gets.

**Cause** gfortran 12 computes such a section's address with the size of a number, not of a cell. The callee
gets right strides and a wrong start. Where gfortran sees the pointer being set, it gives blocking calls a
right copy.

**Fix** An array whose descriptor shows elements inside larger ones is refused.

**Tried and failed** Refusing only sections. Their descriptors equal those of the whole pointer, field for
field. Where the descriptor lies does not tell either: gfortran copies that of a whole pointer to the stack.
`part => salt(2:5)` is no remedy, since it gets the same wrong address.

**Cost** A whole pointer to a component was right, and is now refused: in plans, and in
other calls if it was set in another procedure.

**Test** `fortran.forms_O0`, `fortran.forms_O2` and `fortran.sections`.
