# Strided and in-place exchanges

**Problem.** A pencil transpose had to be packed by hand, a halo within one array was refused, and a
Fortran section was copied by the compiler: before other ranks' puts had landed, and back after they
had returned, which breaks P5 for symmetric arrays.

| How to describe a block | Verdict |
|---|---|
| A tree of datatypes, as in MPI | General, but a large API, and overlaps are hard to check. |
| A count and a stride for each member | One dimension short for a pencil with a rim. |
| Callbacks that pack | The library could check nothing, and would run the program's code in its own thread. |
| An array (extents, strides) with a box or range for each member | Chosen. It is MPI's subarray and Fortran's descriptor at once, and a plain layout is its case of one dimension. |

**Packing is inside the step.** A side with gaps goes through one packed copy in private memory, so the
transport still sees one stretch for each block. Scattering each datagram as it lands would save the
receiver's copy; that was not tried. Private and ordinary blocks are packed before the rank enters.
Symmetric ones are packed once all have entered, and the neighbours wait for a stamp. Unpacking comes
before the rank's vote. Barriers around the call were no option: only one member may have such a buffer.

**In place** is the same packing, chosen when a sent block overlaps a received one. Overlap is decided
piece by piece, and only where the hulls meet, so the row and column halos of one array can run together.

**A wrong guess.** We expected gfortran 12 to pass `cells%depth` to an assumed-rank `target` dummy by
reference. It passes a temporary, which a plan then kept: the test got wrong data. `asynchronous` changes
nothing, and a `pointer` dummy gets the first component's address. Only `bind(c)` passes the array itself.
