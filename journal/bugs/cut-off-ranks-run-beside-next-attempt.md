# A cut-off rank ran beside the next attempt, after another launcher had left and returned

**Found by** an independent tester (a model).

**How it showed.** Three nodes with `--min-nodes 2` had lost launcher 2. Machine 1 was cut off, and launcher 2 started again. The old rank ran for 10 s beside the new attempt, and overwrote the finished run's result. The status was 0.

**Cause.** A launcher kills its ranks early only if those that it does not hear have the votes to go on. It left out the votes of launchers that it had seen exit, though their successors inherit them.

**Fix.** Once any launcher is silent, every vote whose holder is not located counts as behind the cut. That one rule replaces those for its own vote and for stand-ins.

**Not covered.** A launcher that has seen all others exit hears no silence. Their successors behind a cut can only go on from the disk, and first wait `--startup-timeout` for it.

**Cost.** Ranks lose their grace in a few more cases where one launcher is dead and another silent.

**Test.** `restart.CutOffMembers.MayBeReplacedWithTheVoteOfOneThatHasExited`.
