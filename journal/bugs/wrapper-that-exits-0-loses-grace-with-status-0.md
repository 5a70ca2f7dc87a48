# A wrapper that exited with 0 had its program killed, with status 0

**Found by** an independent tester (a model), part: fixes to launching and the tools.

**How it showed.** After a signal for the group, a program that was writing its results was killed after 3 s.

**Cause.** A program that outlived its wrapper was followed only once a failure or an interrupt was known.

**Fix.** It always is, if it has joined a job.

**Cost.** The launcher waits for such a program, where it used to kill it.

**Test.** `launch.one_machine.Signals` (`test_a_program_that_outlives_its_successful_wrapper_is_awaited`).
