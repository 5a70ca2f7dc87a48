# A dead link that no call needs ends the job, after a mismatch on a dropped plan

**Found by** an independent tester (a model), part: the fixes to spent votes.

**How it shows.** Rank 1 has started a plan, its link to rank 0 dies, and rank 0 drops the plan. Rank 1 handles its `mismatch`, and all
compute. 3 s later the job ends for the dead link (P7). In 0.4.0 it ends even without the mismatch.

**Cause.** By reading: rank 1's last vote is lost, so rank 0's farewell stays undecided. Once it has shown the mismatch, that step counts as
awaited. Its node then says that it misses a vote, which makes the vote needed.

**Open.** No fix was tried. In a vote of several rounds others may depend on that rank to pass votes on, and a link that is wrongly excused hangs the job.

**Test.** The expected failure is `known.lost-vote-for-dropped-plan-ends-job`.
