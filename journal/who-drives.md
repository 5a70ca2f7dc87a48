# Who drives a step

## The problem

Lanes and ranks run [the same endpoint](blocks-are-puts.md), so either can move a step's blocks. A rank saves the hand-over to a
lane and receives straight into ordinary memory. A lane has one connection for each peer node, and goes on while ranks compute. All
members must choose alike, from what they all know.

## Both, with the same flow control

`--driver ranks` and `--driver lanes` still force either. Times are p50 in ms.

| Case | Ranks | Lanes |
|---|--:|--:|
| 4×8 with a core each, 8 KiB | 0.36 to 0.39 | 0.37 to 0.51 |
| The same, 64 KiB | 2.4 to 2.9 | 2.3 |
| The same, 1 MiB | 27.3 | 26.6 |
| The same, 256 KiB from `malloc` | 10 to 14 | 24 |
| Brinewave at 4×8, steps a second | about 500 | 643 to 661 |
| 4 machines × 8, 8 KiB | 17 to 25 | 20 to 27 |
| The same, 256 KiB | 389 to 463 | 307 to 408 |
| 8 machines × 8, 8 KiB | 23 to 25 | 21 to 24 |
| 16 machines × 8, 8 KiB | 47 to 58 | 51 to 55 |
| 32 machines × 8, 8 KiB | 136 | 98 to 108 |
| 32 machines × 16, 8 KiB | 495 | 325 to 410 |
| 64 machines × 8, 8 KiB | 371 | 186 to 222 |
| 64 machines × 16, 8 KiB | 1,703 | 640 to 833 |

## The rule

Ranks drive only where each has a core, a node's carriers have at most 64 connections, and the step is no plan on the library's memory.

- Ranks win clearly only with ordinary memory, which lanes must stage on both sides, and by a little with small blocks.
- A plan is made to overlap with computing. A rank's progress thread then competes with the computation for its core, and its carrier
  waits for neighbours. Whether memory is the library's is local knowledge, so the members agree on it when they make the plan.
- Between machines the two are level from 4×8, with 24 connections, to 16×8, with 120. Lanes win from 32×8, with 248. The bound of 64
  lies within that range.
- With large blocks between few machines the rule picks the worse driver. On one machine with ordinary memory it picks the far
  better one, and a call's members cannot know each other's memory.

## Making lanes as good for a small plan

Brinewave at 4×8, in steps a second. b249408 made 640 to 700, and 0.3.0 about 245.

| Lanes | Rate |
|---|--:|
| Each pair of ranks picks a lane | 427 |
| A rank's own lane takes all its blocks, where there are fewer than four peers for each lane | 490 |
| A rank's threads sleep while lanes carry its plan, and do not count as spinning | 643 to 661 |

## Wrong guesses

- **That lanes were slow at 64 KiB because of the hand-over.** They took 4.3 ms because waiting ranks spun on the cores that the lanes
  needed. Without that they take 2.3.
- **That striping by pair balances best.** It does, but each lane then reads every rank's blocks from another core's cache, and its
  trains are short.
