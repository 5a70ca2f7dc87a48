# If its output was not read, a killed launcher left every process behind

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed**. With the output on a full pipe, keeper, ranks and engines all stayed after SIGKILL for the
launcher.

**Cause**. The keeper printed "the launcher was killed" with a blocking write before it ended the ranks. It
could also be inside any other such write already.

**Fix**. It ends the ranks before it prints. The launcher's death now raises SIGALRM in the keeper, and again
every second, which cuts short any write that blocks.

**Cost**. None.

**Test**. `launch.one_machine.Cleanup` (`test_after_the_launcher_is_killed_while_nobody_reads_its_output`).
