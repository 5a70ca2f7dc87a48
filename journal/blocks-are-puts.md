# Blocks are puts

Times are p50 in ms at 8 KiB a pair, unless stated. *The sketch* is a bare program that moves the same bytes
with two threads a node, and has no ranks, votes, recovery or account at the receiver. The single machine drifted
by a quarter within minutes, so only runs that took turns are compared. Most options had two or three runs.

## The problem

0.3.0 had two reliable transports: lanes for puts, and a socket for each rank for blocks. At 64×16 a node had
1,008 connections, and one train on each is 58 MB. No window could be small enough, so queues were long, and
acknowledgments waited in them. On 64 machines it sent 32% more datagrams than it had blocks, and it was no
faster than 0.1.0.

## What was built

One endpoint serves lanes, ranks and control threads ([architecture](../docs/architecture.md#one-block-and-one-put)).
It replaced both transports in one commit, `f845693`, since a block and a put on one connection need one set of
numbers. So the first three steps were not timed one by one. The mechanisms below were, by switches that
`6c1db39` removed. Its parent still has them.

### How a step reaches a lane

| Option | Result |
|---|---|
| A work request for each block | 564 at 64×16, measured before with `put --no-copy`. Not built again. |
| **One order for a rank's whole list, which every lane reads** | A plan writes its list once. A step costs a rank three orders. |

### Blocks for a region that is not open

| Option | Why |
|---|---|
| Ask first, always | Costs a round trip in each step, where the whole step at 4×8 is two. Not built. |
| Send, and have the target hold it unacknowledged, as 0.3.0 did | Takes numbers and window that a put needs. A signal behind a started plan then deadlocks. |
| **Send up to the standing credit, which the target acknowledges and keeps; ask about the rest** | Nothing waits behind it. A cancel sends the lost pieces empty, so it leaves no gap. |

### Data clocks data

| | Replies need no window | They do |
|---|--:|--:|
| 32×8, two nodes on slow links that need 219 | 220 | 264 |
| 32 machines × 16 | 325 to 410 | 417 |
| 32 machines × 8 | 98 to 108 | 118 |

That alone left 20,000 lone acknowledgments a step at 64×16, most of them grants: the sketch has no account, and we
do. Now data for a peer **carries the credit for as large a reply**, and plain grants may use only five eighths of the
pool. Lone datagrams fell to 7,700, and the step from 446 to 364.

Between machines, an acknowledgment that was asked for left before the reply that could have carried it. It now waits a
quarter of a round trip, and that of a block eight round trips. For each node and step that took 550 lone datagrams
to 177 at 32×16, and 266 to 88 at 32×8.

### How much is out

| Option | Result |
|---|---|
| 1, 2, **4** or 8 MiB from a node | No difference beyond the noise, on one machine or on 32 |
| 256 KiB to each peer that is served | 64 machines × 16: 672, 650, 1,195. × 8: 252, 343, 290 |
| **512 KiB** | 757, 1,107, 912, and 203, 307, 293. The sketch took 644, 1,000, 925, and 235, 281, 306. |

These runs do not tell the two apart.

### Waiting

| 64×16, one machine | Step |
|---|--:|
| One lane a node that spins | 520 |
| One lane that sleeps | 446 |
| With traded credit | 364 |
| **Two lanes that sleep** | 315 to 390 |

At 16×16, where each lane has a core, spinning won: 24 to 30 against 29 to 34. So lanes spin only with a core each.

### Large blocks between machines

All of that was tuned at 8 KiB. Two faults showed only with large blocks on real machines.

**A step of 512 KiB at 64×16 did not end in 300 s.** A trace of the last sender showed one datagram for each peer in 110 ms. Its
own slow link had made its peers cut their accounts to one train. A piece of 58 KB leaves 4 KB of such a grant. The sender would
not use so little while it had data out, the receiver would not grant more while that was lent, and only the delayed
acknowledgment parted them. At that rate the account never grew again. A sender of large pieces now uses up its grant.

**Four machines lose 2 to 3% of their datagrams**, where 0.3.0 lost 0.1%. Replies come on top of the window, and the
tunnel's buffer is smaller than both. Resent datagrams at 4×8 and 256 KiB, on four sets of machines:

| Option | Lanes | Ranks |
|---|---|---|
| **4 MiB from a node** | 333 to 807 | 2,009 to 2,664 |
| 2 MiB | 0 to 95 | 743 to 1,366, and once 17,169 |
| 1 MiB | 0 | 0 to 417, and once 4,729 |
| Shrink at a queue of 10 ms, not 60 | 116 to 433 | 1,062 to 1,866 |
| Shrink by a third for any loss behind a queue of 4 ms | 290 to 619 | 1,404 to 1,819 |

None moved p50 beyond the noise in those runs. Eight sets of four machines then ran each option side by side. These are their medians:

| 4×8 | 64 KiB: p50, p99, resent | 256 KiB: p50, p99, resent | 8 KiB: p50 |
|---|---|---|--:|
| Ranks, 4 MiB | 139, 371, 970 | 362, 545, 3,156 | 15.8 |
| Ranks, 2 MiB | 92, 327, 208 | 344, 530, 1,402 | 14.9 |
| **Ranks, 1 MiB** | 91, 413, 12 | 324, 543, 430 | 15.4 |
| Ranks, 4 MiB, no free replies for 0.2 s after a loss | 92, 363, 1,134 | 359, 576, 3,246 | 14.7 |
| Lanes, 4 MiB | 85, 234, 213 | 318, 447, 828 | 16.3 |
| **Lanes, 2 MiB** | 89, 208, 2 | 317, 457, 12 | 16.2 |
| 0.3.0 | 98, 211, 66 | 402, 642, 124 | 14.6 |
| MPICH | 140, 205 | | 13.8 |

With 4 MiB, a burst of losses was taken for a path with a small MTU in several runs, and with less in none. At 32×16, 2 MiB took
355, 309 and 293 against 388, 371 and 346, and at 32×8 it took 97, 98 and 110 against 98, 91 and 90. Our belief that smaller windows cost the
step of 8 KiB on one machine was noise: five more rounds gave 0.340 against 0.354. At MTU 1,500 it was true, 0.443 against 0.426, so a rank's last
blocks may take twice the window. That gave 0.429, as 0.3.0 did. Where ranks drive 64 KiB, the slowest of 25 steps still
takes twice 0.3.0's.

Dividing those 2 MiB among the lanes was a mistake, which only the figures of one-sided calls showed, since no reply clocks a put. At 4×8, with eight
lanes, staged puts of 1 MiB took 92 and 101, with 4 MiB 63 and 66, and with **1 MiB for each lane** 53 and 60. 0.3.0 took 45 to 56 beside them. Two lanes,
as on the machines above, have what they had. On 32 machines × 16, eight lanes then took 296, 302, 273 and two 299, 305, 290, beside the sketch's
261, 271, 253. The scoreboard was not run again after that change, which of its cases touches only Brinewave: 629 and 732 steps a second, against 602 and 644.

### Long paths and slow ports

| Fault | Cause | Fix |
|---|---|---|
| 2 MiB of puts took 4 s with 40 ms of delay | The node's account is what it drains in 150 ms, divided among all its sockets. One busy socket stayed at a train for each round trip, and so did the account. | A socket adds three times what is on the wire. With 1.5 times it stayed at one train, since grants are whole trains. |
| That did nothing for a node that only receives | Acknowledgments are not echoed, so it had no round trip. | It uses the one that the node's votes have measured. 2 MiB now take three round trips of 200 ms. |
| Every other train waited for a timer | The sender would not use the rest of a grant, and the receiver waited for that. | A sender with under two trains out uses it. |
| A queue of 287 ms at 10 Mbit/s | Each of four sockets lent a train, whatever its share. | A share under a train is lent as it is. |

At 32×8 from a cold start, three simulated steps send 9 to 12% more datagrams than blocks, and the third alone about 6%. Of the rest, asks
and notices are two fifths, and most ride at the end of a train. Holding back the first notice for 0.7 ms saved 0.4 points, and for half a round
trip nothing. Letting the grant answer a probe for credit saved about as little. None was kept, and `simulate overhead --seed 27` still fails.

## Where the time still goes

At 64×16 on one machine the sketch took 210 to 266 beside those runs. Milliseconds of each core for one step and its check:

| Part | Time |
|---|--:|
| The kernel, in the lanes' sends and receives | 161 |
| The engine's own code: 20 of copying, and 34 of protocol, mostly misses of cache and TLB | 54 |
| CRC32C | 48 |
| The ranks: waking, local copies and votes | 30 |

There are 40,000 context switches a step, against the sketch's 21,000. The kernel's part is the floor, and the sketch pays
it too. What we add is the protocol's state for 63 peers in each of 64 engines, which share 32 cores' caches, and 1,024
ranks that must each wake to vote (P5).

[Who gets the core](who-gets-the-core.md) has a later profile, also of 16×16 and of 1 MiB, and what came of it.

## What gained nothing

| Tried | Result |
|---|---|
| A header of 128 bytes, to align the payload | None |
| Link-time optimisation; huge pages for `malloc` | None |
| 1 to 8 receive buffers for each call | None |
| Three or four lanes a node | None |
| Passes of a quarter the size | 97 against 87 at 32×16 |

## Wrong guesses

- **That the order a + b mod N suits every driver.** For ranks on 10 Gbit/s links it took 13.3 against 10.8 at 64 KiB. They keep an
  order of their own.
- **That a receiver's account would be free.** It was the largest source of lone datagrams until data carried it.
- **That an account of 250 ms gives queues of 250 ms.** Senders may overdraw by a train each. The simulator's `short_queue` found
  that, and the account is 150 ms.
- **That one transport would be less code.** `src/transport` has 3,987 lines, against 3,772. Regions, early data and cancels
  took more than the second transport gave back.
- **That totals of credit never wrap.** A header carries their low 32 bits, and a connection that lived on standing credit for 4 GiB
  lost step with its peer. The simulator found that and four more bugs in the first 240,000 schedules.

The final figures are in [the scoreboard](scoreboard.md).
