# On a long path, an engine that waited for a core split the survivors

**Found by** an independent tester (a model), part: the fixes of the core.

**How it showed.** Dozens of jobs on paths of 200 to 620 ms shared two cores, and each lost a node. In about one of ten,
barriers succeeded on one survivor and failed on the other. With enough cores none did.

**Cause.** Traces of the real processes showed engines that were off their cores for 0.2 to 0.3 s. On a fast network the
alarm comes at 3.3 s, which leaves over a second for that. On a long path it comes with the lease, at 4.4 s, and two timers
then ended the verdict:

- Ranks count on from the age that their engine last showed. After a stall of 0.25 s they reached their last resort,
  killed the engine and failed every open step. That was most of the splits.
- The other engine took 0.35 s without a word for the end of the news.

To the letter such an engine is paused, which P6 excepts. But nobody had paused it, and busy cores are no fault.

**Fix.** Where heartbeats take 150 ms or more, ranks and members both give an engine 1 s. A longer stall is a pause.

That alone made errors late: a member that has no use for news settles first, so the rest could never all hold one state,
and waited out the second. An engine now says that it has settled, and then counts as holding any state.

**Cost.** On such a path the error comes up to 0.65 s later for each hop if a member is lost during the verdict. The
format of an alarm changed.

**Test.** `sim.starved_verdict.1`: 173 of the suite's first 1,000 seeds split without the fix.
`sim.long_path.withdrawn_member_is_not_awaited` holds the second part.
