# Start-up and split in large jobs

## The problem

A review of the code found three costs that grow with the square of the job, for N ranks on M nodes, and a limit of 8,192 ranks.

| What | At 16,384 ranks on 1,024 nodes, by arithmetic |
|---|---|
| Node 0 sends each rank's census to each node | Over 3 GB |
| Under `mpiexec`, each rank gets each other's value in four gathers | A billion round trips |
| `split` is an allgather, with a datagram from each rank to each node | 17 million datagrams |

All times below are from 16 cores of one machine, old and new in turn.

## The census

A summary for each node would need a second kind of call in `Bootstrap`, which programs implement, and ranks do not know their node before the census.
But a node's ranks say nearly the same, so each launcher now deflates its part. At 16×16, node 0 sent 109 kB in a whole start-up, TLS included, against 943 kB.
MPI's fences take the same way.

**Still square:** each node gets every node's address and every rank's port, and each rank reads the whole census from shared memory, about 200 bytes a rank.
Node 0 sends to all nodes itself.

With a gather that only copies, a rank's whole census took 1.4 ms at 1,024 ranks, 3.0 ms at 4,096, and 8.4 and 11.3 ms at 16,384. A summary for each node
would save part of that, but not its growth: `allgather` returns a string for each rank, and each rank needs every rank's place. It would cost every job a further gather,
or a meeting within each node, so it was not built.

## PMI

Some ranks now merge eight values into one, and deflate it, until eight or fewer are left. Each level costs one more barrier.

| Ranks under `mpiexec` | Before, s | After, s |
|---|---|---|
| 16 | 0.111, 0.114, 0.117 | 0.091, 0.100, 0.111 |
| 256 | 11.3, 7.96, 7.56 | 2.30, 2.11, 2.18 |

These are whole runs of a small program. **Still square:** each rank gets the deflated whole, 480 bytes at a time.

## split

A sum through the votes would take 128 steps at 16,384 ranks, and was not built. Instead the first member gathers the wishes, and scatters to each its team as first, stride and count.
Only if some team is not evenly spaced does it also broadcast the sorted list, four bytes a member to each node.

Medians of 15 calls in three runs, at MTU 1,500:

| Nodes × ranks | Allgather, ms | Root, even teams | Root, uneven teams | Datagrams of the three |
|---|---|---|---|---|
| 5×13 | 2.3 to 4.8 | 3.9 to 5.2 | 5.1 to 7.5 | 520, 260, 310 |
| 16×8 | 4.8 to 7.1 | 6.5 to 7.2 | 8.3 to 9.1 | 2,700, 870, 1,100 |
| 32×16 | 28 to 35 | 23 to 25 | 35 to 40 | 20,000, 2,800, 3,500 |

The first guess for the threshold was 64 members. The root loses there, so teams of up to 128 keep the allgather. Uneven teams are still slower at 512 ranks
on this machine, where a step costs mostly the scheduling of 32 ranks on each core.

## The simulator

The suite `largest` runs 16,384 ranks, with calls of at most 131,072 blocks. It is in neither CI nor the full campaign.

| Seed | Nodes | Fault | CPU | Memory | Result |
|---|---|---|---|---|---|
| 0 | 128 | No | 91 s | 16 GB | No violation |
| 1 | 1,024 | No | 90 s | 13 GB | No violation |
| 2 | 128 | Yes | 64 s | 10 GB | No violation, and the last error after 3.7 s |
| 3 | 1,024 | Yes | 159 s | 26 GB | No violation. A first try was stopped at a cap of 22 GB. |
