# A block that every member gets

This is about the engine-driven step, up to 6d22acf. [The step protocol](step-protocol.md) replaced it.

## The problem

Timed beside Open MPI, `allgather` at 16×16 only tied, where `alltoallv` won two to three times. Each
rank sent its one block to a node 16 times, once for each rank there. MPI sends it once.

## Options

p50 in ms, single runs, with Open MPI over UCX in brackets. The second column was taken on a busier
machine.

| | One put for each target rank | One put for each target node |
|---|---|---|
| `allgather`, 16×16, 8 KiB | 17.4 (17.9) | 8.12 (16.8) |
| `allgather`, 16×16, 32 KiB | 55.5 (46.3) | 21.3 (57.1) |
| `allgatherv --skew`, 16×16, 8 KiB | 54.0 (59.0) | 7.97 (73.3) |
| `broadcast`, 16×16, 32 KiB | 3.39 (0.539) | 1.56 (0.616) |
| `allgather`, 4×8, 32 KiB | 1.30 (2.11) | 0.547 (2.25) |
| `allgather`, 4×8, 8 KiB | 0.421 (0.607) | 0.656 (0.641) |

The last row looks like a loss. Three alternating pairs, on a loaded machine, gave old against new as
10.6 and 10.0, 1.68 and 1.81, 1.65 and 1.22, and a rerun on the quiet machine gave 0.269 (0.600). It was noise. The first design is the code up to
the commit "Send a block that all members get only once to each node".

## Choice

One put for each node. It keeps the three rules: the block goes straight from its source's node to its
targets' node, whose engine writes it into each heap, and a datagram still holds bytes of one put. The
all-to-all, whose blocks all differ, is untouched.

No list of targets travels. Only members have the step's window open, and all of them do before any put
starts, so the engine places the block in every window of that name.

Relaying a broadcast down the tree would close more of its gap, and is ruled out.
