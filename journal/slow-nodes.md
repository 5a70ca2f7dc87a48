# Windows when some nodes are slow

## The problem

On one machine the new step looked done. On 64 it was slower than the release b249408: 305 against
245 ms at 64×8, and about 1,200 against 1,000 at 64×16, with 11.1 million datagrams for 6.2 million blocks.
In each of three fleets, four or five machines lost up to half their cores' time to other guests (`steal`
in `/proc/stat`), and the others were mostly idle. The release's own step drifted from 245 to 590 ms,
so only neighbouring runs compare, and all figures here are single runs.

A lane had one window for all its node's traffic. Sixteen ranks each have a sixteenth of it, which one
burst to one slow target fills.

## Options

Step in ms at 8 KiB, with b249408 on the same machines in brackets.

| | 64×8 | 64×16 | What went wrong |
|---|---|---|---|
| 1. A window counts all that is unacknowledged (3ebff54) | 305 (245); 869 (524) | 1,192 to 1,370 (1,002) | A slow target holds the window |
| 2. Any later acknowledgment releases earlier bursts | 482 (298) | 5,389 | Each route's first round trip was its best, so no queue was seen. Windows overflowed the interface, 4% was lost, and the ranks then sat idle for 3 s |
| 3. As 2, judged by the best round trip of all routes | Unfinished | One step in 16 s | A slow node's acknowledgments wait behind its incoming blocks. It took that for its own queue, and shrank to one datagram |
| 4. As 3, tolerating 300 ms of queue up to 2 MiB a node; 12 MiB at most on the way to a node (7c6e8b6) | 422 (310); 748 (524) | 1,856 (1,010) | More round trips for grants, and too small a window |
| 5. As 4, with up to 6 MiB a node, and each rank's whole socket (a6c3619) | 459 (478) | 991 to 1,921 (782 to 2,107) | At 512 KiB a block, a healthy job was declared dead |
| **6. As 5, with 24 MiB at most on the way to a node** | 528 (524), with 12 MiB | 872 (839), with 20 MiB and any queue tolerated | |

Under 5, the slowest machine heard no answer from a healthy peer for 3 s, which breaks P7. Up to 64 MiB
could be queued for it. With 20 MiB the same job ran, in 53 s. That is one run each, so the cause is likely
and not proved.

After 2 the pacer also waits for a lost resend before it acts. We took the idle seconds for its doing,
by reading the code, and did not isolate that.

Above its ample size a window tolerates only 1 ms of queue. That took the step behind a 4 MB switch
queue (4×8, 64 KiB, 10 Gbit/s) from 19.0 to 11.1 ms. The same 1.5 ms for windows of every size cost 48%
on 4 separate machines.

At 64×16 nothing more helped beyond the noise. Option 5 took 919 ms, between two runs of the release at
1,625 and 839. Tolerating any queue took 1,032; that with ten times the delays 952, with a third of the
credit 872, with no first flight 1,033, with no grants 922, and with twice the window 914. They saved up to
17% of the packets, but the slowest machine sets the step, and sixteen ranks must each be run on it where
two lanes were enough.

## Wrong guesses

- That a namespace with one slow link models such a fleet. At 16×16, with 1 Gbit/s and one node at 0.3
  (the limit is 839 ms), option 4's settings won with 1,036 to 1,076 ms, against 1,207 for option 1, about 1,500
  for large first flights, and 1,600 for lanes. On the machines they lost. We followed the machines.
- That spinning starves the tunnel. Never spinning gave 746 against 748 ms.

## Not tried

Delay measured one way, which would tell a node's own queue from the one in front of it. One window in
shared memory for all a node's ranks. Serving first the targets with the most left.
