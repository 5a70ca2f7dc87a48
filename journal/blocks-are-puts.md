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

None moved p50 beyond the noise, and smaller windows seemed to cost the step of 8 KiB on one machine, so nothing changed. It
is not solved. Where ranks drive blocks of 64 KiB, p99 is about twice 0.3.0's. One run of 1 MiB resent a quarter of its datagrams and
took twice as long, probably because a burst of losses was taken for a path with a small MTU. Lanes were better in nearly all these runs.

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

At 16×16 the tail of a step is the slowest lane and the ranks' wake-ups. b249408 lent blocks to idle lanes, and is still
faster there. Lending was not rebuilt, since a lent block needs a second connection to the same peer. It is the next thing to try.

## What gained nothing

| Tried | Result |
|---|---|
| A header of 128 bytes, to align the payload | None |
| Link-time optimisation; huge pages for `malloc`; `SCHED_BATCH` | None |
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
