# The member after a finished one was refused in every attempt

**Found by** an independent tester (a model), part: restarts.

**How it showed** A rank of member 2 was killed before it joined. Member 2 then got "a program with another
command line made it" until no restart was left.

**Cause** A Job counted as finished only once the next had joined.

**Fix** It is finished once a rank has left it. The next attempt's plan merges what all launchers saw.

**Cost** None.

**Test** `restart.checkpoints.Ensembles`:
`test_a_fault_between_two_members_leaves_the_second_without_the_firsts_checkpoint`.
