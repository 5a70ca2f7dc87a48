# The step: who works, when blocks leave, and how nodes agree

## The problem

With a core for each rank we tied MPI or lost: 1.2× at 4×8 and 8 KiB, 0.7× at 16×2, 0.5× within one
node, and 0.55× with a late rank on a slow link. A bare sketch, in which ranks drove their own sockets,
made 2.0×, 1.3× and 2.1×. So the design was the limit. Nothing moved before the last rank had entered,
a step took six hops, and each phase passed between three threads on one core.

The old design is 6d22acf and the new one begins at 47beb30. They differ in all three decisions below
at once. No commit has only one of them, so the figures cannot be divided among them.

| p50 in ms, single runs | 6d22acf | New | Bare sketch | Open MPI |
|---|--:|--:|--:|--:|
| 4×8, 8 KiB, profile `none`, a quiet machine | 0.29 | 0.22 | 0.198 | |
| 1×32, 8 KiB, a noisy machine | 0.49 | 0.156 | | 0.31 |
| 16×16, 8 KiB, eight ranks a core | 18.3 | 24.1 | | |

## Ranks drive sockets, against lanes alone

| | For | Against |
|---|---|---|
| Lanes alone | One channel for each pair of nodes, and one window that sees the whole link. A thread never idles while its node has work | Two thread switches each way. Lanes compete with ranks that spin in MPI. Ordinary memory needs two copies |
| A socket for each rank | No switch. A rank writes only its own memory, so any memory will do, and nothing lands after an error | Many small windows on one link. Each rank must be woken for its own datagrams |

We took the second, because real models give each rank a core. **It costs us where we used to lead**:
a third at 16×16, where 16% of the machine is idle while some ranks have yet to be woken, and on
machines whose cores are taken from them ([slow nodes](slow-nodes.md)). At 16×16 pinning gave 12%, but
doubled p99. `SCHED_BATCH` gave 5%, and yielding in place of sleeping nothing. A socket for each rank
need not mean a million channels: [a rank talks to one rank on each node](who-sends.md).

## An unasked first flight, against notices

A notice that a window is open costs a datagram for each pair and half a round trip before any block
leaves. A send costs 8 to 10 µs here whatever its size, so at 4×8 notices would nearly double the sends.
That is a count, not a run: the only design with notices that was built is the old ready vote.

So the first flight leaves at once and waits in the target's socket, or in its backlog if the rank is
in another step. P2 holds because only the rank itself moves it from there. The rest waits for grants,
which only an open window gives. With no first flight at all, 64×8 on separate machines took 930 ms
against 748, in single runs.

**A symmetric buffer cannot move early.** A late rank may `get` from my receive area, or `put` into my
send area, and then enter. P5 puts that call before the step's blocks. So a rank with a symmetric
buffer waits for the entry vote, and private and ordinary memory, which no peer can name, does not.

## Recursive k-ing, against the tree

The tree sends a vote up and a decision down: 2 log N hops, twice a step. K-ing takes log N hops, and
pays with k − 1 messages a node in each. Where everyone hears from everyone, a small step is over
before its entry vote is due, and takes two hops in all.

| Votes a step at the busiest of 256 simulated nodes | Radix 8 | 4 | 2 |
|---|--:|--:|--:|
| K-ing | 34 | 24 | 16 |

One round for 16 nodes (radix 16) was worse than two, 0.89 against 0.65 ms at 16×2, since a leader sends
its 15 votes one after another. The two were not timed against each other beyond 64 nodes.

Without a root, one node may commit while another never hears its last round. So a leader logs its last
vote and each decision where its engine can read them, and the failure agreement takes a commit from
anyone.

## What the simulator found in the first draft

- A flag that said "I will grant" could arrive late, and the sender then waited for ever.
- A window's name was an XOR of its parts, and two steps collided: a wrong block (P1).
- `leave` could wait without end.
