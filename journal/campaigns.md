# Campaigns

What was run on which code, and what came of it. The rules and scenarios are those of the time.

## Through many allocations

`tests/output/test_campaign.py` runs a model of three shifts on three hosts and two spares, with a disk. Each allocation gets one or two of eight faults,
each at one of seven moments from before the join to an exit handler. A rank waits at its moment, so a fault never strikes it within a call other than a checkpoint.

| Code | Seeds | Failed | How |
|---|--:|--:|---|
| 7ea058bb | 12 | 11 | Nine gave status 0 within a shift, after a shutdown, a lost connection or a time limit. Two were "finished" with a result cut short. |
| With the fixes for those | 72 | 0 | The 277 allocations had all 56 pairs of fault and moment. |

The first version let the rank go on as soon as its signal was sent. One seed then failed, since the rank could leave before the signal reached it, after which no restart is due.

## Before release 0.4.0

On 64 machines of 8 cores, twice. Each schedule and seed was fresh, and the drivers had half each. No limit, judge or seed was changed.
[An independent check](check-of-0.4.0.md) ran beside the first, also at 1,024 ranks.

| Code | Simulated schedules | Violations | Real runs | With violations |
|---|--:|--:|--:|--:|
| Before the fixes in [lease](lease.md) | 1,203,993 | 10 | 448 | 0 |
| After them | 1,203,909 | 13 | 448 | 3 |

None was a wrong byte. The first ten are fixed. Nine of the thirteen blamed a rank for a pause when it had died or its engine had
paused, and are fixed too. A further run found a hang, `slow_port_faults --seed 30000792`: urgent probes for a dead link filled a port of
700 kbit/s, and the overload hid the link. That is fixed. The last two fixes had only 27,000 schedules, CTest, and
21 independent real runs, one of them at 1,024 ranks, all without a violation. These were left:

| Replay | Violation | Reading at the time |
|---|---|---|
| `simulate overlaps --seed 80028392` | P4: 5.71 s | An acknowledgment of a straggler restarts the wait on a dead link. It should count from when that datagram left. |
| `simulate in_turn --seed 24700931` | P4: 5.04 s | Not looked into |
| `simulate overlaps --seed 23801358` | P7 | A link that is cut for 3.3 s ends the job after about 2 s, right after two other faults. |
| `simulate short_queue --seed 22100001`, 25400007 | A queue of 287 and 266 ms, where 250 are allowed | Not looked into |
| `simulate overhead --seed 3` | 10.8% more datagrams than blocks, where 10% are allowed | A cold start at 32×8, with one lane and 2 ms of delay |
| `faults.py run pauses_in_turn --driver ranks --seed 90203`, 90427 | P4: 5.01 to 5.08 s | Only the victim's own rank is late. Probably its node's clock stands still while that only rank is paused and the node is cut off. |
| `faults.py run drop_large_link --driver lanes --seed 90242` | P4: 7.27 s | Probably no call needed large datagrams on that link at first. The checker counts from the fault. |

