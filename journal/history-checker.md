# Judging real runs

The simulator cannot show what signals, sockets and shared memory do to the promises. The question
was what to record in real jobs, so that a program which knows nothing of the library can judge them.

## What is logged

| Option | Size | Verdict |
|---|---|---|
| Every block's hash, compared by the checker | 16 MiB for one all-to-all of 1,024 ranks | Too large to collect from many machines. |
| A line of JSON for each call | Roughly 150 bytes a call, an estimate | Too large for jobs that make thousands of calls a second. |
| Ranks compare the bytes; 40 bytes a call, and JSON for rare events | Bounded by a ring | Chosen. |

Contents are a function of step, source, target and position, so a rank knows every byte that it
should have. What takes several ranks to see (who entered when, who failed which step, whether
reductions and tickets agree) is left to the checker.

## Does it catch anything?

Eight bugs were planted in a scratch copy of the library, one at a time.

| Bug | Scenario | Runs that caught it | As |
|---|---|---|---|
| Vote without waiting for the transfer | `kill_rank` | 1 of 1 (`load_hostile` hung) | P1 |
| A fence does nothing | `load_hostile` | 1 of 1 | P3 |
| A signal passes its puts | `load_hostile` | 1 of 1 | P3 |
| A flush does nothing | `load_hostile` | 1 of 1 | P3 |
| Duplicates are written again | `load_hostile` | 1 of 1 | P3 |
| A paused engine is not killed | `wake_engine_while_settling` | 1 of 3 | P4 |
| Success after 1.5 s of waiting | `pause_rank_2s` | 3 of 7 | P1, P3, P5 |
| No shared verdict | `kill_engine` at the root | 1 of 15 | P6 |
| The same | `kill_in_release` | 4 of 6 | P6 |

The guess that random kills would often fall inside a release was wrong: that window is a small
part of each step. `kill_in_release` widens it by making the root's messages straggle.

## What the first 430 runs found

No wrong byte and no split verdict beyond P6's exception. Two bugs in the launcher:

- It exited with 0 when its only rank exited with 0 but without leaving.
- It waited for ever when its only rank was stopped and the rendezvous host had died.

And three places where the checker asked for too much:

- A node that hears nobody names itself as cut off. That is a true account.
- A large `allreduce` is several steps, so across a cut one call can fail with two step numbers.
- If an engine is paused 2.95 s after another fault, just before the alarm reaches it, its ranks
  fail 6.0 s after the first fault. They must give their engine the silence limit, since a short
  pause is no failure. P4 now states that limit, and the checker counts those ranks' 5 s from the
  second fault. All other ranks still count from the first.

## A second look at the checker

A later review of those three changes fed it doctored histories. It accepted these, and
each now has a test in `test_checker.py`.

| It accepted | Now |
|---|---|
| An error after 24 s, if the engine or node was stopped after 20 s | A stop after the deadline excuses nothing. |
| An error after 5.9 s, if the engine paused for 0.1 s | A pause excuses no more than its length. |
| Blame on any node for a one-way cut | The error names both ends of a cut path, or one end that hears nobody. |
| Blame on an unknown rank for a dead node, or `engine_lost` on another node | Neither. |
| Two step numbers across a cut for any call, or no number | Two only for `allreduce` and `allocate`. None only for `leave`, which first waits for plans. |

## The last campaigns

Both ran beside the soaks, the simulator and CI, at load averages of up to 709 on 32 cores.

| Commit | Small runs | At 1,024 ranks | Slowest error | Violations |
|---|---|---|---|---|
| 834fe36 | 428 | 12 | 4.45 s | 1 |
| afec98e | 428 | 12 | 4.17 s | 0 |

- The violation was `heal_at_limit`, seed 8406. The root's cut healed after 2.94 s. It heard a
  heartbeat, so it no longer thought itself cut off, and then a lane's path reached the limit. It
  blamed the healthy node at the far end, and everybody was told so. An engine now remembers for a
  third of the limit that it heard nobody.
- Six runs of the first campaign never started, because a stray build was linking the workload just
  then. They were started again, and passed.
- The soaks are from 834fe36. The next commit changed only whom an error blames. The small soak had
  a raised priority.
