# The last run of a remote command ignored the note

**Found by** an independent tester (a model), part: fixes to the launcher.

**How it showed.** With `ssh host 'landfall run ... 1; landfall run ... 2'` and a late machine, the two runs formed one job, with status 0.

**Cause.** A session's leader had no note, as it has no successor. But a shell becomes its last command, which so has forerunners.

**Fix.** A leader reads the note and removes it.

**Cost.** A session's leader looks for one more small file as it starts.

**Test.** `restart.runs.LateMachines`, `test_are_known_to_a_launcher_that_has_replaced_its_shell`.
