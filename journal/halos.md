# Halos, transposes and decompositions

## The problem

Two ocean models had nothing for Landfall to carry: their steps are halos and small sums. At 3×2 a halo of 512 bytes took MPI 24 µs. It took a plan 105 µs,
and four `put_signal` calls 57. Either needed tables for each direction, written by hand.

## The decision

A decomposition is a list of boxes that every member has. A transpose is an ordinary plan on the ranks that share cells. A halo is a protocol of its own, in `src/grid/halo_exchange.cpp`.

| How a halo's cells travel | Verdict |
|---|---|
| A plan with empty blocks | Two votes of the whole team, so its cost grows with the job. |
| `put_signal` into the symmetric heap, with a put for each release | Not built beyond the figure above. Each put is handed to a lane and from a lane, and ordinary memory needs a copy at both ends. Allocating is collective over the world, so a smaller team could make no halo. |
| **Puts to regions on the rank's own socket** | Chosen. Opening the region is the release, and the block's last byte is its signal. Datagrams are unpacked straight into the margins. |
| West and east first, and then south and north with the corners | Half the messages, but two trips, and corners are relayed. It fails beside holes and uneven boxes. |

**No acknowledgment is waited for.** Every link carries a block each way in each step, if only of one byte. A rank starts step n + 1 only when it has all of step n, so its block of n + 1
proves that. A source therefore keeps two copies, and closes the region of step n, as a commit, when step n + 1 ends. `planted.halo_keeps_one_copy` shows that one is too few.

**Within a node** no rank may write another's memory. The source packs into its private memory and stamps it, and the target copies from there once it has released.

**Destroying a halo waits for nobody.** Its last blocks may still be needed, so the rank's passes keep it until they are acknowledged or read. A destructor that waited for that was the first design. It would
have waited for the beat of a neighbour that is in no step, up to 0.3 s. A neighbour's word that it has read lies in that neighbour's memory, which may be freed first. So the word is a stamp that says "not yet", and anything else means "done".

**Arrays are named for each step,** by `use` and always in Fortran. Models swap their time levels and update one field after another. A blocking Fortran call then keeps no address, so it takes any
array, where a [plan cannot](fortran-arguments.md).

## What each change gained

`landfall bench halo --memory malloc --late 0` on a quiet 32-core machine, on loopback and under the profile `light`. MPI is Open MPI 4.1 with `MPI_Isend` and `MPI_Irecv`, by `benchmarks/mpirun-nodes`.
Mean µs of the whole loop, as the range of three runs in turn.

| Layout | Block | Remote blocks first | Local copies past the cache | Local blocks first | Both | MPI |
|---|---|--:|--:|--:|--:|--:|
| 3×2 | 16 KiB | 60–70 | 54–57 | 53–60 | 54–59 | 61–63 |
| 3×2 | 64 KiB | 165–185 | 156–185 | 156–191 | 158–170 | 201–210 |
| 3×2 | 256 KiB | 584–611 | 527–556 | 457–592 | 497–535 | 472–537 |
| 4×8 | 16 KiB | 94–99 | 78–90 | 98–106 | 74–78 | 82–86 |
| 4×8 | 64 KiB | 308–339 | 243–272 | 323–334 | 252–262 | 265–280 |
| 4×8 | 256 KiB | 1,347–1,378 | 966–1,070 | 1,211–1,254 | 947–980 | 898–991 |

Both are in. A copy for a neighbour lies in that neighbour's cache from its last use, and an ordinary store first fetches it back. Only rows of 1 KiB or more stream, so a model's strided faces gained little. Blocks under 16 KiB were not tried that way.

Wrong guesses:

- We expected large halos to wait for credit or windows, since a rank has only its share of the node's. With one rank a node, 64 KiB blocks sent 0.3% more datagrams than their own. The gap at 4×8 was in the copies within the node.
- We expected the remote blocks to be the critical path, and packed them first. Neighbours on the node then stood idle during this rank's system calls.
- `ready` on a transpose was first that of its plan: a share of each block, in the grid's order. An independent tester (a model) stored the source in another order, and got stale cells with success.
  The caller never sees those blocks. It is now a share of the box as it lies in memory, rounded down to slabs that every block spans. Cells travel in the order of the first source.
- A step's arrays were compared by their bytes alone. The same tester passed a transposed array and one of another type.

## What still stands in the way

The aim was 1.1 times MPI's time from 512 bytes to 256 KiB. [The manual](../docs/grids.md#speed) has the figures. In the two undisturbed runs 3×2 met it at every size. 4×8 missed it at 512 bytes, with 1.11 and 1.13, and once at 256 KiB, with 1.11.

- **A small halo with corners takes 1.2 to 1.5 times MPI's time.** A rank then sends to two or three ranks on each other node that it borders, where MPI's two phases send to one. We take those sends for the cause, but have not profiled it.
- **A byte between nodes is copied four times,** with two checksums, where TCP copies a contiguous block twice. Sending from the array would make `wait` need acknowledgments.
- **A rank's messages do not grow with the job, but on one machine its time did.** With one rank a node and 512 bytes, 9, 16 and 30 nodes took 47–50, 52–56 and 62–71 µs in those two runs. They share one kernel and its cores' siblings. Separate machines were not tried.
- On shared cores, 8 KiB at 16×16 took 0.61 and 1.39 ms where MPI took 0.95 and 2.75. 64×16 took 5.4 and 6.7 ms, and MPI was not run there.

A transpose at 4×8 took 0.98 to 1.01 times as long as the same boxes in a `split` team's `plan_alltoallv`, for 64³ and 250³ doubles, and 0.97 to 1.03 in the disturbed run.

**The other calls of a step still miss their aims.** At `1269de7d` and 3×2, in µs over the three runs:

| Call | Landfall | MPI | With its barrier, added up |
|---|--:|--:|--:|
| Barrier | 46–52 | 36–53 | |
| Sum of 8 B | 50–55 | 23–28 | 59–81 |
| Sum of 2 KiB | 80–107 | 27–32 | 63–85 |
| Broadcast of 8 B | 63–90 | 20–22 | 56–75 |
| Gather of 8 B | 62–92 | 18–21 | 54–74 |
| Allgather of 8 B | 66–92 | 36–43 | 72–96 |
| Broadcast of 1 MiB | 1,340–2,082 | 761–812 | 797–848 |
| Scatter of 256 KiB | 492–714 | 186–208 | 222–261 |

**A put and flush within a node** still goes through a lane. A store by the caller would take what a get does, but a caller that is paused between its look at the halt and its store could write after the target's error, which P4 forbids.
Lanes may do it because a rank can kill its engine. None of these was built:

| Way | Open question |
|---|---|
| The look and the store in one restartable sequence (`rseq`), with a flag that the target's error waits for | The kernel aborts it in a thread that is stopped, so only a running one need be awaited. It needs assembly for each processor, heaps mapped for writing, and a moment in the simulator. |
| The target replaces the page under a flag that stays set | Other threads' stores and second mappings of the heap would be lost. |
| A lane that looks at its queues more often than at its socket | It needs a core of its own, which a node with a rank on each core lacks. |

**Small broadcasts, gathers and scatters** cannot ride in a vote as sums do without weakening [P5](small-steps.md).

**`MPI_Neighbor_alltoall`** is left to MPI. `HaloExchange` takes any links, but fixes their sizes when it is made, in a collective of the team. An MPI call may change them each time, and no rank knows that another has.
The persistent form fits as it is. The others need a block that names its size, and copies that grow. For the same reason the preload cannot leave only small uneven calls to MPI: some member does not know their size.