- The large soak's 1,872 KiB is close to the allowance of 2 MiB, so a run of 170 s on afec98e (5,114
  steps, 520 KiB) looked at who grows. The engines' mean rose from 6.3 to 7.5 MiB in the first half
  and then fell to 7.1, which looks like queues finding their depth. The ranks' mean rose by 38 KiB,
  ever more slowly. That run is too short to rule out a slow leak under loss.

## A third look

Each rule was read against the wording of its promise. These were looser, and each now has a
doctored history in `test_checker.py` or a comparison in the workload.

| It accepted | Now |
|---|---|
| Any verdict from a paused rank, or from each rank of a paused node | The job's verdict, or one for the node. Only a rank that lost its engine stands alone. |
| A split verdict after any short cut since the first fault | Only if the cut lasted into the settling. |
| An error 5 s after a paused rank woke | 1 s, unless its engine is paused too. |
| 5 s from the end of a node's pause of 0.1 s | A pause excuses only its length. |
| An error after 5.9 s, from a call made after 4.9 s | A call made in time must end in time. |
| Slow calls after the error, on a rank that had ever been paused | Only during the pause. |
| A wrong cause in any error but the first, a cause that came later, or none | None of these. |
| A failed step that wrote outside its blocks: ranks overwrote everything before they looked | They look first. |
| An error after a pause of 2 s that the driver ended late | The scenario fails. |

The library passed these unchanged, in one run of each of 42 scenarios with faults.

## What grew in the soak

`mallinfo2` was sampled every 50 ms in each process, for 25 s under `congested`. The table has the
least that an engine had allocated, early and late in the run, in KiB.

| Job | Steps | glibc's thread cache on | Off |
|---|---|---|---|
| 4×4, one engine | 1,750 | 1,561 to 1,803 | 1,453 to 1,457 |
| 16×4, mean | 1,070 | 1,134 to 1,347 | 1,041 to 1,063 |

So the steady creep is freed memory in the thread caches, and not the queues that we had guessed.
Bursts of delayed copies add up to 0.9 MiB, which the allocator keeps. The run of 16×16 was not
repeated, so that these explain all of its 1,872 KiB is an inference. Resident memory is too coarse to
show a leak of a few bytes a step, which is what `simulate memory` is for.

## Why a second fault may delay the error

An engine that stops just before the alarm reaches it looks to its ranks like one in a harmless
pause, for 2 s at least. With a silence limit L, and 0.6 s of settling, 5 s would need:

| Second fault | Time to the error | L at most |
|---|---|---|
| The rank's own engine stops | 2 (L + 0.1) | 2.4 s |
| The only witness pauses for 2 s | L + 0.1 + 2 + 0.6 | 2.3 s |
| The only witness dies | 2 (L + 0.1) + 0.6 | 2.1 s |

Each leaves about one probe between a harmless cut and an alarm, so P7 would pay for P4.

## Found by reading

The campaigns had missed these, because the workload never made the calls. It does now.

| Bug | How it showed | Fix |
|---|---|---|
| A plan's blocks passed a put from before a fence. | A wrong block in 11 of 300 steps under `congested` | A step expands once the rank's earlier puts have landed. |
| `wait` succeeded after `start` had failed. | Always | The plan remembers the failure. |
| Engines kept the votes for a destroyed plan that only some members had released. | 345 bytes a plan | The other members vote as they destroy it. |

`crawl` used the library's own rate limit, which lets signs of life go first. Behind a real queue at
4 Mbit/s, the first window of 2 MiB held the heartbeats for over 3 s and ended the job. The window now
starts at 256 KiB and doubles, and `crawl_in_queue` has the kernel limit the rate.

## The campaign after lanes began to lend

The library was that of 2180cf9. None of 1,025 small runs and 16 at 1,024 ranks broke a promise, and
the slowest error took 3.90 s. Three soaks of 16×16 grew by 1,564, 736 and 1,912 KiB.

