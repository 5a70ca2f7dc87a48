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
