# A trace did not lead to a launcher that had been started again

**Found by** an independent tester (a model).

**How it showed.** Launcher 0 was lost, and a spare returned at a new address. It never met launcher 1, which had been started again meanwhile.

**Cause.** A recalled address was called [only for the process that had it](trace-joins-job-of-another-rendezvous.md).

**Fix.** The call names the number that the run drew at its first attempt. Any launcher that is in that run, or has met it, answers.

**Cost.** None.

**Test.** `restart.traces.LostHosts`, `test_nor_if_the_launcher_that_it_knew_has_a_successor`.