ca67d3e then changed the transport's credit. On it, 111 small runs and two at 1,024 ranks passed, with
a slowest error of 3.80 s. They are not in those totals, and the soaks were not repeated. The
simulator's campaign was run on ca67d3e too. Its slowest error rose from 4.13 to 4.87 s, but that
schedule, `faults` 16565, has no error at all. The job outlives a cut of 2.92 s, a node pauses once
leaving is committed, and the judge times the ranks' exit from the cut. That is stricter than P4.

| Promised | In | Judged by |
|---|---|---|
| Whole blocks, untouched areas, ordered puts (P1 to P3) | README, guarantees, API | The ranks' comparisons in every run |
| An error within 5 s that names the cause; nothing lands later; shutdown ends (P4) | README, guarantees | 877 runs that their fault ended |
| Success means everywhere, and one verdict (P5, P6) | README, guarantees | The same. The 47 splits were all within P6's limit. |
| Slowness, and pauses and cuts of 2 s, are no error (P7) | README, guarantees | The other 164 runs, and the soaks |
| Reductions have the same bits, on either side of the one-step limits | API | `allreduce` of drawn lengths, in the usual mix |
| A plan stays behind a fence, fails after a failed start, and can take a release back | API | The usual mix, `bulk` and `lent_withdraw` |
| A mismatch reaches all and writes nothing; a fork is harmless | API | The usual mix, `fork`, `kill_parent_of_fork` |
| A restarted node or another job cannot write | Launching | `restart_node`, `new_job_on_node` |
| The launcher fails if the job did, and leaves no process | Launching | The end of every run |
| Control traffic is logarithmic; 4,096 ranks work | Architecture, testing | The simulator only |

### The usual scenarios hardly lend

A rank's buffers hold 256 KiB in all, and a lane lends only from a backlog of 128 KiB that it has not
announced. A scratch build counted the loans: none in three usual runs, and at least 37, 183, 663 and
1,414 in four runs of the new `lent_*`. These come last in the list, so the others keep their seeds.
They also passed once each under both sanitizers. Such blocks would not fit this machine at 1,024 ranks.

In `lent_withdraw`, 78 of 82 ranks destroyed their plan before all its blocks had landed. With a
withdrawal that leaves the window open, 6 of 6 runs failed as P2.

### The two excuses of the simulator's judge

