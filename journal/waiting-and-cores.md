# How threads wait, and where they run

The baseline for all speed work is `v0.1.0`, commit `cfb8317c80eb810289a8d249ac514a702b87cd01`.

## The problem

The first working step took 1.6 to 1.9 ms at 4×8 and 8 KiB, against 0.5 to 0.7 ms for Open MPI. The
phase times put half of it in ready and commit, which move no data. At 16×16 a profile showed the cores
a third idle. A step wakes a thread about six times in a row, and waking one on an idle virtual core
costs 100 µs or more.

All figures are p50 / p99 in ms on one 32-core virtual machine, single runs unless a range is given.
The machine drifts by 30% within minutes, so compare only within a table.

## Spinning

| 4×8, 8 KiB; ranks and lanes bound to cores | p50 |
|---|---|
| Nobody spins | 2.03 |
| Only ranks spin | 1.00 |
| Ranks and lanes, not control | 0.89 |
| All spin for 200 to 500 µs | 0.86 |
| All spin for 2 ms | 0.50 |

A spin shorter than the gap between two steps is nearly worthless, so it is 3 ms. A spin is
`sched_yield`, since a rank and a lane share each core. Heartbeats do not start one, or an idle engine
would never sleep. Lanes also spin at two to a core: 375 against 441 ms at 64×16.

## Placement

| 4×8 | 8 KiB | 64 KiB | 8 KiB beside one foreign busy process |
|---|---|---|---|
| Left to the scheduler | 0.63–0.78 / 1.1–1.3 | 5.5–5.6 / 8–9 | 0.70–0.80 / 1.2–1.4 |
| Ranks and lanes bound (commit `30dff0d`) | 0.47–0.50 / 2.6–16 | 3.0–4.1 / 11–16 | **6.7** / 28 |
| Lanes bound, let go when late | 0.60 / 4.0 | 3.7 / 6.8 | 0.60 / 7.9 |
| Lanes sent home, never resting | 0.55 / 4.4 | 2.8 / 7.5 | **4.6** / 25 |
| Lanes sent home, resting when late | 0.56 / 1.0 | 5.0 / 8.4 | 0.68 / 2.6 |

Left alone, the scheduler cannot tell a busy lane from a spinning rank, and puts two lanes on one core.
Binding cures that, and was committed. It was a trap: with one other process on the machine, the
threads bound beside it lose a time slice at each yield, and the whole job waits for them. Being
`nice 19` did not make that process harmless, probably because it was in another scheduling group.

Chosen: a **home core**. A thread moves there when it has work, and keeps its affinity, so it can be
moved away. If it twice finds work more than 1.5 ms after it was rung, it *rests*: it sleeps instead of
spinning and stays where the scheduler puts it, for 0.1 s, and up to 5 s if that recurs.

Three refinements, each measured against the one before:

| | 4×8, 8 KiB | 4×8, 64 KiB |
|---|---|---|
| Lateness counted from the ring, not from the yield | 0.52–0.58 | 2.4, from 2.8–5.0 |
| Homes for ranks too | 0.47, from 0.50–0.53 | 1.9–2.2, from 2.4 |
| Control at home with its node's lane 0 | no change seen | 1.9–2.0, from 2.0–2.3 |

Before the last, a control thread sat behind another node's busy lane, and ready took 0.35 ms, not 0.1.

## On a crowded machine

`faults.far_target` failed at a load of 150: a near flush took 68 ms. On 8 cores shared with 32 busy
loops it took 15 to 18 ms, and 0.3 to 0.4 with spinning off. Threads seldom rested, for three reasons:
a datagram rings no bell, a flush finds no work but its own end, and two late finds lay over 0.1 s apart.

| Counted as late | That flush | Idle machine, 4×8, 8 KiB: `alltoall`, `put` (ms) |
|---|---|---|
| Only after a ring | 15–18 ms | 0.30–0.42, 0.34–0.43 (8 runs) |
| One or two of the three mended | 4–15 ms | not run |
| All three, always | 0.3–3.5 ms | in 4 runs, one of 6.3 and one of 11.9; perhaps resting after stalls of the host |
| **All three, if under 8 prompt finds lie between** | 0.5–3.8 ms | 0.29–0.36, 0.36–0.45 (8 runs) |

The median of `put` rose from 0.38 to 0.42 ms, which eight runs cannot tell from noise.

## What failed

- Resting by the *share* of long yields never triggered: a step has hundreds of short ones.
- A 100 µs scheduler slice for the engine (`sched_setattr`): 0.75 against 0.60 ms.
- A lane that yields after each pass while its step is not ready: no change seen.
- Twice a profile blamed `_raw_spin_unlock_irqrestore`, at 12% and 25%, and the guess was wake-ups.
  Both times the call graph showed the heaps being freed at exit. A nap that spared ranks the
  wake-up for each put was built on that wrong guess, and gained 2 to 8%.

## What is left

At 4×8 and 8 KiB the default profile's delay of up to 200 µs is on every step's critical path, since
about eight of its 768 datagrams are delayed. No waiting policy can hide that in a step of 0.4 ms.
