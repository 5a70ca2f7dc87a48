# A repeated step, with a core for each rank

Times are in µs, on `malloc`, with the profile `none`. *Zen 5* is eight cores of a virtual machine beside other work. *Zen 3* is a quiet one of 32 cores, with single runs.
A pair is aligned / free-running, and the latter includes filling and checking.

## Where a step goes

A clock at each part of a pass, for 8×1 with 8 KiB at radix 2 on Zen 5. The sketch takes 101, and MPI 105 to 119.

| Part | µs | Calls |
|---|--:|--:|
| Sending blocks, with their checksums | 55 to 60 | 7 |
| Sending votes and deposits | 40 | 5 |
| Reads that bring something | 20 to 24 | 12 datagrams |
| Checking and landing those | 7.5 | |
| The schedule | 2 to 3 | |
| The step's and the endpoint's own code | 9 | |
| Timers | 2 | 2 |
| Waiting | 12 to 35 | |
| Step | 161 to 172 | |

So three quarters are the kernel's, by the datagram, and [only fewer sends](cheaper-commit.md) can gain much. All of the library's own code is an eighth.
Staging beside the sends was not built: a rank is busy throughout, so it would only reorder the work. Spinning without a yield gained nothing that three runs could show.

## The cliff within a node

From 8 KiB a block, neighbours borrowed it. On Zen 3 a loan costs about 14 µs for a step and 7 for each block, where MPI's whole step takes 29 to 38.

| One node | Zen 3: copied | Lent | Open MPI | Zen 5: copied | Lent | Open MPI |
|---|--:|--:|--:|--:|--:|--:|
| 8 ranks, 8 KiB | 39 / 51 | 116 / 158 | 38 / 42 | 19 / 23 | 66 | 14 / 16 |
| 16 KiB | 120 to 234 / 136 | 113 / 162 | 143 / 183 | 34 / 41 | | 53 / 86 |
| 32 KiB | 262 / 262 | 152 / 234 | 94 / 156 | 52 / 58 | 106 / 178 | 76 / 127 |
| 64 KiB | 462 / 503 | 216 / 406 | 166 / 308 | 76 / 104 | 170 / 269 | 133 / 224 |
| 256 KiB | 1,726 / 1,837 | 779 / 1,609 | 554 / 1,034 | 527 / 582 | 457 / 853 | 622 / 839 |
| 1 MiB | | | | 2,267 / 4,718 | 2,937 / 3,628 | 2,785 / 4,877 |
| 32 ranks, 8 KiB | 466 / 615 | 346 / 657 | 344 / 373 | | | |
| 2 ranks, 8 KiB | 17 / 18 | 31 / 36 | 9 / 7 | | | |
| 2 ranks, 64 KiB | 69 / 67 | 44 / 67 | 58 / 76 | 14 / 20 | | 15 / 33 |

Neighbours now borrow only from 128 KiB in all, which is 18 KiB a block for 8 ranks and still 8 KiB from 17 ranks on.

**A step remains on Zen 5.** There a copy is two to three times as fast as a loan up to 1 MiB in all, so 20 KiB takes 81 where 16 KiB takes 35. MPI has the same step, at 16 KiB.
On Zen 3 a higher threshold would double the aligned time, probably since its cores share no cache. No fixed size suits both. The owner could time its own staging, and lend once that is slow. That was not built.
A sweep from 64 bytes to 4 MiB showed no other step. At 64 bytes a step takes 8 against MPI's 3: the vote passes through the leader.

## Kept schedules

A rank keeps the schedules of its last four all-to-alls, with up to 256 KiB of copies each. The next equal call only checks what may have changed: that each buffer is still allocated, on the host, out of other ranks' reach, and no second mapping of the other.
Four for the rank, and not one for each team, since a team transposes there and back, and a program may have thousands of teams.

| Zen 5, three runs in turn | Before | Kept |
|---|---|---|
| 1×8, 64 bytes | 9, 9, 9 | 8, 8, 7 |
| 1×8, 8 KiB | 17, 18, 17 | 16, 17, 17 |
| 1×8, 32 KiB | 103, 99, 98 | 101, 95, 93 |
| 2×4, 8 KiB | 58, 57, 59 | 60, 53, 60 |
| 2×4, 64 KiB | 277, 267, 276 | 258, 263, 260 |

Lent buffers gain most, as a new schedule asks Linux whether they are plain memory.

## The same clock on Zen 3

One rank's mean over the quicker three quarters of its steps, without the patch of the next section.

