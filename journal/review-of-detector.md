# A review of five fixes of the failure detector

**By** an independent checker (a model), who read `9f4c1132` to `571e2380` against their arguments. Nothing was built or run. So every schedule here was a prediction.
The scripts of 1, 2 and 4 were run later. All three failed, and passed on 0.6.0. So `a2832421` was reverted. Schedule 4 is open, with 5.69 s against 4.60.

| Commit | Change | Verdict |
|---|---|---|
| `9f4c1132` | Vouch for a thread that waits for a core | Sound with a doubt: schedule 4 breaks P4, and the old code kept it. |
| `92ee7209` | An earlier deadline after a crash | Sound with a doubt: schedule 5 |
| `2a2e2c73`, `571e2380` | Dated questions | Sound |
| `a2832421` | Engines test a dead link | **Should be reverted,** unless 1 to 3 are mended. They end healthy jobs that the old code kept. |
| `db2b380a` | Connect for 20 ms of a pass | Sound. It was read only in brief. |
| `b517ba8c` | A fabric's backlog is no queue | Sound with a doubt: schedule 6 |
| `0b2ab669` | The records | Sound with a doubt: see [the records](#the-records). |
| `c6f47297` | Format | Sound |

A revert of `a2832421` also takes its lines in `0b2ab669` and `c6f47297`. It brings back a late error beside pauses, which the guarantees allowed.

## Schedules

**1. Two harmless cuts around a wait for a core (P7).** The link from A to B is cut from 0 to 1.6 s, and from 2.45 to 4.25 s. B's rank is paused from 1.0 to 2.7 s. B's engine has no core from 1.45 to 2.65 s.
A's probes reach B's socket. But B answers them into the second cut. A wait for a core is no outage, so `engine_pause_` does not move, and A ends the job at about 3.5 s.
The old count began anew at the gap in B's proofs. If the prober waits instead, `test.since += gap` adds up both cuts, which is the option that the entry rejects.
*Remedy:* count every gap of an engine of over 0.25 s as a pause here, excused or not. *Script:* `cuts-around-a-wait-for-a-core-end-job`.

**2. A test outlives its need (P7).** All from B to A is lost from 0 s on. A's vote arrives, and only its acknowledgment is lost. The step commits at 1.75 s, and no call needs the link after that.
Two other ranks of A are paused from 1.1 to 2.9 s and from 2.3 to 4.1 s. `LinkTests::beat` drops no test while any local rank or lane is absent. So the test ends the job at about 3.7 s. Ranks that wait for cores in turn do the same.
*Remedy:* keep a test only while the rank or lane that waited is absent. *Script:* `link-test-outlives-its-need`.

**3. The link works just as a pause begins (P7).** It is cut from 0 to 1.5 s, and from 1.85 to 3.8 s. B's rank is paused from 1.5 to 2.5 s. A's engine begins to probe 0.15 to 0.5 s into the pause, and later for each further hop.
So it can miss the 350 ms, where the guarantees ask for about 300. The entry admits this gap, and says that the old count spans 0.7 s. But the old count began anew after a pause as long as this one.

**4. A vouched rank, and then a lost node (P4).** A rank loses its core for good at 0 s. Its engine vouches for it until 2 s. The node stops, or is cut off, at 2.3 s. The others count from 2 s, and fail at about 5.6 s, where they took 3.6.
The dating back in `NodeLease::halt` needs the victim's own alarm, which never comes. A lane that spins does the same, since Linux shows it as ready too. So "no error is later" holds only for a single fault.
The fix mends a failure that needs no fault, so it is worth keeping. But this case must be mended or listed. *Remedy:* let the lease of 4.4 s count from real turns, and only the earlier alarms from sightings. *Script:* `vouched-rank-makes-error-late`.

**5. A member returns after 1.9 s (P6).** A rank is paused for 1.5 s and then killed, so the alarm comes at an age of 1.5 s. Latecomers are then refused 1.9 s after the alarm, where it was 2.7 s. That holds for any age from 1.3 to 2.3 s.
Let the only engine with a decision wait for a core from just before the alarm, for 1.95 s. Members that have heard each other refuse it, and fail a step that succeeded there.
The entry's 2.3 s run to the deadline, and not to the refusal. The window is 0.1 s. *Remedy:* keep 2.6 s.
Also, "on a slow network nothing changes" holds only once the queue has been seen. After a crash, a hidden queue now has a second less to show itself.

**6. A dead link beside late data on a fabric (P4, P7).** One datagram that is 0.4 s late now marks the whole job as overloaded for 2.6 s. Before, that took a lasting queue. So one TCP stall can put off a dead link's error by seconds, and so can a mere distance of 0.4 s.
In the other direction, the test of a link no longer waits for two trips through the backlog. Reading did not settle whether a live connection can then go unanswered for 9 s.

## What held

- The proof of dated questions. The job's clock never falls, ages round up, and a vote gets only a date that was known before the last read of the logs. Made-up proofs stay under the threshold.
- No change lets a rank succeed early, and none weakens an agreed verdict.
- The data path gains one branch for a datagram that is already late, and one for a write on a fabric. The reads in `/proc` are on the control thread.
- The new shared fields are atomic. `is_ready` reads the plain field `pid`, perhaps while a starting rank writes it. Either value is harmless.

## The records

- **One limit is new in the text.** "Pauses in turn at its two ends" became "a pause of an engine begins the count anew". The old code did that too, and "nothing else is wrong" covered it. But the design's list of forced limits lacks it. In the new test, a pause of any engine of the job counts.
- That row now suggests that no pause of a rank delays the error. The entry lists three that do, and fabrics.
- Schedules 3 and 4 are limits in fact, and the guarantees state neither.
- The limit on "agreed" was narrowed, and the change is right.
- `0b2ab669` wrote a new, open bug over `starved-engine-splits-survivors.md`, which held a fixed one. That record is lost, and the index still describes it. Restore it, and give the new one its own name.

## Not settled by reading

- The engines probe on one flow of each rail, where calls seek other flows. On a network of many paths, a test may thus fail on a link that works. It would take the absent ranks of schedule 2.
- What the reads in `/proc` cost when hundreds of ranks of one node are overdue together.
- Whether Linux withholds a core for as long as the scripts need. A pass of one proves little.
