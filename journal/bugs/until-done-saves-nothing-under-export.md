# Under `sbatch --export`, the example that queues itself saved nothing

**Found by** an independent tester (a model).

**How it showed.** Every allocation began at step 0, and nothing said why.

**Cause.** `srun` inherits the list of `sbatch --export`, and so dropped the `LANDFALL_CHECKPOINT_DIR` that the script had set. `job.sbatch` lost `LANDFALL_HEAP` in the same way.

**Fix.** Both give `srun` the option `--export=ALL`. The other two examples go through `landfall run`, which did so already.

**Cost.** None.

**Test.** `launch.until_done.Requeues`, `test_shifts_go_on_under_export_and_fail_once_the_allocations_are_used_up`.
