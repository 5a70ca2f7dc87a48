# Programs that we did not write

2DECOMP&FFT, ecTrans and CaNS ran on Open MPI 4.1 over TCP, with and without the preload, as 4×4 on 16 cores. Other work ran on
the machine's other cores. Each gave the same result either way: 2DECOMP's own check, ecTrans's error norms, and the bytes of CaNS's field.

| ms a step, alternating runs | MPI | Preloaded, `61ec7c2` | MPI | Preloaded, `a1da986` |
|---|---|---|---|---|
| CaNS, a vortex on 256×256×128 | 174, 167, 166 | 314, 315, 312 | 175, 188 | 185, 193 |
| ecTrans, T159, 60 levels | 138, 129, 135 | 194, 194, 188 | 144, 132 | 139, 143 |
| 2DECOMP's four transposes of 256³ | 20.6, 21.1, 21.1 | 27.4, 23.9, 22.4 | 20.1, 19.8 | 29.1, 22.0 |

## The model's own loops were slower

The guess was that lanes or our waiting took the ranks' cores. A profile showed otherwise: CaNS's momentum loop, which calls nothing, had 10,511 samples
with the preload and 4,474 without. On one node there was no difference, and with one rank a node there was. 0.4.1 had it too.

So it came with the datagrams. ISA-L 2.30's CRC for AVX-512 returns without `vzeroupper`, and `xgetbv` shows the upper halves in use afterwards. Code that is built for
plain x86-64 then runs at under half its speed on this processor, until something else clears them. Our benchmarks never saw it, since they do not compute, or are built for AVX.

`VectorStateGuard` clears them after each call of ISA-L in a rank or an engine. A newer ISA-L was no option, since the distribution chooses that.

## What is left

The preload is now about level with MPI on the two models, and not ahead. 2DECOMP's transposes between nodes are the largest gap. We first took those for the ones within a node, and blamed the streaming
of the rank's own block. Both guesses were wrong. These are ms for the two transposes between nodes, in four runs in turn at 4×4, beside builds:

| Way | ms |
|---|---|
| MPI | 14.4, 14.5, 13.3, 13.7 |
| Preloaded, with a fence after each datagram | 16.5, 16.9, 15.9, 14.9 |
| **Without those fences** | 16.6, 15.4, 14.4, 15.6 |
| Without streaming stores | 16.3, 16.4, 16.9, 18.8 |
| That, [receiving straight into the target](turns.md#what-lost) | 16.5, 15.4, 17.1, 16.2 |

In a profile, our copies and checksums take as long as MPI's copies. The rest is probably waiting: the program reports the mean over its ranks, and our call ends with the team's slowest.
At 8×16 on 16 cores, all four transposes took 29.4 ms before [turns](turns.md) and 21.7 with them, against MPI's 17.5, in single runs.
