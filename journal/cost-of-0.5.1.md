# What the fixes since 0.5.0 cost

`landfall bench`, with all nodes on one otherwise idle machine of 32 AMD EPYC cores. `7ea058bb` and `c71c6160` ran in turn, three times each.
Cells are p50 in ms, as the median and range of those runs. No block was wrong.

| Case | 0.5.0 | With the fixes |
|---|---|---|
| `alltoall`, 4×8, 8 KiB | 0.598 (0.525–0.610) | 0.536 (0.514–0.575) |
| `alltoall`, 4×8, 64 KiB | 4.14 (3.98–4.38) | 3.88 (3.71–4.00) |
| `alltoall`, 4×8, 256 KiB, `malloc` | 16.4 (15.3–16.6) | 16.1 (15.4–17.0) |
| `alltoall`, 4×8, 8 KiB, fabric over `tcp` | 0.898 (0.858–0.977) | 0.894 (0.858–0.916) |
| `alltoall`, 64×16, 8 KiB | 550 (533–556) | 542 (538–568) |
| `barrier`, 4×8 | 0.090 (0.071–0.091) | 0.076 (0.070–0.078) |
| `allreduce`, 4×8, 8 bytes | 0.095 (0.082–0.107) | 0.083 (0.073–0.085) |
| `allreduce`, 4×8, 256 bytes | 0.092 (0.087–0.116) | 0.099 (0.097–0.105) |
| `allreduce`, 4×8, 1 KiB | 0.107 (0.091–0.136) | **0.230 (0.220–0.233)** |

Only the last ranges do not overlap. That is the price of [sums that do not depend on the placement](bugs/resume-on-other-nodes-changes-bits.md).

Not timed: several cards, which now have a socket each; ordinary memory where Linux refuses copies by pid; and the preload's smaller rounds.
