# Where the main job's time goes

## The question, written before the run

On one machine, 1,024 ranks share 32 cores, so no node is slower than another and nobody waits for a link. Only separate machines can show
whether a step at 64×16 is long because machines are busy, because a few are slow, or because they wait for each other.
The smallest cluster that answers this has 64 machines of 8 cores, for about a quarter of an hour.

## The table at `06143585`

The all-to-all at 64×16 with blocks of 8 KiB, in the library's memory, under the profile `jitter`. The machines are virtual, with 8 cores each. Their links are tunnels that run on those cores, and their hosts have other tenants.
No block was wrong. [The manual](../docs/benchmarks.md#where-the-time-goes) says how to make these tables.

**How long, and the limit.** Each machine must send 132 MB and take as much, so no step is shorter than the slowest machine needs for that. Its rate was measured just before each round, by TCP streams between all pairs that wait for no step.
That is an estimate and no bound: the slowest machine changes within a minute, and in round 3 the sketch beat it.

| ms | Round 1 | Round 2 | Round 3 |
|---|--:|--:|--:|
| The limit, at 144, 120 and 93 MB/s | 920 | 1,100 | 1,420 |
| The same for the median machine, at 290 to 305 MB/s | 460 | 460 | 430 |
| **Landfall, p50** | **2,374** | **2,083** | **1,947** |
| Its slowest of 8 steps | 2,622 | 2,848 | 3,158 |
| Landfall over the limit | 2.6 | 1.9 | 1.4 |
| Landfall with `--lanes 2`, where the default is 8 | 1,864 | 2,241 | 1,417 |
| The bare sketch, with two lanes | 1,347 | 1,384 | 1,105 |

Longer runs before those had a p50 of 1,648 ms over 25 steps, and 2,544 over 15. Their slowest steps took 3,324 and 4,218. MPICH did not finish seven steps within the 60 s that it was given.

**The phases,** in round 3, as the median over its steps. The other rounds have the same shape.

| ms until | Half of the machines | 90% | The last |
|---|--:|--:|--:|
| A machine knows that all have entered | 320 | 426 | 561 |
| It has received 95% of its bytes | 678 | 869 | 1,706 |
| All its blocks have landed | 1,678 | 1,757 | 1,933 |
| It has the commit | 1,940 | 1,943 | 1,947 |

Blocks move while the entry vote runs. The second row is from the cards' counters, which were read every 25 ms.

**What the cores did** until 90% of the machines had their blocks.

| | Share of all cores |
|---|--:|
| Computing: the ranks | 1% |
| Sending and receiving: lanes and engine | 4% |
| The same: tunnels and interrupts | 8% |
| Taken by the host | 8% |
| Disk | 0% |
| Idle, waiting for blocks | 71% |
| Idle, waiting for the commit | 9% |

**Why the last were last.** Every machine moved 133 to 135 MB each way, so none had more work. There was no fault, and 0.04% was resent.

| Machine | Last in | Blocks landed, ms | Busy | Taken by the host | Its TCP rate |
|---|--:|--:|--:|--:|--:|
| 9 | 3 of 8 steps | 1,804 | 23% | 43% | 93 MB/s, the slowest |
| 17 | 2 | 1,832 | 15% | 40% | 143 MB/s, the next |
| The median | | 1,689 | 15% | 8% | 305 MB/s |

## What it says

**It is a tail, though the phases hide that.** From 90% to the last takes only 176 ms. But every machine needs blocks from the slowest, so nobody finishes before it has sent nearly all.
Nine machines in ten have 95% of their bytes after 45% of the step, and then wait for one or two whose hosts withhold their cores. Those receive at an even rate from the first tenth to the last, behind a queue of 70 to 110 ms.

- **The slow machine's work cannot be moved or repeated within a step.** Its ranks hold those bytes, and blocks are never relayed. Only a [move to a spare](slow-nodes.md) helps.
- **So the room is in what that machine gets through.** Machine 9 carried 70 MB/s for Landfall, and 93 for TCP. The sketch was 1.5 to 1.8 times as fast as we were, so that much can be had.
- **Eight lanes cost a starved machine twice the CPU of two:** 5 to 9 s/GB against 2.6 to 5.4. They also overflow its tunnel, with 5,000 resends a run where two lanes have none. Two lanes were faster by 21 and 27% in two rounds, and slower by 8% in one.
  The default should follow what limits a node, and not its number of cores.
- **The commit is no cost here.** It takes 14 ms after the last block.

## Harder traffic

Single runs, between the two longer ones above.

| Case | p50, slowest | The limit | Why |
|---|--:|--:|---|
| Ordinary memory | 2,892, 3,879 | 1,000 to 1,250 | The same tail. The library's memory took 2,544 and 2,853 beside it. |
| `alltoallv --skew`, 1 KiB on average | 1,457, 3,404 | 1,050 to 1,300 | One machine takes 249 MB at its own TCP rate. But a machine with 16 MB and a busy host was last in two steps of six, and lanes spend 33 s/GB, on 1% of resends. |

## Wrong guesses

- That machines would be busy, as on one machine. They are idle for 80% of a step.
- That the time from 90% to the last would show the tail. In an all-to-all it does not, and the bytes received over time do.

## Why do eight lanes lose there?

The question, written before the run. Shaped links on one machine do not show the loss: eight lanes take 551 ms and two take 587. Is it the 32 peers that eight lanes serve at once, their spinning, or their wake-ups?
One job on 64 machines changes those from step to step, so that the machines' drift cancels.

A trial build on other machines of the same kind, under the profile `light`, with nine steps of each variant. No block was wrong.

| Eight lanes | p50, ms | Range | Median ratio to the first row |
|---|--:|--:|--:|
| As they were | 2,460 | 1,590 to 4,070 | |
| They serve 8 peers at once | 2,250 | 1,510 to 3,220 | 0.88 |
| That, sending by reference | 2,127 | 1,720 to 3,260 | 0.89 |
| They never spin | 2,271 | 1,250 to 4,150 | 0.94 |
| **They never spin, and let arrivals gather for a sixteenth of a round trip before they wake** | **1,555** | 975 to 2,240 | **0.61** |
| That, with 8 peers at once | 1,519 | 1,170 to 2,260 | 0.62 |

The sketch took 1,656 and 1,649 ms before and after. Two lanes, in a job of their own, took 2,020 (1,760 to 2,560), and gained nothing from gathering.
**So it is the wake-ups.** Probably a virtual core that sleeps must wait for its host each time that it wakes, and the tunnel with it. That was not measured.

## The table at `1a5288d8`

The question, written before the run: do the naps, as they were built, give on 64 machines what the trial gave? Old and new take turns, both under `jitter`.

| ms | Round 1 | Round 2 | Round 3 |
|---|--:|--:|--:|
| The limit, at 93, 123 and 179 MB/s | 1,420 | 1,080 | 740 |
| `06143585`: p50, slowest of 8 steps | 2,604, 3,512 | 1,338, 2,106 | 1,455, 1,954 |
| **`1a5288d8`** | **1,412, 1,983** | **1,403, 1,827** | **1,270, 1,450** |
| That over the limit | 1.0 | 1.3 | 1.7 |
| The bare sketch | 1,538 | 945 | 1,042 |

| Round 2, ms until | Half of the machines | 90% | The last |
|---|--:|--:|--:|
| A machine knows that all have entered | 275 | 357 | 453 |
| It has received 95% of its bytes | 588 | 740 | 1,319 |
| All its blocks have landed | 1,333 | 1,396 | 1,448 |
| It has the commit | 1,459 | 1,465 | 1,472 |

The benchmark's p50 is the lower of its two middle steps, and these are their mean. Until 90% had their blocks, ranks had 1% of the cores, lanes 4%, tunnels and interrupts 10%, and the host took 9%. They waited 69% of the time for blocks, and 7% for the commit.
Two machines were last in five of the eight steps. They had the two slowest TCP rates, and their hosts took half of their cores' time. No block was wrong.

**The gain is less sure than in the trial.** The new p50 was 0.54, 1.05 and 0.87 of the old, and the slowest step 0.56, 0.87 and 0.74. The machines drift by more than that between two runs.

**What stands in the way.** The step is within twice the limit in each round, and is still the slowest machine's: nine in ten have 95% of their bytes after half of it. The sketch was 1.2 and 1.5 times as fast in two rounds, which is not explained.
These links carry a few Gbit/s at most, so they say nothing of a node that is bound by its cores. That is timed on one machine.
