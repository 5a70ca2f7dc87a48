# Two harmless faults under 0.1 s apart ended a job that had just begun

**Found by** the simulator (`overlaps` 200103191, `short_respites` 205801297 and 300200279).

**How it showed**. A node was paused at the start of its job, ran for 60 to 90 ms, and was paused or cut off again.

**Cause**. A rank knows that it was paused if the engine's silence exceeds the longest gap, and one look adds at
most that gap. In its first beat the silence starts from zero, so the rank did not beat urgently on waking. These
seeds had been put down to the time that being heard takes.

**Fix**. Reaching the longest gap is enough.

**Cost**. A few more urgent beats, after a gap of exactly that length.

**Test**. `unit.LeaseOfNode.RankShowsItselfAtOnceAfterAPauseInItsFirstBeat`,
`sim.short_respites.pause_in_the_first_beat`.
