# A launcher of another ensemble member was given a node

**Found by** an independent tester (a model), part: operator.

**How it showed.** A killed launcher's loop started the next member, which was let in as the returned
launcher. A spare that was one member behind was used in the same way. Both gave a mixed result with status 0.

**Cause.** Launchers never compared what they were to run.

**Fix.** A run remembers the command lines and working folders that it began with, and both sides treat a
launcher with any other as one of another run. If all nodes agree, a spare must agree with them. Nodes may
still differ from each other, as they may without restarts. Runs that differ in neither need a token or port
each.

**Tried and failed.** At first such a launcher gave up after `--startup-timeout`. By reading, its machine's loop
then runs ahead, and meets the others' at a later member. It now waits for as long as it hears the other run.

**Cost.** A lost launcher must be started again with the same command line, in the same folder.

**Test.** `restart.runs.Successors`, `test_with_another_command_replace_no_lost_launcher` and
`test_take_no_spare_that_is_left_from_the_run_before`.
