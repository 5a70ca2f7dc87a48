# After a lost run, rebooted machines ran member 1 in one job with the survivor's member 2

**Found by** an independent tester (a model), part: the later fixes.

**How it showed.** Two of three machines died in a loop's first member, and began their loops again in new sessions. The survivor gave up and
went on. From then on every job mixed two members, with status 0. In 0.4.0 the returned launchers left with the survivor.

**Cause.** [They now wait for a new job](lost-run-fails-next-identical-run.md), and the values of the run that was given up were never compared.

**Fix.** A launcher that has seen its run given up leaves with an error if a peer has gone on from its values.

**Cost.** The survivor's next run fails with it, [and so may all later ones](retry-loop-never-runs-again.md).
0.4.0 ran those. Machines that return only after the survivor has left
[can still mix](identical-runs-mix.md).

**Test.** `restart.runs.LostRuns`: `test_do_not_join_the_survivors_next_member`.
