# What the fixes since 0.5.0 cost

`landfall bench`, with all nodes on one otherwise idle machine of 32 AMD EPYC cores. `7ea058bb` and `44e7d76f` ran in turn, three times each.
Cells are p50 in ms, as the median and range of those runs. No block was wrong.

| Case | 0.5.0 | With the fixes |
|---|---|---|
| `alltoall`, 4×8, 8 KiB | 0.532 (0.511–0.555) | 0.523 (0.500–0.549) |
| `alltoall`, 4×8, 64 KiB | 3.57 (3.51–3.77) | 3.28 (3.20–3.30) |
| `alltoall`, 4×8, 256 KiB, `malloc` | 15.5 (14.7–16.0) | 14.9 (14.4–15.3) |
| `alltoall`, 4×8, 8 KiB, fabric over `tcp` | 0.912 (0.847–0.928) | 0.796 (0.780–0.875) |
| `alltoall`, 64×16, 8 KiB | 528 (528–536) | 509 (500–519) |
| `put`, 4×8, 8 KiB | 0.771 (0.766–0.776) | 0.778 (0.729–0.803) |
| `barrier`, 4×8 | 0.078 (0.069–0.086) | 0.074 (0.074–0.082) |
| `allreduce`, 4×8, 8 bytes | 0.080 (0.078–0.086) | 0.083 (0.080–0.091) |
| `allreduce`, 4×8, 256 bytes | 0.083 (0.081–0.091) | **0.104 (0.102–0.113)** |
| `allreduce`, 4×8, 1 KiB | 0.097 (0.094–0.142) | **0.236 (0.233–0.258)** |

Bold marks a range that lies wholly above the old one. That is the price of [sums that do not depend on the placement](bugs/resume-on-other-nodes-changes-bits.md).

OpenSHMEM's static variables are now [served by a thread of their PE](openshmem-statics.md). These are means in µs of one PE's loop in a job of 2×2 with `--network none`, from the same runs.

| Case | 0.5.0 | With the fixes |
|---|---|---|
| Fetching add, same node | 7.3 (6.9–7.9) | 5.8 (4.7–6.1) |
| Fetching add, other node | 20.8 (19.7–21.5) | **28.6 (27.0–29.9)** |
| Put of 1 MiB and quiet, same node | 548 (531–644) | 517 (428–812) |
| Put of 1 MiB and quiet, other node | 1,106 (687–1,170) | 868 (701–959) |

Not timed: several cards, which now have a socket each; ordinary memory where Linux refuses copies by pid; and the preload's smaller rounds.

## After the mends of the fabric's rings

The same, with `--network none`, for `5818766e`. The host was busier, most of all in the first pair of runs.

| Case | 0.5.0 | With the fixes |
|---|---|---|
| `alltoall`, 4×8, 8 KiB | 0.607 (0.582–0.679) | 0.645 (0.572–0.744) |
| `alltoall`, 4×8, 64 KiB | 3.73 (3.35–4.40) | 3.60 (3.53–3.66) |
| `alltoall`, 4×8, 256 KiB, `malloc` | 15.3 (14.5–16.8) | 16.0 (15.0–20.3) |
| `alltoall`, 4×8, 8 KiB, fabric over `tcp` | 0.843 (0.815–0.977) | 0.943 (0.905–0.960) |
| `alltoall`, 64×16, 8 KiB | 566 (541–612) | 543 (532–591) |
| `put`, 4×8, 8 KiB | 0.812 (0.746–0.979) | 0.752 (0.661–0.809) |
| `barrier`, 4×8 | 0.072 (0.059–0.073) | 0.066 (0.064–0.067) |
| `allreduce`, 4×8, 8 bytes | 0.071 (0.065–0.250) | 0.069 (0.069–0.072) |
| `allreduce`, 4×8, 256 bytes | 0.067 (0.066–0.098) | 0.095 (0.089–0.102) |
| `allreduce`, 4×8, 1 KiB | 0.093 (0.091–0.093) | **0.153 (0.144–0.155)** |
