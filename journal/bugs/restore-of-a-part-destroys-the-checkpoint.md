# A restore of a part replaces the checkpoint by that part

**Found by** an independent tester (a model).

**How it showed.** After a restore of half the grid, the whole was refused: in that attempt, after a kill, and from the folder. A restore that passed its names in another order also changed the order of `saved_sizes`, so that every later attempt was refused.

**Cause.** A restore on other boxes built new pieces from what the program asked for, and committed those.

**Fix.** On the same number of ranks, a restore commits the checkpoint as it is, and then moves cells straight into the arrays. Another number of ranks needs pieces of its own. Those keep the saved order, and the rank that reads an old piece appends its unwanted cells to its own, as patches. A piece may so have any number of boxes. No table of fixed size fits that, so each sender now tells its receivers what will come.

**What was not chosen.** To commit nothing would leave one copy after a lost node, and a job that has restored but holds no checkpoint. To pass the old pieces on whole would put all of a lost node's on its heir, and again on that one's keeper.

**Cost.** Two more steps in a restore that moves cells. Unwanted cells take room until the next checkpoint. The format has a new field at the end of an array's block.

**Tests.** `NamedArrays.DrawnRestoresGiveEachCellThatWasSavedAndLoseNone`, `NamedArrays.APartInAnotherOrderLeavesTheSavedSizes`, and `test_a_restore_of_a_part_keeps_the_rest` and `test_a_restore_keeps_the_order_of_the_saved_sizes` in `tests/restart/test_named_arrays.py`.
