# Memory that follows use

## The problem

A rank's private area was one mapping of 8 GiB or more, and since ranks read their neighbours, every
process of a node mapped all of them.

| Seen with | What happened |
|---|---|
| valgrind's leak check, with the area capped at 1 GiB | 1,087 MiB resident in a program that only joins |
| `ulimit -v` | The area shrank to a quarter of the limit over the node's ranks, and jobs still died at random |
| 50,000 live blocks | Each allocation walked all of them |
| Freeing 1 GiB | Nothing went back |

## Mapping

Addresses must stay valid once handed out, and a rank's descriptors must not grow with its node.
The first four options were reasoned about, not built.

| Option | Why not |
|---|---|
| Reserve addresses with `PROT_NONE`, and open them as used | Cures valgrind, but `ulimit -v` counts the reservation. |
| Keep each neighbour's descriptor | Up to 512 a rank. |
| Fetch it through `/proc` or `pidfd_getfd` | Needs ptrace rights, which ranks in containers of their own lack. |
| One file for a node | `fallocate` holds the file's lock, so all ranks would reserve in turn. |
| **Hold one page of each area, and grow mappings from it with `mremap`** | Chosen. It needs no descriptor, and valgrind 3.19 follows it. |

Pieces are rounded to cells that grow with the offset, four to each doubling. So 1,000 MiB take under
40 mappings, and the lookup is one table entry. Cells were first counted from the start of the file.
Behind a heap of 4 GiB the first private byte would then have mapped 1 GiB, so each area has its own.

Valgrind's peak is now 134 MiB. `landfall bench alltoall` at 4×8 without a network profile took 0.26
to 0.29 ms a step, against 0.28 to 0.39 before (three runs each, 32 cores).

If a neighbour's memory cannot be mapped in the middle of a step, an exception would leave the step
half updated. The view is empty instead, which no step can commit on, and the rank aborts the job.

## Giving back

The library takes scratch space of one size in every step, so returning all that is freed would add
a system call and page faults to each. A fixed budget fails for scratch larger than the budget. So
what the program frees goes back beyond 32 MiB, and scratch goes back by age. The ageing runs at
the end of a step, not in the progress thread, where freeing many GiB would delay heartbeats.

## Finding room

All ranks must agree on the lowest free offset, which rules out size classes. Gaps lie in a balanced
tree that notes the most room below each node. One figure a node is not enough: blocks aligned to a
page leave gaps that are large but useless, so there is one for each alignment.

`live-objects` at 2×2, on a busy machine, in µs:

| Alive | Make one | A step | Free one |
|---|---|---|---|
| 50,000 and 500,000 private buffers | 0.5, 0.6 | 66, 71 | 0.4, 0.4 |
| 2,000 and 20,000 symmetric buffers | 109, 105 | 69, 69 | 0.5, 0.3 |
| 2,000 and 20,000 teams | 77, 73 | 62, 67 | 1.0, 1.2 |
| 2,000 and 20,000 plans | 55, 57 | 70, 80 | 1.4, 60 |
| 200 and 2,000 released plans | 172, 126 | 83, 231 | 13, 27 |

Two costs still grow. Every pass used to visit each released plan (590 µs a step at 2,000), and now
does not, but the checks for overlapping buffers still do. Destroying 20,000 plans at once leaves as
many closing votes open, and each look at them searches the neighbours' slots.

## Cores

Loading hwloc's topology takes 17 to 30 ms of CPU time here, and loads its plug-ins. Ranks therefore
only read their affinity, and engines ask hwloc. That still took 64×16 on one machine from 816 to
889 ms for a job of one step (medians of three). Where ranks share CPUs no order helps, so engines now
skip it there: 1,040 ms against 1,011 without any of this, on a busier machine (medians of four, ranges
overlapping). hwloc knows nothing of quotas on CPU time, which are read from the control groups.
