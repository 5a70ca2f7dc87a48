# A finished launcher's doubt ended ranks on other machines

**Found by** an independent tester (a model), part: fixes to launching and the tools.

**How it showed.** Its link returned just as it gave up waiting for node 0. Rank 0, which was writing results, was killed.

**Cause.** "Cannot tell whether all ranks succeeded" was sent on like any failure. No release had this.

**Fix.** A launcher that has given up sends nothing new.

**Cost.** None.

**Test.** `launch.rendezvous.Endings` (`test_the_doubt_of_a_finished_launcher_fails_no_other`).
