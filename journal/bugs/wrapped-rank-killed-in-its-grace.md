# A program inside a wrapper was killed 3 s into its grace

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed**. SIGTERM for the process group killed the wrapper script. The program, which was saving, got
SIGKILL 3 s later, and left a torn file.

**Cause**. The launcher took the wrapper's exit for the rank's, and the program for a leftover.

**Fix**. When a rank's process ends in a job that has failed or is interrupted, and the process that joined as
that rank lives on, the launcher follows the orphan that holds it as the rank. The wrapper's death still fails
the job, since the rest of its script did not run.

**Cost**. If only a wrapper is killed, the job or its restart waits for the program, up to the grace.

**Test**. `launch.one_machine.Signals`
(`test_for_the_group_leave_a_program_its_grace_though_its_wrapper_dies`).
