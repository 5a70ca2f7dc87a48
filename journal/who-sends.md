# Which rank sends a block

## The problem

Each block is a datagram of its own, but datagrams to one socket can pass the kernel as one train of up
to 64 KB. Traces at 4×8 showed 8 to 10 µs for each send, nearly whatever its size. With a socket for each
rank, and 8 KiB a pair, a rank's own blocks never make a train.

## Options

| At 4×8 and 8 KiB | Sends a rank | Who writes the receive area |
|---|--:|---|
| The source sends to the target | 24 | The target |
| The source sends a node's blocks to one rank there | 6 | A neighbour, which breaks the rule that a rank writes only its own memory |
| **A carrier sends all its node's blocks for one target** | 6 | The target |

Carriers read their neighbours' send areas, so small blocks in ordinary memory are staged once. From
48 KiB a block nearly fills a train by itself, and its source sends it, with no staging. That size is
reasoned from the train's; it was not swept.

## Waiting for neighbours

At first a carrier sent each neighbour's blocks as soon as that neighbour entered. Ranks never enter
together, so trains left half full, and traces showed twice the sends. Now it waits for all of them, but
at first no longer than sending would take ([timers](timers.md)), so a late rank holds up no other's blocks.

| p50 in ms, single runs | At once | Waiting |
|---|--:|--:|
| 16×2, profile `none` | 0.664 | 0.584 |
| 4×8, profile `none` | 0.296 | 0.302 |
| 4×8, running free | 0.443 | 0.451 |
| 16×16, with the new timers too | 32 to 34 | 24 |

Three times the patience gained nothing. Waking the neighbours only at the last entry would spare them
switches, but then they find work by a timer. The simulator's judge of lost wake-ups refused that, and
16×16 was no slower without it.
