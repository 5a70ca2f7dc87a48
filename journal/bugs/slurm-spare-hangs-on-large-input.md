# The Slurm examples hung on a large standard input

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed.** With `sbatch -i` and 30 MB, rank 0 never got the end of its input. 0.4.0 has it too.

**Cause.** srun copies its input to all tasks, and stops once the buffers of one are full. Only one task reads.

**Fix.** `job.sbatch` has srun copy the input to rank 0 alone. In the other two, if the input is a named file of more than 100 KiB that all
nodes see, each node opens it. Any other is left to srun.

**Tried and failed.** `srun --input=FILE`, which srun reads and copies in the same way. Opening every file, which broke a here-document
under `salloc`, as a tester found: bash has removed its name. It also broke a file on one machine's own disk.
Having each rank of `job.sbatch` open the file, which [broke commands](job-sbatch-wraps-command-in-sh.md).

**Cost.** Under `job.sbatch` the other ranks get no input, unless `--input=all` is given. The other two take one more job step for such a file.
There a large pipe, or a large file that some node does not see, still meets srun's limit.

**Test.** `launch.other_launchers.Slurm`, the tests with `input` in their names.