| | 32×1, 8 KiB | 8×4 in four teams, 8 KiB | That, 128 KiB | 4×8, 8 KiB | 4×8, 64 KiB |
|---|--:|--:|--:|--:|--:|
| Sending blocks | 346 | 87 | 758 | 208 | 1,374 |
| Sending votes | 122 | 66 | 78 | 0 | 0 |
| Lone acknowledgments | 0 | 0 | 5 | 0 | **231** |
| Reads that bring something | 125 | 40 | 286 | 54 | 533 |
| Checking and landing | 67 | 19 | 243 | 27 | 532 |
| Staging, and the start of each pass | 14 | 4 | 12 | **159** | 37 |
| Copies within the node | 2 | 5 | 37 | 43 | 320 |
| Schedule, step, endpoint and timers | 63 | 27 | 57 | 27 | 161 |
| Waiting | 254 | 49 | 189 | 183 | 686 |
| Step | 994 | 297 | 1,666 | 703 | 3,877 |

A pencil of 8 KiB has 13 sends where MPI has 7, which alone bounds it near 0.55 of MPI's speed. At 32×1 the measured hop still chose two wide rounds, 11 sends in place of 7. An earlier series had found radix 2 no faster there.
The sketch is no slower at 32×1 with one unconnected socket, timestamps and a header for each datagram, so our sockets are not the cause. At 64 KiB a rank sends 26 acknowledgments a step, which was not followed up.

| Three runs in turn | Radix 8, an early entry vote, loans from 8 KiB, no kept schedule | As built | Open MPI over TCP |
|---|---|---|---|
| 32×1, 8 KiB | 1,026, 1,059, 949 | 1,002, 1,002, 893 | The sketch: 750, 756, 696 |
| 8×4 in four teams, 8 KiB | 456, 420, 399 | 357, 369, 317 | 288, 195, 179 |
| That, 128 KiB | 2,011, 1,744, 2,063 | 1,854, 2,181, 1,942 | 1,776, 1,773, 1,740 |
| 16×2 in two teams, 32 KiB | 1,208, 4,285, 1,102 | 1,113, 1,231, 1,090 | |
| 4×8, 8 KiB | 764, 770, 737 | 992, 761, 696 | 741, 720, 660 |
| 1×8, 8 KiB | 125, 126, 123 | 44, 40, 42 | 42, 34, 37 |
| 64×16, 8 KiB, in ms, two runs | 627, 651 | 638, 615 | |

The host disturbed the first two runs.

## Carriers: a patch

[These three changes](patches/carriers.patch) are timed, and not yet on main. What remains is a full run of the tests, and a timing on Zen 5 and on shaped links.

**Each block has its own route.** A rank's blocks went all by carriers or all from itself, by their mean. With `--skew` the few large ones were so staged, and one carrier sent those of its whole node.
With the limit still at 48 KiB, `alltoallv --skew` at 4×8 went from 1,474, 1,497, 1,558 to 1,245, 1,191, 1,224 at a mean of 8 KiB, and from 5,778, 4,272, 4,935 to 3,471, 4,245, 3,249 at 24 KiB.
Even blocks take about 700 and 1,900. The hottest rank gets a third of all bytes, and one core must read them, so uneven blocks still cost more for each byte.

**The limit is 24 KiB.** 48 had been reasoned from the size of a train, and forgot the copy. **The carriers' copy is streamed** from 128 KiB on. By itself that took 4×8 with 8 KiB from 761 and 696 to 631 and 593, beside one disturbed run.
Within one node it gained nothing clear on Zen 3, and lost 8% on Zen 5. The carriers' case was not timed on Zen 5.

| Zen 3, two runs in turn | Before | With all three |
|---|---|---|
| 4×8, 8 KiB | 726, 725 | 602, 933 |
| The same, free-running | 778, 754 | 654, 667 |
| 4×8, 16 KiB | 1,346, 1,316 | 1,054, 1,068 |
| 4×8, 24 KiB | 1,897, 1,738 | 1,351, 1,283 |
| 4×8, 32 KiB, free-running | 3,173, 3,052 | 1,886, 2,046 |
| 8×4, 8 KiB | 819, 735 | 679, 702 |
| 8×4, 24 KiB | 1,900, 2,095 | 1,509, 1,537 |

The host disturbed a third run of both, by up to ten times.

**Wrong guess.** From the clock on Zen 5 I took staging for a minor cost. On Zen 3 it was a quarter of the step.
