# Many teams at once

A pencil transpose has many teams at once, each with one rank on every node. Unless stated, a time is the p50 in ms of the slowest rank, with
16 such teams on ordinary memory, and each node is a network namespace. *Quiet* is an AMD EPYC virtual machine of 32 cores that ran nothing else,
with three runs in turn. *Shared* is half of such a machine beside builds, with single runs. Compare only within a row.

## The problem

At 16×16 with 8 KiB, 0.4.1 took 15.8 ms and Open MPI 3.1. Two thirds of all processor time were in the ranks, which move no block between nodes.
Every rank was a leader. Each sent six votes, and six more to confirm them, since other teams' blocks were always beside its own.

**The least that the promises need.** P5 wants each rank alive after the last entry, so a rank must run once to vote and once to return. P6 wants
the confirmation. That makes four rounds at 16 nodes, which could be 12 sends a node if all teams kept pace. The blocks need 45 full trains, and
about 2.7 ms at the rate of the world's all-to-all on the same memory.

| For one node and step, with the loop's two barriers of the world | Before | With the teller |
|---|--:|--:|
| Blocks, and sends that begin with one | 240 in 84 | 240 in 86 |
| Votes and deposits, and sends that begin with one | 209 in 209 | 208 in 82 |
| Asks, notices and lone acknowledgments | 9 | 6 |
| Calls of `recvmmsg` | 431 | 167 |
| Sleeps of the ranks, which need 64 | 187 | 76 |
| Sleeps of the engine | 16 | 30 |
| Processor ms of the ranks, and of the engine | 11.8 and 3.5 | 5.2 and 5.1 |

No function stood out. A rank's turn on a core costs about 60 µs, probably because it finds its caches cold.

## 1. A lane runs the ballots

`6354e87`. The leader hands its node's sum to the teller in lane 0, which runs the same `Ballot` as a leader would. The rank still casts its own vote.

| Shared | Before | Teller |
|---|--:|--:|
| 16×16, 8 KiB | 14.1 | 9.3 |
| 16×16, 64 KiB | 44.1 | 33.4 |
| 8×2 in two teams with a core each, 128 KiB, `--driver lanes` | 1.10 | 1.21 |

So a team that ranks drive keeps its votes, and so does a team of whole nodes, which has nobody to share a train with.

- Each vote is still a datagram of its own. The teller only sorts those of a pass by node, and the kernel's offload does the rest.
- In 1,000 seeds each of 32 suites, with a teller for every team but the world, the simulator found only the known bugs: 1,219 times, against 1,213 without.
  That draft also moved three one-seed tests from one known bug to another. Their nodes have one rank each, so the final rule leaves them alone.
- The first version mapped a slot like a buffer, which took up to 32 MiB of addresses a rank, and failed under `ulimit -v`.

## 2. Ranks on shared cores yield

`8993d30` has the first variants behind switches, and the commit "Try other homes and rests for ranks that yield" the later ones.

| Quiet | Sleep at once | Watch the bell between yields, on a home core | **That, with a rest after a wait of 10 ms** |
|---|--:|--:|--:|
| 16×16, 8 KiB | 9.1, 8.1, 7.9 | 6.7, 6.2, 6.4 | 7.0, 6.6, 6.7 |
| That beside two busy processes | 14.8, 12.7, 14.2 | 18.8, 19.4, 18.5 (another series) | 14.3, 13.4, 14.6 |
| 16×16, 64 KiB | 26.2, 27.9, 26.4 (another series) | 26.4, 24.3, 29.5 | 26.3, 26.1, 27.1 |
| The world at 8×16, 8 KiB | 15.0, 12.3, 12.7 | 11.1, 11.2, 10.9 | 13.5, 12.1, 12.0 |
| The world at 16×16, 8 KiB | 40.7, 39.1, 38.6 (another series) | 40.4, 39.6, 37.0 | 37.6, 36.8, 36.7 |

