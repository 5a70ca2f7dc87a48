# Where a fence holds data

## The problem

The network reorders, and `fence(t)` must neither wait nor slow another target. So somebody must hold
the puts behind a fence until those in front have landed.

## Options

| | At the target (kept) | At the source (`2c3a77c`, reverted) |
|---|---|---|
| A fenced put | Is sent at once, flagged `ordered` | Waits in the lane until the pair's earlier cells are acknowledged |
| State | None for each pair in the lane | A count and a queue for each pair |
| Signals | The same flag | Still need the flag: two mechanisms |
| Price | Early datagrams are copied, and wait on other pairs' losses in their channel | A round trip for each fence |

Holding at the target was built first, because one mechanism then serves both signals and fences.
The rival passed 1,600 simulated schedules, and no run below had a wrong block.

## Figures

Step p50 in ms at 8 KiB, on one 32-core AMD EPYC, both on `5675f2a`. Each cell has three alternating
runs, in order. Other work on the machine hit the third runs of `target-fence`, on both sides.

- `failures-at-scale target-fence`: a block, a fence and a flag to every rank, so one fence a pair.
- `fence-chain`, in the rival's commit: 32 puts over the same bytes of one target, with fences between.

| Workload | Network | At the target | At the source |
|---|---|---|---|
| Chain, 2×1 | default | **0.17, 0.20, 0.18** | 0.74, 0.71, 0.78 |
| | `delay=250us` | **0.79, 0.78, 0.62** | 16.5, 16.4, 16.4 |
| | `loss=1%` | **0.22, 0.37, 0.36** | 1.51, 1.66, 1.67 |
| `target-fence`, 4×8 | default | 0.48, 0.55, 8.2 | 0.49, 0.48, 11.2 |
| | `delay=250us` | **2.13, 2.07, 15.1** | 2.36, 2.34, 18.6 |
| | `loss=1%` | 2.21, 2.31, 12.3 | **2.02, 2.22, 11.6** |
| `target-fence`, 16×16 | default | 51.4, 50.6, 91.1 | **47.5, 45.1, 80.0** |
| | `delay=250us` | 55.7, 53.3, 96.8 | **50.0, 49.9, 83.6** |
| | `loss=1%` | 73.5, 127.1, 107.5 | **64.3, 54.8, 79.9** |

## Choice

The target. Its worst case is mild and the source's has no bound: a chain is 4 times slower on
loopback and 21 times slower with a round trip of 0.5 ms, and that grows with the distance.

The target does not win everywhere. With 256 ranks the source was 6 to 14% faster in every round, and
13 to 57% under loss. Each rank then has 255 other pairs to serve while one waits, so the round trip
is hidden. We did not separate the possible causes: the copies, the waiting on other pairs' losses,
and flags that break up trains of blocks. A lane that holds at the source only while it has other
work might get both gains. It was not built.
