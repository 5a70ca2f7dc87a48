# A dying machine cost a second more than a silent one

**Found by** runs on 64 machines, and traced by an independent tester (a model).

**How it showed.** When all processes of a machine were killed, errors took 4.4 to 4.98 s. When they were stopped, 3.6.

**Cause.** A rank dies a few milliseconds before its engine, which raises the alarm and so is a member of the verdict. The verdict then never stands, and ends at its deadline, 4.6 s after the crash.
That deadline is made for a silence, whose alarm comes only after 3.3 s.

**Fix.** A verdict whose alarm came early keeps the same timetable, up to 1 s sooner: latecomers are refused at 3.2 s, signatures follow at 3.4, and it settles at 3.6.

**Why that is safe.**

- It keeps at least 2.3 s, where the verdict of a silence has 1.3. A member that returns from a pause or cut of 2 s still takes part. One that is away for longer is not bound by P6.
- Engines count from the victim's proof, as before. All whose alarm came within 1.3 s move by the same second, and later ones by less, so deadlines differ no more than alarms do.
- It still waits for news that is on its way. On a slow or choked network nothing changes.
- The proof of an agreed verdict uses no clock.
- Ranks give up at 4.75 s as before, so an engine that waits for a core at this deadline has over a second to spare.

| Option | Why not |
|---|---|
| Leave out the node of a rank that died | Its other ranks are survivors, and P6 binds them. |
| Drop a member that stays silent | Members only grow, which the proof needs. |

**Test.** `sim.directed.dying_machine` demands agreed verdicts within 3.7 s, on 3 to 16 nodes. It fails without `head_start`. It has not been timed on many machines.
