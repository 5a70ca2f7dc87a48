# With a large input, `job.sbatch` failed to start a program in the working folder

**Found by** an independent tester (a model), part: the launcher's later fixes.

**How it showed.** With an input of more than 100 KiB, `job.sbatch model` exited with 127, and so did options for srun before the program.
Exported bash functions were lost. 0.4.0 does not have it.

**Cause.** The [fix for a hang](slurm-spare-hangs-on-large-input.md) ran the command through `sh`, to open the input.

**Fix.** srun gets the command as it is again, with `--input=0` against the hang.

**Cost.** Only rank 0 gets the input, as under `landfall run`. In 0.4.0 all ranks did; now the others read an empty one, unless `--input=all`
stands before the program.

**Test.** `launch.other_launchers.Slurm`, `test_the_example_with_pmix_gives_a_large_input_to_rank_0`.
