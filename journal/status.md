# Watching a running job, and naming what slows it

## The problem

An independent tester (a model) slowed one node's processor, and then its link. The job ran at a fifth or a third of its speed, and said nothing.
With one card throttled under an MPI program, `summary` of 0.4.1 said that a sound node "computed 77% longer". It was waiting in `MPI_Sendrecv`.

NCCL's RAS has a thread in each process, and TCP connections of its own with keep-alive messages. It shows unresponsive processes and other outliers.

All figures here are from network namespaces on one virtual machine of 32 cores, with 4×2 ranks of `tests/status/watched_rank.cpp` unless stated.
Builds and tests kept its load average at 130 to 200. No real card was used, and no processor with a slow clock.

## How reports travel

Only the last was built.

| Option | Why not |
|---|---|
| Through the launchers | There are none under `mpirun` and `srun`. |
| A socket of its own | It needs another port in firewalls, and its own failover between cards. |
| In the heartbeats | A report has several kB, and would travel though nobody asks. |
| The asker sends one question, and all answer | 256 reports would overflow the socket that takes its heartbeats. |
| **The asker requests each datagram, 32 at a time, on the control socket** | Chosen. A thread of its own does the work, and the control thread only hands letters over. |

With 256 nodes on 16 cores, all answered in 187 to 356 ms. Four loops then asked without a pause while a rank was stopped. All 255 survivors had the
same agreed error after 3.43 s, and after 3.45 s when nobody asked. That is one run of each.

## What it costs a step

A step takes one more reading of the clock, and a plan's start two, which came after this timing. Sockets count in their own memory, and add to the node's totals every 100 ms.
The same commit was timed alternately on 16 cores, with all counting and the thread compiled out. This is the p50, as the median and range of the runs.

| Step | Runs of each | Without | With |
|---|---|---|---|
| All-to-all, 4×8, 8 KiB | 17 | 418 µs (375 to 462) | 421 µs (392 to 491) |
| Barrier, 4×4, `--network none` | 10 | 51 µs (40 to 60) | 45 µs (42 to 57) |
| Barrier, 1×8 | 34 | 4.0 µs (3.4 to 4.3) | 3.9 µs (3.7 to 4.4) |

The machine was too noisy to show less than about 5%. With the further reading, the barrier of 1×8 took 3.6 µs both ways, in 23 runs of each.
The other two were then eight times slower both ways, and showed nothing.

## A slow link

Rates do not show it. In an all-to-all every card carries the same 192 Mbit/s, since all wait for the slow one. Its queue shows it.

| Setting | Queue of the slow card | Of the others |
|---|---|---|
| No limit | | 0.10 to 0.15 ms |
| One sends at 200 Mbit/s, 64 KiB | 15 ms | 0.13 ms |
| All have 1 Gbit/s, and one receives at 300 Mbit/s | 13 ms | 1.8 ms |
| MPI's halos fill one card of 200 Mbit/s | 6 ms | 0.11 ms |
| A gather, with 1 Gbit/s for all | none is slow | 1.6 ms to the root, 0.2 ms from it |

So the limits are 1 ms and three times the median. The gather shows why a card that carries more than others is excused.

The first meter (`5860db5`) counted every timed datagram. With blocks of 8 KiB it missed a card that was 91% full, at 0.12 ms against 0.10: the votes
that follow the blocks find the queue empty, and outnumber them. It now counts the longest wait of each burst, which gave 0.88 against 0.19 ms.

### Several cards

A slow card beside a sound one gets no data, and so has no queue. The first guess was to take the transport's own verdicts. That failed on the crowded machine:

| Rule | Two sound cards | One dead card |
|---|---|---|
| The transport's speeds and states, as they are | Up to 6 false lines | The right one, and 4 false |
| Only if the bytes carried agree, and nearly all slow links end at one card. Down only after 2 s. The worst card first, without its links for the rest. | One false line in three of five runs, for queues of 1.4 to 1.7 ms | Only the right one |
| **Also 4 ms more where ranks wait for cores or speeds are uneven** | None in three runs | |

A sender that loses its core between stamping a datagram and sending it shows a time slice as a queue. The price of the last two rules is that on such a machine
a throttled card of two may be named by only one of its paths, or not at all.

### Speeds that mislead

An independent tester (a model) found a sound card named, and a slow one missed. The paths' own figures showed three causes, with two cards, 3 or 4 nodes and blocks of 256 KiB.

| Setting | What the paths showed | Rule now | Looks before | After |
|---|---|---|---|---|
| All send at 400 and 100 Mbit/s | Two full cards gave one peer 70 Mbit/s and the other 0.2, and happened to leave out the same one. | If no node sends two thirds as much on a network as on its best, only whole cards are compared there. | 85 of 120 false | 0 of 180 |
| One card receives at 20 Mbit/s, on crowded cores | Its three paths were too idle to time. One or two sound ones also had speeds of 0.03, with queues of 0.1 ms, so no speed was trusted. | A card is named if it has a slow path that is late or idle for each other node, and three quarters of all such paths. | 15 of 60 right | 314 of 480, and the notice in 21 of 24 runs |
| No fault, 3 nodes on crowded cores | Two such sound paths began at one card. | Where ranks wait for cores, a prompt path's speed does not count. | 10 of 120 false | 0 of 120 |

The load differed between these runs. With three nodes, the slow card was named in only 13 of 40 looks.
One further run with the slow card named a sound one in 5 of 15 looks. Its paths were not recorded, and the 24 runs above did not repeat it, so the cause is unknown.

The receiver's own measure of speed was looked at too. It read 13 to 57 Mbit/s in most samples of the slow card, but also 17 to 35 on the sound paths that a full sender left out.

## A slow rank

A running job has no CPU time for each step, which would take two system calls. `status` uses the time outside the library instead.
At first a wait counted only from its first pass to its last sleep (`a95cde91`). Sending and copying then passed for computing, and `status` named sound ranks in four of five
runs of `landfall bench`, by up to 225%. With the whole call counted, it names only the root of a gather or broadcast, which does check or stamp all the bytes.

## A slow machine

How long ranks compute cannot tell a slow machine from more work. Three measures do not depend on the program:

| Measure | Finds | Trial | Notice after |
|---|---|---|---|
| The stepping thread's time in the run queue, from `schedstat` | Other processes, and quotas | A busy loop on each core; a quota of 0.2 cores | 16 s; 17 s |
| The share of wake-ups at random times that the status thread misses | A hypervisor, or signals | Stopped for 80 ms of each 100 | 17 s |
| A fixed chain of multiplications, of some microseconds | A slow clock | Only with made-up reports | |
| The link's rules | | A port of a fifth the speed; 5% loss | 14 s; 14 s |

A rank with five times the work was named as a rank, and its machine was not. In that run `status` also called another node 1.9 times slower, while other tests used the same cores; no notice followed.
Wake-ups at a fixed period were ruled out on paper: the thread wakes as a pause ends, and so
falls into step with pauses of its own period.

One miss: the quota was not named in a run in which other tests ran on all four nodes' cores. It was on cores that ran nothing else.
Presumably the other nodes were starved nearly as much, since the rules are relative. The factor in the notice is rough: ranks that yield while they spin lengthen their own wait, so one busy loop to a core reads as 5, not 2.

Each engine judges only itself, and asks eight others only if its own figures are amiss. A survey by node 0 every few seconds would be simpler, but a sound job would then send reports all day.
Only senders measure queues and losses, so they tell a node whose card receives badly to look at itself.
