# Under Open MPI's mpirun, jobs in turn stop starting after some dozens

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed.** On busy cores a task formed Jobs in turn. Between the 17th and the 333rd, all ranks waited in PMIx's fence
until the start-up timeout.

**Cause.** Each Job disconnects from PMIx. The server now and then takes that for a crash (it answers before it marks the rank
as finalized, and another thread sees the socket close in between), and lowers its count of local ranks
for good. Once that is 0, it completes no fence.

**Fix.** A job of one rank, which the first such event stopped, needs no fence. And under Open MPI 4, a process whose fence has timed
out goes on if every rank's key is there, and from then on asks for the keys without a fence. That costs one start-up timeout.

**Open.** Under Open MPI 5 the start-up still times out. The same way out was tried, and its server deadlocked in
`pmix_pending_resolve`, 7 times of 7, so that `mpirun` never ended. And a task's next program still times out under both: its first key
has a fixed name, so without a fence it could take an earlier program's bytes for its peers'.

Staying connected from one Job to the next was tried: a rank that then exits late
breaks the fence of the task's next program, under Open MPI 4 and 5, with "left without joining". And Open MPI 5 cannot start
in a process that is connected. That would trade a rare failure for two certain ones.

**Test.** `launch.other_launchers.OpenMpi`, `test_a_lone_rank_joins_after_the_server_has_counted_it_out` and
`test_jobs_in_turn_go_on_after_the_server_has_counted_all_ranks_out`. What is left is
`known.jobs-in-turn-stall-under-mpirun`.
