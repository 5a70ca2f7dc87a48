# The tree: its shape, its radix, and waiting for it

This is about the engine-driven step, up to 6d22acf. [The step protocol](step-protocol.md) replaced it.

## The problem

A step needs two agreements: that every receive area is free and the arguments match, and that every
block has landed. A counter that all ranks bump would send 1,024 messages to one place.

## Two levels

Ranks vote to their engine through shared memory, and only engines form the k-nomial tree. So 64×16
is a tree of 64, two edges deep at radix 8, and no edge waits for a rank to be scheduled. Parent and
children follow from a node's position, so a new team needs no set-up. The same votes carry the
arguments and small reductions. A 4×8 barrier takes about 0.05 ms.

All figures are p50 in ms, on one 32-core AMD EPYC, on `5675f2a`, with no wrong block.

## Radix

`landfall bench barrier --radix K`, two runs. An earlier round, under other load, is left out: it was
up to five times slower. At 16 nodes, radix 64 is the same tree as 16.

| Barrier | Delay | 2 | 4 | 8 | 16 | 64 |
|---|---|---|---|---|---|---|
| 16×16 | 0 | 0.98–1.13 | 0.85–0.87 | 0.82–0.92 | **0.62–0.67** | |
| 64×4 | 0 | 1.89 | 1.54–1.61 | **1.51–1.56** | 1.77–1.85 | 2.31–2.66 |
| 256×1 | 0 | 4.1–4.2 | 3.8–7.1 | 3.8–4.0 | 3.7–4.0 | 4.9 |
| 16×16 | 1 ms | 9.1–9.8 | 5.0–5.1 | 5.1–5.3 | **2.9–3.1** | |
| 64×4 | 1 ms | 14.3 | 8.0–8.1 | 5.8–6.0 | 6.1–6.4 | **5.1–5.2** |
| 256×1 | 1 ms | 19.0–19.5 | 11.0 | 9.1–12.2 | 8.1–12.3 | 8.0–10.6 |
| Messages to the root, 256×1 | | 8 | 12 | 17 | 30 | 66 |

The all-to-all of 8 KiB had one run of five steps a cell, so it shows only large effects. The starred
cells are far beyond what their barriers explain, and were probably hit by other work.

| All-to-all | Delay | 2 | 4 | 8 | 16 | 64 |
|---|---|---|---|---|---|---|
| 16×16 | 0 | 71* | 65* | 22 | 20 | |
| 64×4 | 0 | 29 | 32 | 32 | 28 | 32 |
| 256×1 | 0 | 133 | 134 | 155 | 152 | 275* |
| 16×16 | 1 ms | 44 | 37 | 37 | 29 | |
| 64×4 | 1 ms | 70 | 68 | 56 | 56 | 49 |
| 256×1 | 1 ms | 197 | 184 | 162 | 162 | 161 |

With delay, a barrier costs two delays for each level, so depth decides. Without, a flat tree of 64
loses to the root's own work. Radix 8 is the best or near it at 64 and 256 nodes. At 16 nodes it loses
to 16, which saves a level.

## Readiness granted directly

On four separate machines, with a 3 ms round trip and links of 0.77 Gbit/s, a 4×8 step of 8 KiB took
26 ms: ready 3.2, transfer 17, commit 6.5. And while one rank is late, nothing moves at all.

In the rival (`1a9ddb4`, reverted), a node whose ranks have all entered tells every other node, with
its arguments. Ranks with the same arguments send to it at once. The ready tree still runs, to find
mismatches. Three alternating runs at 8 KiB, in order; starred ones were hit by other work. The late
rank sleeps 1 ms, or 20 ms at 16×16, and that is part of the time (`late-rank`, in the rival's commit).

| Case | Layout | Ready tree (kept) | Direct grants |
|---|---|---|---|
| Default | 4×8 | 0.43, 0.42, 12.2* | 0.40, 0.44, 12.7* |
| | 8×4 | 0.58, 0.42, 12.4* | 0.51, 0.45, 11.4* |
| | 16×16 | 24.9, 21.0, 23.8 | 25.2, 22.5, 23.3 |
| `delay=1ms` | 4×8 | 7.5, 7.5, 22.6* | **6.0, 5.6**, 17.2* |
| | 8×4 | 6.9, 6.9, 15.2* | **5.9, 5.9**, 17.6* |
| | 16×16 | 36.1, 76.5*, 36.5 | **33.9**, 75.4*, **31.7** |
| One late rank | 4×8 | 1.53, 1.48, 12.1* | **1.36, 1.35**, 15.6* |
| | 8×4 | 1.57, 1.54, 10.4* | **1.37, 1.36**, 12.1* |
| | 16×16 | 43.9, 75.3*, 44.2 | **29.8**, 61.2*, **27.4** |

Grants gain nothing when ranks arrive together on a fast network. They save 6 to 24% with delay, and
hid three quarters of a straggler's 20 ms. They have three costs:

- **Control traffic grows with the nodes.** Every engine receives N − 1 more messages a step. The
  busiest went from 6 to 9 at 4 nodes, 14 to 21 at 8, and 16 to 31 at 16. At 256 it would go from 34 to 289.
- **A mismatched step writes.** Nodes that agree with each other have sent before the tree finds the
  dissenter, and the simulator reported changed receive areas at once. The error must also wait for a
  second vote, so that nothing lands after it. With its judge told that such blocks are undefined, the
  rival passed 1,600 schedules.
- **Uneven sizes gain nothing.** Only the tree's sum can check them, so they still wait for it.

## Choice

The ready tree. It keeps control traffic logarithmic and a mismatch harmless. A model that repeats its
step can already take the ready phase off its path, by calling its plan's `release()` early.
