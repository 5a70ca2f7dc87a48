# A job that was suspended while some ranks waited in `Job()` failed on waking

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed.** All processes were stopped for longer than `--startup-timeout`. On waking: "rank 1 did not join".

**Cause.** The deadlines of start-up were clock times. So were those of the launchers' meeting, of the waits under PMI and
PMIx, and the end of the grace.

**Fix.** A launcher wakes four times a second, and puts these deadlines off by its own pauses. Under PMI and PMIx a rank
waits in short slices, and counts those.

**Cost.** A launcher that is paused alone gives its ranks that much more grace.

**Test.** `launch.rendezvous.Suspensions`, and `test_a_suspension_in_the_join_makes_nobody_late` in
`launch.other_launchers.Mpich` and `OpenMpi`.