Both [seeds](simulator.md#a-third-look) were replayed, and fail without their excuse. The library is
right in both, but each excuse was wider than its reason.

| Seed | It accepted | Now |
|---|---|---|
| `faults` 29532 | 5 s from a rank's waking, if its engine had ever been paused | 5 s from when the first of the two wakes |
| `faults` 10237 | A node's own verdict after any fault of over 2 s, however long healed | Only if it lasted into the settling, or until a rank had left |

The whole simulated campaign passes the tighter rules. The history checker had the first excuse too,
and lost it. P4 and P6 now state both limits.

### `shmem.init_after_finalize`

The old test demanded that a second `shmem_init` be refused. The new one starts four times, and checks
static variables, a heap that must have been freed, teams, contexts and descriptors. That is as strict
as the docs' promise. It does not watch memory or threads, so 40 rounds were run once: neither changed.

### What grows on 16×16

The inference above, that only the allocator grows, was wrong at this size. The table has the least
that an engine had allocated in 20 s, as the mean of 16 engines, in KiB.

| From second | 20 | 80 | 160 | 260 | 440 | 540 |
|---|--:|--:|--:|--:|--:|--:|
| With glibc's thread cache | 3,422 | 3,835 | 4,344 | 4,738 | 4,861 | 4,913 |
| Without | 2,916 | 3,363 | 3,624 | 3,774 | 4,117 | 4,136 |
| Without, in a scratch build that logs each `Queue::grow` | 2,939 | 3,773 | 4,011 | 4,092 | | |
| The room of that build's queues | 1,007 | 1,791 | 1,888 | 1,922 | | |

So queues are four fifths of the rise: they double in a rare burst, and never shrink. The deepest had
512 entries. The other fifth, 238 KiB, was not traced. The scratch run failed the soak's check with one
more descriptor in one rank. Its probe opened the log about three times a second in each rank, which
nothing else there does after start-up.

The soak's allowance of 2 MiB is close to what the late bursts add, so this soak may one day fail
without a leak.

## The campaign on 74ea571

The checker first lost two more excuses. Each has doctored histories that the old rule accepted.

| It accepted | Now |
|---|---|
| 5 s from a rank's waking, if its engine paused at any other time, even after the error | Only where the two pauses overlap, and begin before the deadline |
| A node's own verdict after any cut of over 2.25 s | Only if it lasted into the settling, or until a rank had left |

The 16 histories from eight machines pass the tighter rules. So did 533 new runs, judged against the
list of promises above, and four soaks: [campaigns.md](campaigns.md#results-on-one-machine) has the totals.
Nothing failed or was left out.

- The soak of 2×2 passed, but its engines were gaining 20 KiB a second as it ended, which looked like a
  leak. It was run again on the quieter machine to see where that stops: at 2.3 MiB, after 45 s. What
  holds that memory was not traced.
- The simulator's campaign repeated that of ca67d3e to the datagram, so it told nothing new. Fresh
  seeds gave [one report](campaigns.md#the-simulator), `faults` 136850. Node 6's engine wakes after
  2.94 s and work resumes, but its first heartbeat to node 9 is lost. Node 9 raises the alarm, which
  sets off its own crash before the alarm is sent. To all others the crash is the only fault, and they
  name it 3.50 s later. The judge starts the clock at any pause of over 2 s, which is stricter than P4.
  It was left so: the seed still fails.

## Mixing what was kept apart

The released library passed 533 runs and still returned wrong data: the workload never aimed a
one-sided call at the buffer of a plan or a reduction, never had more than two threads, and never let
a rank leave. Its judge also restarted the 5 s at a second fault. The new checks were written from the
wording of the promises, and first run against the released library.

| Check | The released library | As |
|---|---|---|
| `--mix surround` | 3 of 3 runs fail: 159 findings on plans, 50 on `allreduce`, 27 early gets, none after a blocking exchange | P5 |
| `--mix threads` | 2 of 2: refused beyond 60 plans | P7 |
| `--mix withdraw` | 2 of 2 hang | P7 |
| `leave` | 2 of 2 hang | P4 |
| `overlap_two`, `overlap_three` | 0 of 5, and 1 of 5 at 6.1 s | P4 |
| `overlap_ahead_of_alarm` | 2 of 2, at 6.2 s | P4 |
| `pauses_in_turn`, `pauses_staggered` | 1 of 5 each | P4, P7 |
| `stop_lane` | 2 of 2: the lane's own node gets no error | P4 |
| `shared_uplink` | 2 of 2 | P7 |

Random overlaps seldom hit the few tenths of a second that matter, so `overlap_ahead_of_alarm` aims
there.

### Hitting the middle of a step

`lent_*` never showed that a loan happened, and `*_in_release` assumed a root.

| Wanted | Options | Chosen because |
|---|---|---|
| A rank stops inside a block | A hook in the library; a random moment; a timer signal that looks at the block; **a thread that does** | A hook ties the test to one design. Most of a round is filling and comparing, so random moments miss. ThreadSanitizer defers signals. Only the thread was built. It trips on two cores and under both sanitizers, and the scenario fails if it never does. |
| A node is lost when only some have decided | Straggling messages; **muting one node towards some others until their logs are a step apart** | Straggling only makes it likely, and stays as `*_straggler`. The logs prove it. |
| Nobody reads a freed array | Poison that a receiver might find; `PROT_NONE`; **fresh pages and `mincore`** | Poison shows only if it is delivered. A system call on protected pages just fails. A fresh page is resident after any read or write, also by the kernel. |

With a planted bug, by which no node asks for the verdict, `*_in_decision` at first reported P6 in 3 of
6 runs. It had mistaken logs read in turn for nodes a step apart, and healed the cut while the victim's
ranks could still resend. With both mended it reports P6 in 8 of 8.

### Silence that adds up

The checker cannot see when a rank was last heard, so it keeps two bounds. Faults on one rank that
overlap for certain start the 5 s. Faults less than 0.3 s apart may explain an error. A rank's pause
does not surely continue its engine's: the engine wakes and reports the sign of life from just before
that pause.

Three rules asked for too much at first:

- A rank that leaves early is still heard, so P4's 5 s are not its deadline. It gets 15 s, for the
  manual's four silence limits. Its leave may also meet a call of the world, as a `mismatch`.
- Behind a second fault, an error may name a paused rank's node instead of the rank.
- A launcher has two ways of saying that a checkpoint is lost.

One fault was the workload's own. Teams of different sizes took different amounts from a shared
random sequence, and 2 of 200 jobs began with a true `mismatch`.

### What it found in the new code

| Finding | Seen in |
|---|---|
| A rank pauses, then its engine, then its node is cut off. The node's own ranks got their error after up to 6.4 s. | `pauses_in_turn`, 5 of 8 seeds |
| Ranks stranded by a leaver were told after 18 s, because rounds were counted and not time. | `leave`, seed 3023, under load |
| Engines grew by about 200 bytes for each plan that was destroyed unstarted. | `soak --mix plans`, 3 of 3 |

[campaigns.md](campaigns.md) has the totals.

## Working from the definition of hearing

The checker chained faults that "mute" or "deafen" a rank, and had a rule for each account that a
second fault could bring. It let a job die when one node was muted for 2 s and another then cut off
for 1.9 s, because a mute "deafened" all its listeners and so joined the two faults.

| Option | Verdict |
|---|---|
| Mend that chain | Each earlier mend had added a rule, and none came from the promises. |
| Step through time on a grid of 20 ms, as the simulator's first oracle did | Not built: 64 nodes would take 64³ comparisons at each of some 500 points, in Python. |
| Work out who heard whom once for each time in which no fault begins or ends | Chosen: `checker/hearing.py`. It is exact, and a run has a few such times. |

A history does not show when a fault took hold, or when a node halted. So the model runs twice. An
error must be allowed by the faults at their longest. It is due by the faults at their shortest, with
each node halted from its first error.

We guessed that the definition alone would catch the muted node. It does not: the node that is cut
off misses the muted one for 3.8 s, and such a gap may go either way. The checker is therefore
stricter than P7. Up to a gap of 4 s, time in which a node hears nobody counts only against that node.

| It accepted | Now |
|---|---|
| An error 0.1 s into a pause or cut, if that went on to last | None in the first 2 s |
| A job that outlived a gap of 4.6 s at only one observer | That ends the job. |
| 15 s for a leaver | 13 s: four silence limits, and the verdict. 5 s once all others are in the world's step that meets it. |
| Any `mismatch` after a leave | Only in that step |
| A verdict of its own from any rank with `engine_lost` | Only on a node that a fault touched |

It asks less only where faults overlap, as the promises do. The 5 s count from when the observer last
heard the victim, and a dead link needs 5 s in which nothing else is wrong. An error need only say truly
who missed whom. A fault touches a node for 1 s after it ends, and any nodes may differ on `leave`.
`*_in_decision` now waits that second between its attempts, so that an earlier cut frees no node.

Both checkers judged 40,000 doctored histories with one drawn fault each. The new one reported every
promise that the old one did, and rejected 666 histories that the old one had passed.

One allowance is in no promise: two faults less than 0.3 s apart may count as one, since a sign of
life takes time to be sent and to arrive. Without it, a millisecond between two cuts of 2 s would have
to save the job.

### Lanes that use a buffer too late

A late write shows because ranks overwrite what they take back, and compare it later. But a lane is
seldom late by itself. `pause_lanes*` stop one with ptrace for 1 to 30 ms, again and again, while ranks
commit, disagree and withdraw. `wake_lane` lets one go on after a crash elsewhere.

### The lease under this checker

On ea4e30f, at load averages of up to 110 on 32 cores. No failed run was tried again.

| Runs | Count | Reports | Slowest error of the others |
|---|--:|--:|--:|
| Every scenario but `crowd*`, `churn` and `large_offsets`, and 14 more seeds each of ten | 248 | 1 | 4.74 s |
| `slow_port_*`, on 64 nodes | 18 | 0 | 4.23 s |

The report is `drop_large_link`, seed 5018, with an error after 6.05 s. Calls went on succeeding for
2.46 s after large packets began to vanish, and the first that blocked failed 3.6 s later. P4 counts a
dead link from when a call needs it. A history does not show that, so the checker counts from the fault,
as it always has. It was left so.
