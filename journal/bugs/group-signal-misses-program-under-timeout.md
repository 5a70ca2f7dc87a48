# SIGTERM for the group sometimes missed a program under `timeout`

**Found by** an independent tester (a model), part: fixes to launching and the tools.

**How it showed.** In one run of ten no program was told, and none wrote its last checkpoint.

**Cause.** The wrapper had just died of the signal. The program was no longer in its family, so the dead wrapper was signalled.

**Fix.** The program is looked for in the keeper's family.

**Cost.** None.

**Test.** `launch.one_machine.Signals` (`test_for_the_group_reach_a_program_whose_wrapper_has_just_died_of_them`).
