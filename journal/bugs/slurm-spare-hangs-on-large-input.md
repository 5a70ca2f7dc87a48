# The Slurm examples hung on a large standard input

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed.** With `sbatch -i` and 30 MB, rank 0 never got the end of its input. 0.4.0 has it too.

**Cause.** srun copies its input to all tasks, and stops once the buffers of one are full. Only one task reads.

**Fix.** If the input is a file, the two examples with `landfall run` have each node open it. `job.sbatch` has no launcher, and leaves the input to srun.

**Tried and failed.** `srun --input=FILE`, which srun reads and copies in the same way.

**Cost.** Every node must see that file, as the first already had to.

**Test.** `launch.other_launchers.Slurm`, `test_the_examples_pass_on_a_large_input`.
