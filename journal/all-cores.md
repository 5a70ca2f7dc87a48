# A lane for each core

## The problem

A node of 16 cores had four lanes, and they needed 42 ms for Brinewave's 132 MB each way. MPI needs 25. A lane costs about
1.3 ns for each byte that it sends and takes, kernel included, so the step is 168 ms of work: 42 ms on four cores. Sixteen would need 10.5, but the
ranks copy as much again within the node, and memory is then the limit. The bare sketch takes 20 to 23 ms.

A quarter of the cores had been [a trade](sixty-four-machines.md): on tunnelled links more lanes were slower.

## The question for separate machines

Which part costs there: the spinning, the connections, or the bytes in flight? Veth has no tunnel that competes for cores, so only
machines can tell. Twenty of 8 cores gave one job with few peers and one with many. `03066f4` has a switch for each part.

p50 in ms of three alternating runs. These links drift by 2× within a minute, so the counts say more than the times.

| | 16×16, 8 KiB | Packets from a node | CPU ticks | Resent at 4×8, 64 KiB |
|---|---|--:|--:|---|
| Two lanes | 228, 151, 119 | 8,100 | 424 | 0, 0, 24 |
| Eight | 196, 155, 203 | 12,800 | 873 | 636, 437, 554 |
| Eight, no spinning | 177, 164, 224 | 12,500 | 298 | 515, 460, 623 |
| Eight, dealt by peer | 195, 177, 167 | 8,300 | 709 | 329, 246, 366 |
| Both | 137, 140, 157 | 8,200 | 270 | 328, 163, 285 |
| Both, and 4 MiB out from the node, not 8 | 128, 218, 145 | 8,100 | 242 | 2, 1, 0 |
| Both, and 2 MiB | 147, 224, 174 | 8,100 | 250 | 0, 0, 0 |

So all three cost. The same switches where each node has cores of its own and a fast link, as medians of three:

| | A quarter | All | Dealt by peer | And no spinning | Dealt, with 256 KiB a lane |
|---|--:|--:|--:|--:|--:|
| 2×16, 512 KiB | 43.4 | 26.6 | 26.1 | 28.6 | 25.8 |
| 4×8, 8 KiB | 1.16 | 0.64 | 0.71 | 1.08 | 0.74 |
| 4×16, 64 KiB | 29.4 | 16.7 | 16.3 | 17.5 | 17.0 |
| 8×16, 8 KiB | 13.9 | 10.9 | 12.6 | 14.0 | 11.2 |

There, spinning gains. And a small fixed flight costs puts dearly, which have no trading: 256 KiB at 2×8 took 2.8, 3.8 and 7.8 ms
with 1 MiB, 512 KiB and 256 KiB a lane. So neither can be fixed for all networks.

## Choice

- A lane for each core, up to 16 (`9ab370e`).
- `LaneChoice` gives a lane whole peers while all can have one, and cuts the rest up by rank. A node then has fewer connections than peers and lanes together.
  The old rule had every lane talk to every peer below four peers a lane, which was the cliff at 16 lanes and 63 peers.
- A lane whose last round mostly queued for over 1 ms in the network, or was lossy, is **link-bound**. It sleeps instead of spinning, and keeps to its
  share of 4 MiB. The lane measures that itself, so no setting or link speed is needed.
- With up to three peers a rank keeps its own lane (`3939cc4`). Dealing had cost Brinewave at 4×8 a tenth, 1.79 to 1.96 ms.

A wrong guess was that the number of *working* lanes would have to change with the load. An idle lane that sleeps and has no connection of its own costs nearly nothing.

| Before and after `9ab370e`, median (range) of three | Before | After |
|---|---|---|
| 2×16, 512 KiB, MTU 9,000 | 41.5 (40.0–43.8) | 21.6 (21.5–22.6) |
| The same, MTU 1,500 | 47.3 (38.6–49.3) | 25.0 (22.6–25.3) |
| 3×10, 200,000 bytes | 21.5 (21.0–22.0) | 11.3 (11.2–11.3) |
| 2×16, 64 bytes | 0.288 (0.283–0.322) | 0.279 (0.273–0.279) |
| 4×8, 64 KiB, 10 Gbit/s | 11.7 (11.5–11.7) | 11.3 (11.3–11.4) |
| 4×8, 32 KiB, 2 Gbit/s behind 128 KiB | 27.1 (27.0–27.3) | 26.4 (26.0–27.7) |
| Brinewave, which computes beside its plans: 4×8, 8 KiB | 2.51 (2.44–2.54) | 1.97 (1.96–1.99) |
| The same: 2×16, 128 KiB | 38.1 (37.4–39.2) | 35.1 (34.8–35.3) |
| 16 pencil teams, 4×16 on 8 cores a node, 64 KiB, before `3939cc4` | 4.23 (3.94–4.43) | **6.67** (6.54–6.78) |
| 64×16 on one machine, which keeps two lanes | 520 (513–534) | 522 (521–523) |

On a second set of machines, with seven alternating runs, it was level with two lanes within the drift: 16×16 took 321 (262–340) against 301 (244–335),
4×8 16.6 (12.8–36.5) against 14.4 (12.1–28.3), and 4×8 at 64 KiB 66 (46–115) against 58 (46–115). **All three medians are worse**, by 7 to 15%.
The last case also resent 0.5%, where two lanes resent nothing. A window now halves on its way down to the share, where it shrank by an eighth. That has not been run between machines.

## The job's cores, and the card's

Ranks that were bound apart used to leave the engine every CPU, also those of other jobs. It now keeps to the ranks' CPUs, and among those to the card's NUMA node if
each lane has a core there. No machine here has two NUMA nodes, so that rule is tested, and not timed.