Those of P4 and P7 have since been [explained and fixed](lease.md#what-the-next-12-million-and-an-independent-check-found).
The last reading was wrong: the link was needed from 0.19 s. `unseen_queue` failed 2 of 2,000 schedules. Both soaks were repeated only at the length that CI gives them.

### After those fixes

| Code | Simulated schedules | Violations |
|---|--:|---|
| 8bbaac9, on separate machines | 823,326 | 13: eight in `unseen_queue`, two in `slow_port_faults`, and one each in `overlaps`, `staggered` and `prompt` |
| 22ad6b0, on one machine, without `unseen_queue` | 80,398 | None |

Those of `slow_port_faults` and `overlaps` are [fixed](lease.md#queues-that-nobody-sees), and six of `unseen_queue` no longer fail.
The other two blame the wrong node behind a queue that nobody sees. In `staggered` the second fault came a second after the
first had ended, when its victim had left the job. The suite now demands success only within 0.5 s, and P7 judges the rest.

### On nearly the final code

On 66 machines of 8 cores, at `ff81032`, with fresh seeds and the drivers in equal shares. No run had a wrong byte or a lost write.

| Runs | Count | With violations |
|---|--:|--:|
| Simulated schedules | 1,461,174 | 20 |
| Real runs for P1 to P7 | 462 | 1 |
| Real runs for P8 | 216 | 0 |

These still fail, outside CI. Thirteen of the twenty have a slow port.

| Replay | Violation | Reading |
|---|---|---|
| `simulate slow_port_faults --seed 200500383`, 202500493 | **P6** | Behind a port of about 1 Mbit/s and a queue of seconds. In the first, one engine is paused, and the slow node commits a step and settles before the others learn of that. |
| The same, 202200012, 203200305, 204200737 | P4: 7.6 to 9.0 s | Such a port, and a pause or three cuts. Not looked into. |
| The same, 205000411 | P4: no error in 40 s | Two dead links beside a port of 0.8 Mbit/s. Probably the overload keeps their probes back. |
| `slow_port_pause`, 201400193, 201600107, 202500136, 204300166 | P7 | The [queue that nobody sees](lease.md#queues-that-nobody-sees) |
| `unseen_queue`, 204900083, 206200158 | P4: the wrong node | The same |
| `slow_port`, 205000000 | P7: no call ends for 40 s | Blocks keep landing. The slow node has over 10 s of its own blocks queued, and each of its grants waits behind them. |
| `overlaps`, 200103191; `short_respites`, 205801297 | P7 | Two faults of one node, 94 and 64 ms apart, count as one. |
| `overlaps`, 204205989 | P4: the wrong node | Three faults on three nodes, under loss |
| `overlaps`, 205106706 | P4: 5.07 s | The paused node's own rank, after it wakes |
| `prompt`, 200600034, 204400169 | Nothing moves for 6 to 9 ms | At a cold start a sender waits for a timer to ask for credit. A third such seed is fixed. |
| `faults.py run drop_large_link --driver ranks --seed 305112` | P4: 5.03 s | Under `hostile`, with four jobs on 8 cores |

The soak of 2×2 passed its 480 s. **That of 16×16 failed three times in four, by a fault of the checker.** It reported a success before a rank's entry. That
rank's history had been overwritten up to a plan's `wait`, and the checker took the step behind the plan's `start` for one that it should
still hold. The same call failed in two runs of equal length, and cutting a clean history there gave the same report. One run also counted a
descriptor, which was probably a file that was open for a moment. With the checker mended, two more runs passed. Their address space grew by 5 to 8 MiB
of first mappings, which the soak [no longer counts](flaky-tests.md).

One change to grants followed. It had 265,689 schedules, of which four failed: one each of `short_respites` (300200279), `unseen_queue` and
`slow_port_pause`, and `queued_vote` 300300723, where puts crawl for over 40 s on a link of 153 kbit/s.

The lanes' windows changed last. `33a36fa` had 354,201 schedules and 128 real runs. Five schedules failed in the kinds above, and there were two new ones:

| Replay | Violation | Reading |
|---|---|---|
| `faults.py run overlap_two --driver lanes --seed 426106` | P4: a launcher stays | A node's only rank is stopped for good, and then the node is cut off for good. The others fail in time. It fails each time. Probably that node takes this for a suspension. |
| `simulate staggered --seed 401000176` | A rank finds work for which nothing woke it | Not traced. It may be the second grant of a pass. |

## Before release 0.3.0

On bb41ba1, on one machine with 32 cores, at load averages of 89 to 537. The soaks and the simulator ran
beside the other runs. Real runs are those of `faults.py campaign --seed 501 --rounds 4 --jobs 24`. The
simulator's seeds begin at 1,000,000. No limit or seed was changed, and no failed run was tried again.

| Runs | Count | With violations | Notes |
|---|--:|--:|---|
| P1 to P7, up to 48 ranks | 299 | 1 | The slowest error took 4.74 s. 6 verdicts were split as P6 allows. |
| P8 | 36 | 0 | 98 attempts and 6,804 checkpoints |
| 1,024 ranks on 64 nodes | 13 | 0 | The slowest error took 3.85 s. 1 verdict was split across a cut. |
| Soak of 480 s, `--size 2x2 --block 1k` | 1 | 0 | 132,877 steps, and 108 KiB of growth |
| Soak of 480 s, `--size 16x16 --network congested` | 1 | 1 | 5,252 steps |
| `simulate overlaps` | 60,000 | 6 | |
| `faults`, `moments`, `entangled_faults`, `weather` | 40,000, 64,506, 25,000, 15,000 | 0 | The slowest error took 4.93 s. |

None of the eight is a wrong byte or a hang. The readings come from histories and traces, and no fix has
confirmed them. Each schedule of `overlaps` below has three faults.

| Replay | Violation | Reading |
|---|---|---|
| `faults.py run throw --seed 3204` | P4, P7: `mismatch` in place of `rank_aborted` | An exception destroys a rank's unstarted plans before its `Job` aborts. Peers that have started those plans hear of that first. |
| The soak of 16×16 | One rank's address space grew by 7,164 KiB, where 2,048 are allowed | Cause unknown. Resident anonymous memory grew by 384 KiB at most. |
| `simulate overlaps --seed 1003176` | P4: 5.75 s | An engine pauses, its node is cut off, and it pauses again. Its own rank is told late. |
| 1025806 | P4: 5.66 s | Of three nodes, one pauses and then cannot send, and another loses its engine. |
| 1021971 | P4: 5.49 s | Of three nodes, one cannot send, and then the other two are cut too. |
| 1025468 | P4: 5.11 s | A node cannot hear, and a short cut keeps its alarm from another. |
| 1006551 | P4: 5.07 s | Two links into one node die in turn, and that node pauses. |
| 1000547 | P6: two ranks differ on a step | Probably the judge's mistake. A node settles during a cut, where P6 allows a split, but its only rank is paused and shows the error 1.9 s later. |

The simulator's judge has [four leniencies](silence.md#what-still-fails), so its count is a lower bound.
P8 was not run at 1,024 ranks, and nothing here ran on separate machines.

a63aaf1 then changed the windows. On it, the 101 small runs of `--seed 505 --rounds 1` had no violation.

## While the step was rebuilt

Real runs on one machine with 32 cores, at load averages of up to 200, on commits from 47beb30 to
4e2c346. Started steps, arrays and transfers that do not wait joined the workload as they arrived, so
the earlier runs lack them. [history-checker.md](history-checker.md#mixing-what-was-kept-apart) has the findings.

| Runs | Count | Violations | Other reports |
|---|--:|---|---|
| P1 to P7, up to 48 ranks | 695 | 5 of `pauses_in_turn` (P4), 1 of `leave` (18 s) | 3 from a rule about naming that was too strict, 2 from the workload's own mismatch |
| Of those, with overlapping faults of drawn kinds | 321 | None. The slowest error took 4.91 s. | The same 5 |
| 1,024 ranks: `kill_rank`, `stop_node`, `overlap_three` | 3 | None. The slowest error took 3.70 s. | |
| P8, up to 21 ranks | 252 | None | 4 where the driver expected other words for a lost checkpoint |

The runs of P8 had 678 attempts and 104,806 confirmed checkpoints. 405 attempts ended inside a
checkpoint and 27 inside a restore. 22 jobs lost too many nodes at once, and said so.

9d9750b mended `pauses_in_turn`. On it, 12 seeds each of that, `pauses_staggered`, `cut_2s` and
`overlap_ahead_of_alarm` passed, with a slowest error of 4.69 s.

## Commit b249408

Its judges restarted the 5 s at a second fault. `lent_*` is now `bulk_*`.

### Results on one machine

From `faults.py campaign --seed 41 --jobs 20`, on one virtual machine with 32 cores. The large jobs ran
one at a time. Two soaks ran beside the campaign, at load averages of 24 to 135.

| Ranks | Runs | Ended by their fault | Calls judged | Violations | Slowest error | Verdicts split as P6 allows |
|---|---|---|---|---|---|---|
| 2 to 32 | 431 | 370 | 1,329,029 | 0 | 4.05 s | 27 |
| 4 to 14, `lent_*` | 90 | 69 | 59,207 | 0 | 3.70 s | 4 |
| 1,024 on 64 nodes | 12 | 11 | 2,493,057 | 0 | 3.73 s | 0 |

The slowest error is counted as P4 and its limits say. The other runs had no fault, or a pause or
cut that the job outlived.

The soaks ended without a wrong byte, an error or a new descriptor. Growth is that of the worst rank's
or engine's anonymous memory, from the run's second quarter to its last. Every block was compared, but
only the last 1.26 million calls are compared between ranks.

| `faults.py soak` | Beside the campaign | Steps on rank 0 | Growth |
|---|---|--:|--:|
| `--size 16x16 --network congested --seconds 600` | yes | 14,722 | 1,032 KiB |
| `--size 2x2 --steps 1000000 --block 1k --seconds 1500` | yes | 930,963 | 584 KiB |
| The same | no | 930,963 | 8 KiB |
| `--size 3x1 --mix bulk --block 512k --seconds 300`, with `LANDFALL_LANES=4` | no | 292,470 | 12 KiB |

On 2×2 the busiest rank makes the million steps. The mean anonymous memory over time, in KiB:

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 16×16, engine | 7,440 | 7,287 | 7,595 | 7,728 | 8,190 | 8,439 | 8,908 | 8,794 | 8,524 |
| 16×16, rank | 2,941 | 2,952 | 2,957 | 2,965 | 2,971 | 2,975 | 2,977 | 2,978 | 2,978 |
| 2×2, engine | 1,434 | 1,456 | 1,462 | 1,576 | 1,602 | 1,610 | 1,684 | 1,684 | 1,696 |
| 2×2, rank | 500 | 500 | 500 | 500 | 500 | 500 | 500 | 500 | 500 |
| 2×2 without the campaign, engine | 2,358 | 2,364 | | | | | | | |

Under `congested` an engine of 16×16 gains about 1.5 MiB in seven minutes, and then little. Each
channel's queues keep the room of their deepest burst, and the allocator keeps that of the datagrams
which the profile delayed. No run was longer, so a very slow leak at this size is not ruled out.

On 2×2 an engine's memory follows the pace of the steps and not their number. Most of the 584 KiB came
in the last 30 s, once the machine had emptied. Without the campaign the same steps took under three
minutes, and the engines reached their level in the first 45 s.

### Results on eight machines

Eight virtual machines with 2 cores each, on tunnelled links at MTU 1,500. The network itself lost 2%
of packets, duplicated 2%, and held 5% back for 10 ms. Each case ran once with each of two loads:

- **Small:** 4 ranks on a machine, `--lanes 2`, and every kind of call, with blocks of up to 8 KiB.
- **Large:** 2 ranks on a machine, `--lanes 4`, and `--mix bulk --block 256k`. In samples from the
  wire, 13% to 35% of a run's block datagrams were marked as lent.

The first fault came 3 to 8 s into the load. Errors are timed from just before its injection, and
were judged with `--skew 0.1`. There was no violation, and every surviving launcher exited by itself.

| Fault | Calls judged, small | Slowest error | Calls judged, large | Slowest error |
|---|--:|---|--:|---|
| None | 43,133 | no error | 7,443 | no error |
| A machine pauses for 1.5 s, and later two are cut off for 1.6 s | 42,630 | no error | 9,896 | no error |
| At 10% loss, three cuts of 1.8 s: of a leaf, of four machines, of the root | 27,063 | no error | 6,352 | no error |
| A machine pauses for 6 s and wakes | 20,053 | 3.65 s | 5,636 | 3.63 s |
| Four machines are cut from the other four for 6 s | 21,752 | 3.62 s | 4,643 | 3.68 s |
| What one machine sends is lost for 6 s | 23,872 | 3.67 s | 4,656 | 3.64 s |
| All programs on a machine are killed | 21,391 | 3.61 s | 5,139 | 3.70 s |
| The machine with the root and the rendezvous is destroyed, under both loads at once | 17,919 | 3.70 s | 3,508 | 3.67 s |

No step succeeded on one rank and failed on another. A separate UDP probe confirmed the loss, the
duplicates and the length of each pause and cut. A run made only 300 to 1,100 steps, so these cover
far fewer interleavings than the campaign on one machine.

### Results with 1,024 ranks on 64 machines

Virtual machines with 8 cores and 16 ranks each, under the default profile, with `--block 1k`. Each case
ran once, 16 to 20 s after its launch, and was judged with `--skew 0.1`. There was no violation.

| Fault | Slowest error |
|---|---|
| All programs on a machine are killed | 3.66 s |
| A machine pauses for 7 s and wakes | 3.62 s |
| A machine is cut off for 9 s | 3.72 s |

### The simulator

It ran 173,959 schedules with 194,732 faults and found no violation. That took 816 CPU-seconds on a
32-core AMD EPYC.

No error came later than 4.87 s after its fault, counted as
P4 and its limits said then. For a single broken
link the time counts from the job's last progress.

Another 110,000 schedules (`--first 100000`, in all suites but `moments`, `large`, `long_haul`, `tree`
and `memory`) gave one report, and `simulate faults --seed 136850` still fails as P4. An engine pauses for
2.94 s and wakes. The only node that takes this for silence crashes before its alarm is out, and the error
comes 3.50 s after that crash. The judge counts 6.48 s, from the pause, although that was under the limit.

Without loss in the network, 70 of 3.6 million datagrams were resent. Each schedule must stay under
1%. No overflow is excused, even where a stalled thread leaves a default-sized socket unread.

Votes and decisions that the busiest engine receives in one step (`simulate tree`):

| Nodes | 2 | 4 | 8 | 16 | 32 | 64 | 128 | 256 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Radix 2 | 2 | 4 | 6 | 8 | 10 | 12 | 14 | 16 |
| Radix 4 | 2 | 6 | 8 | 12 | 14 | 18 | 20 | 24 |
| Radix 8 (default) | 2 | 6 | 14 | 16 | 20 | 28 | 30 | 34 |

## On eight machines, at a63aaf1

Four jobs of 8×4 ranks on virtual machines, with `--mtu 1500` and 1% of packets lost in the network.
`faults.py check` judged their histories, and found no violation in 79 GB compared.

| Fault | Slowest error |
|---|---|
| A machine's processes are paused for 1 s | None |
| Two machines are cut off | 4.13 s |
| A machine is destroyed | 3.98 s |
| A machine's processes are paused for 7 s | 3.62 s |
