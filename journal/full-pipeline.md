# Why a full pipeline of puts was slow

## The problem

At commit b249408 a global fence after every 16 blocks beat even unfenced puts, by up to 1.6 times.
A stall cannot make puts faster unless the pipeline harms itself. `global-fence.md` had tried two
guesses and left one untested.

All figures are the p50 of a step in ms, with 8 KiB blocks, on one 32-core AMD EPYC. The machine's speed
drifted by up to 1.7 times between jobs, so compare within a row.

## First cause: flags break up trains

The batch changes two things: it stalls, and it puts 16 blocks before their 16 flags. `unfenced --batch 16`
does only the second. Single runs of b249408:

| | `unfenced` | `unfenced --batch 16` | `global-fence --batch 16` |
|---|---|---|---|
| 16×16 | 59.3 | 42.9 | 43.4 |

So the stall gained nothing. A train has one segment size and only its last datagram may be shorter. With
block and flag in turn, every train was one block and one flag, so there were seven times as many.

| Option | 16×16, `target-fence` | |
|---|---|---|
| One FIFO | 58.2 | |
| Small pieces wait for the end of their train | 45.3 | |
| For the end of a turn of three trains (kept) | 42.5 | |
| Several flags in one datagram | | Not built: a datagram carries one put. |
| Sorting in the socket, after numbering | | Not built: a fenced block that passed a flag would be held, and copied. |

A piece gets its number when it is launched, so the target sees no reordering. A block that is fenced from
a waiting flag launches the flags first. No piece waits for a later call: all go out in the same pass.

## Second cause: staging leaves the cache

A rank that never waits fills 2 MiB of staging in its time slice, and the lane reads it back from memory.

| Staging buffers of a rank | 384 | 64 | 32 | 16 | `global-fence --batch 16` |
|---|---|---|---|---|---|
| 16×16, separate jobs | 45.5, 43.6 | | 35.0 | 34.2 | 32.4, 36.2 |
| 8×16, in turn in one job, 24 rounds | 12.5 | 12.5 | 11.9 | 11.8 | 11.6 |

The second row is the one to trust: 5%. Now ranks that share a core share its L2 cache as their staging,
and at least 16 buffers each. A rank with a core of its own keeps all 384. A long path needs depth, so a
node may always have what 2 GB/s fill in its best round trip.

The first version took its share of L3 as well, and did nothing: this virtual machine reports 384 MiB.

## Smaller changes

| Change | Before, after | Kept |
|---|---|---|
| Streaming stores at the target, `put --no-copy` of 1 MiB at 4×8 | 33.1, 25.5 | Yes, for a burst beyond 512 KiB |
| The same for staged puts of 1 MiB, in separate sessions | 43.0, 31.9 | Yes |
| Streaming stores into staging: 16×16; 4×8 at 1 MiB | 43.6, 41.7; 31.9, 39.7 | No |
| Wake a rank only when its wait can end: 16×16; 4×16 | 38.8, 41.2; 4.34, 4.21 | Yes, with no gain shown here |
| Refill when all of a node's buffers are back, not half: 8×16 | 11.9, 12.0 | No |
| Lanes never spin on a crowded machine: 8×16 | 14.0 and 14.5, 14.2 and 15.6 | No |

Wake-ups were the wrong guess. The counted wake-up stays because a rank that computes beside its transfers
is now not rung at all, and a full rank refills in bursts.

Without spinning lanes the global fence of 16 rose from 11.9 and 12.5 to 15.8 and 16.8, so per-target fences
would then win. That would slow the rival and speed up nothing, and was not kept.

## What is still missed

The tables are in `docs/failures-at-scale.md`. The variants now take turns inside one job, since single runs
could not tell 5% from the drift.

- **Per-target fences tie with a global fence of 16 blocks or more**, and do not beat it. With 2 to 32 ranks a
  core, another rank always fills the stall, and both do the same work.
- **With a core each and a delay of 1 ms they are 1.8 times as fast as batches of 16**, not twice. At 32 ranks
  they need a round trip and a barrier, against three round trips and a barrier. That is 3 against 7 ms, and
  both take about 1 ms more, probably because ranks leave the barrier before the step a hop apart. Letting the
  target's vote confirm the flush, as for blocks, would save a hop. It was not built.
- **`bench put --no-copy` at 4×8 and 8 KiB takes 20% longer than the all-to-all**, not 15%. It has two
  barriers and waits for acknowledgments, where the collective has one vote. We did not profile the split.
