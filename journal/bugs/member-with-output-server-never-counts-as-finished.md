# A member with an output server never counted as finished

**Found by** an independent tester (a model).

**How it showed.** After a kill between two members, the next run skipped the first, and `landfall finished DIR` said no for good.

**Cause.** Only the next job or the run's success confirmed such a mark.

**Fix.** The launchers also confirm it once `landfall finished` has said yes to every rank of the run. The yes of the job's own ranks would not do, since the server may still be writing.

**Cost.** One more message for each such member. A machine that is lost in the moment between the last yes and its write to the disk still leaves the member [unconfirmed](finished-says-no-for-ever-after-kill-between-jobs.md), as does a kill in a script that does not ask.

**Test.** `restart.mpi_members.Members`.