The last column gives up some gain so as to lose nowhere. Small steps gain most: without the rest, on the shared machine, one node of 64 ranks went from 2.3 to 0.44 ms.

These lost:

- A whole pass between yields, as with a core each: 7.3 against 4.1 ms on one node of 128 ranks.
- Yielding where lanes outnumber the cores: 22.9 against 16.1 ms at 16×16, shared and disturbed. So ranks yield only where lanes spin.
- No home cores for the lanes: 7.9 to 8.4 against 6.3 to 8.2. Lanes that go home but do not spin: 9.3 against 2.0 at 8×16, shared.
- Beside busy processes, neither a rest after any long yield nor one rest for a whole node changed anything.

## 3. Large blocks go from rank to rank

`0a37e63`. A lane copies ordinary memory twice more than a rank does, which was a quarter of all processor time at 64 KiB.

| Both with the teller | Lanes | Ranks |
|---|--:|--:|
| 16×16, 8 KiB, quiet, one run | 8.3 | 9.5 |
| 16×16, 64 KiB, quiet | 32.1, 25.7, 27.1 | 26.3, 26.1, 27.1 |
| 8×16, 128 KiB, shared | 14.2 | 9.0 |
| The same on private memory | 9.0 | 9.1 |
| 8×16, 256 KiB, quiet | 27.0, 22.1, 24.9 | 22.5, 20.6, 22.2 |
| 64×16, 32 KiB, shared | 342 | 607 |

Members of an `alltoallv` do not know each other's sizes, but both ends of a block know its size. So the choice is made for each block, and one step may have both movers.

## Both drivers stay

| The world with a core for each rank, quiet | Ranks | Lanes |
|---|--:|--:|
| 4×8, 8 KiB, private | 0.62, 0.59, 0.55 | 0.67, 0.63, 0.66 |
| 16×2, 8 KiB, private | 0.93, 0.93, 0.92 | 0.97, 0.94, 0.94 |
| 4×8, 64 KiB, private | 3.8, 3.8, 3.8 | 4.2, 4.0, 3.5 |
| 4×8, 1 MiB, private | 57, 54, 54 | 64, 56, 60 |
| 4×8, 8 KiB, ordinary | 0.76, 0.79, 0.75 | 0.97, 0.91, 0.87 |
| 4×8, 256 KiB, ordinary | 16.8, 16.4, 14.7 | 20.9, 21.5, 19.9 |
| 8×4 in four teams, 128 KiB, ordinary; a third run was disturbed | 2.15, 2.22 | 3.37, 3.28 |

Ranks win these, and lanes win large jobs and [plans](who-drives.md).

## What was left

[Turns](turns.md) followed, and lowered the size from which ranks drive.

| Quiet | 0.4.1 | Now | Aim |
|---|--:|--:|--:|
| 16×16, 8 KiB | 15.8 | 6.7 | 5.2 |
| 16×16, 64 KiB | 42.3 | 26.3 | 17.5 |
| 64×16, 32 KiB | 346 | 260, 265 | 149 |
| Rows and columns of 8×16 on six cores, preloaded, over plain Open MPI's time | 1.9 with the teller alone | 1.5 | 1.2 |

The figures of 0.4.1 are from another series.

- At 64×16, votes no longer matter. `process_vm_readv` and `process_vm_writev` take 26% of the processor time, sends 24%, receives 7% and the lanes' own code 13%.
  A node makes 1,963 sends for its 1,008 blocks, and 470 of those begin with an ask or a notice. An early entry vote could tell that all regions are open. That was not built.
- A rank that drives still checksums each byte twice and copies it once more than MPI over TCP does.

## Wrong guesses

- **That the confirmation was the cost to attack.** Leaving it out, which breaks P6, gave 6.2 against 6.8 ms, and 2.07 against 2.15 at 8×4.
- **That fewer rounds would help.** With `--radix 16` a step took 9.3 against 6.8 ms.
- **That a lane could vote for its rank.** It would vouch for a paused one, which P5 forbids.
