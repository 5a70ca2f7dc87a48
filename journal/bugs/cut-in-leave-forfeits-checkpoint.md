# A cut in `leave` cost the only job its checkpoint

**Found by** an independent tester (a model).

**How it showed.** The launchers restarted the job, and refused its restore: "its job has finished".

**Cause.** The other ranks had left, on the early vote of the one that was cut off.

**Fix.** The two votes of [machine-lost-in-leave-is-not-replaced](machine-lost-in-leave-is-not-replaced.md). For a cut within the second vote: a program that is the rank itself has no script that could skip it, so it gets its checkpoint back.

**Cost.** The same.

**Test.** `restart.ends.Faults`, `test_a_spare_steps_in_for_a_machine_that_is_lost_as_it_waits_in_leave` and `test_a_program_without_a_name_or_a_script_gets_its_checkpoint_though_it_had_left`.
