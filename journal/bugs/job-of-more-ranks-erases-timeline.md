# Under MPICH, a later job with more ranks erased the first one's timeline

**Found by** an independent tester (a model), part: fixes to launching and the tools.

**How it showed.** Two ranks ran a job, and then all four. The first file was truncated, and the second job split over two.

**Cause.** Under PMI each process drew its own mark of the run, so a new member took the file for an old run's.

**Fix.** The mark comes from the launcher's process on that machine.

**Cost.** None. By reading, a machine that had no rank in the first job can still erase a file that machines share.

**Test.** `launch.other_launchers.Mpich` (`test_a_later_job_of_more_ranks_keeps_the_timeline_of_the_first`).
