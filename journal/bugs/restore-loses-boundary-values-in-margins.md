# A restore loses the boundary values in an array's margins

**Found by** an independent tester (a model).

**How it showed.** A model kept its open boundary in a margin, as the manual advises. One kill changed its result, with status 0.

**Cause.** A named array was saved without its margins.

**Fix.** All of its margins are saved. To save only what no halo fills would need the halos' widths, corners and periodic sides, which a checkpoint does not know, and an array may have no halo at all. A box that stays gets its own margins back. On other boxes several ranks may have saved one cell. The box that had it counts first. Then comes the margin of the nearest box. A cell that nobody saved stays as it is.

A checkpoint beside an open halo is still allowed. It copies the margins once, before their checksum, so the piece is intact whichever step's cells it has.

**What failed first.** Another tester broke the first version twice. It preferred a side to a corner at any distance, so one rank's padding replaced another's boundary. And on other boxes it did not write the boxes last, so two fields in one array, each in the other's margin, were mixed.

**Cost.** A restore beside a released halo of that array is refused. A checkpoint grows by its margins: 10% for a box of 40 x 40 with a width of 1. A checkpoint of an earlier release has no margins, so its cells take the way of a restore on other boxes.

**Tests.** `NamedArrays.AMarginComesFromItsOwnBoxOrElseFromTheOneThatItFaces`, the drawn restores beside it, and `test_boundary_values_in_margins_follow_their_cells` and `test_a_checkpoint_without_margins_opens` in `tests/restart/test_named_arrays.py`. The ranks of that file's other tests expected untouched margins. They now expect each cell's value.
