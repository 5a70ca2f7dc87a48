# The Slurm examples hung on a large standard input

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed.** With `sbatch -i` and 30 MB, rank 0 never got the end of its input. 0.4.0 has it too.

**Cause.** srun copies its input to all tasks, and stops once the buffers of one are full. Only one task reads.

**Fix.** If the input is a named file of more than 100 KiB that all nodes see, each task opens it. Any other is left to srun.

**Tried and failed.** `srun --input=FILE`, which srun reads and copies in the same way. Opening every file, which broke a here-document
under `salloc`, as a tester found: bash has removed its name. It also broke a file on one machine's own disk.

**Considered and not built.** `srun --input=0` in `job.sbatch` would take the input from programs whose other ranks read it too.

**Cost.** One more job step for such a file. A large pipe, or a large file that some node does not see, still meets srun's limit.

**Test.** `launch.other_launchers.Slurm`, the four tests with `input` in their names.
