# An engine for each node, or a socket for each rank

This is about the engine-driven step, up to 6d22acf. [The step protocol](step-protocol.md) replaced it.

## The problem

1,024 ranks make a million pairs, and at 8 KiB a pair each sends one datagram a step. Somebody must
also write into a rank's heap while that rank computes, sleeps or is paused.

## Options

| | Socket for each rank | Engine for each node |
|---|---|---|
| Reliability state at 64×16 | 1,032,192 directed pairs | 4,032 for each lane |
| Datagrams in one send, 8 KiB | 1: consecutive blocks go to different ports | 7 |
| Acknowledgments a step | One for each block | About one for seven |
| A put to a busy rank | Needs a progress thread in each rank | Lands anyway |
| A paused rank | Stops acknowledging, and looks like a dead link | Is named by its own engine |
| Hops inside a node | None | Rank to lane, and rank to control |

The socket for each rank was not built. Its cost was bounded with a bare UDP sender before any code
existed: at 64×16 and 8 KiB, 437 ms a step without segmentation offload and 206 ms with it, and at
MTU 1,500 and 16×16, 115 ms against 22 ms. A socket for each rank can only have the first figure
of each pair at 8 KiB. `LANDFALL_OFFLOAD=off` shows the same effect on the real engine, in
[the earlier figures](scoreboard.md#the-earlier-figures).

## Choice

The engine, as a process of its own. As a thread of the first rank it would die, and pause, with that
rank, and nobody on the node would be left to say which rank had failed.

The first rank of each node binds the sockets and then starts the engine, under every launcher. So
"port in use" is an ordinary error of `Job()`, and `landfall run`, PMIx and MPI all need only an
all-gather of a few bytes.

All of a rank's traffic takes one lane: its local index modulo the number of lanes. Its command ring
then has one reader, and its cells, fences and flushes live in one thread with no locks. The price is
that a single sender, such as the root of a scatter, gets one core.

## What it costs, and a wrong guess

The guess was that the hops inside a node would not show. With sleeping threads they are most of a
small step: 2.0 ms at 4×8 and 8 KiB, against 0.68 ms for Open MPI, whose ranks spin on their own
sockets. See `waiting-and-cores.md`.
