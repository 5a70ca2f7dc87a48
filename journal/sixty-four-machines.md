# Lanes, windows and credit on 4 to 64 machines

All figures are p50 in ms at 8 KiB, on virtual machines of 8 cores with tunnelled links, and no run had a
wrong block. The links drift by a third within minutes, so compare only within a table.

## How many lanes

4×8 had become slower than on 0.1.0. Two rounds on the same four machines, with one change each:

| 72e0545 | 0.1.0 | No spinning | Ranks do not spin | No home cores | First window of 16 MiB | 2 lanes | 1 lane, no spinning | MPICH |
|---|---|---|---|---|---|---|---|---|
| 19.7, 18.7 | 16.4, 16.0 | 15.9, 15.6 | 15.4, 15.8 | 15.5, 16.4 | 19.0, 19.3 | **13.8, 13.4** | 13.2, 13.1 | 8.8, 8.1 |

Eight ranks and eight lanes, spread over eight cores, left none idle for the tunnel. And every lane has
its own acknowledgments: 1,160 datagrams a step, against 960 with two. The window, the other suspect, was
innocent. At 64×16, four lanes took 725, 824 and 777 beside 673, 759 and 756 with two, and one lane 1,004
and 989 beside 918 and 907.

Chosen: a quarter of the cores between machines, and at least two. **It is a trade.** On a fast link a
machine of 8 cores now moves less: over veth, 4×8 at 256 KiB under the MPI preload went from 14.7 to 22.8.
A link's stated speed cannot tell the cases apart, since neither a tunnel nor veth has a real one. The first rule had
no floor of two, and took the preload at 16×16 from 27 to 37 ms; the blame first fell on a new `MPI_Iprobe`.
Better would be two lanes that own the ranks, and more that only [help](lending.md) when those are short
of time. That is not built.

What is left is round trips. With 1% of real loss and the profile off, Landfall took 17 ms, and
MPICH 222 in one run.

## A window for each channel

Large steps on four machines resent 1 to 3%. The lane's window follows the *least* queueing of any channel,
so one slow machine's queue overflowed unseen. In network namespaces, with one node receiving at 1 Gbit/s
behind 6 MB, 4×8 at 128 KiB, where the link alone needs 201 ms:

| | Step | Resent of 320,000 |
|---|---|---|
| The lane's window alone | 231, 231, 230 | 5,063, 5,228, 4,853 |
| One for each channel too (2180cf9) | 208, 205, 214 | 7, 7, 0 |

## Credit for queues in the network

At 64×16 Landfall had 76% of the ceiling's rate. Interface counters from 47 machines showed most of them
done in half the step, and a few receiving slowly throughout. The guess was that their own windows had
collapsed, since their acknowledgments wait behind incoming data. It was wrong. Three rounds:

| Change | Step |
|---|---|
| None | 945, 1,085, 893 |
| Windows never shrink for delay | 939, 1,008, 910 |
| Acknowledge after 3 ms, and probe later | 1,415, 899, 803 |
| 8 MiB more credit | 790, 974, 817 |
| Credit as for four times the buffer | 795, 1,047, 795 |

Credit was the limit: the buffer, plus what drains in the *best* round trip. A slow machine's round trip is
many times that, and its socket was empty all the while. But simply granting more would overflow the
socket of a lane that is short of time. So the usual round trip counts only while the lane keeps finding
its socket empty, and for at most twice the buffer (ca67d3e).

| Five rounds | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Before | 844 | 834 | 839 | 789 | 839 |
| After | 733 | 817 | 703 | 745 | 731 |
| MPICH | 1,468 | 1,532 | 1,295 | 1,461 | 1,514 |
| Ceiling, slowest machine | 816 | 651 | 639 | 624 | 637 |

These are the manual's runs. Their engine had the logic of ca67d3e, but still read its trial settings, all
at their defaults, from the environment. Three earlier rounds were less clear: 837, 852 and 896 before, and
766, 815 and 934 after. Tripling the estimate, grants of two trains, and later acknowledgments added nothing
that the drift did not hide. The ceiling was faster earlier in the hour, at 609 to 669 over two window
sizes, and so was Landfall before the change.

Still 31% more datagrams are sent than there are blocks, mostly acknowledgments that carry grants.

## The figures of b249408, on an earlier fleet

| Machines × ranks | Block | Runs | Landfall | MPICH | Ratio | Aim |
|---|---|---|---|---|---|---|
| 64×16 | 8 KiB | 5 | 733 (703–817) | 1,468 (1,295–1,532) | 2.0 | 2, **with no margin** |
| 64×8 | 8 KiB | 3 | 241 (234–243) | 393 (365–415) | 1.6 | Ahead |
| 64×8 | 64 KiB | 3 | 1,372 (1,348–1,397) | 3,693 (3,631–3,698) | 2.7 | Ahead |
| 4×8 | 8 KiB | 3 | 19.7 (19.5–19.8) | 12.0 (11.3–13.1) | 0.61 | 1, **missed** |
| 4×8 | 64 KiB | 3 | 137 (127–141) | 170 (167–172) | 1.2 | 1 |
| 4×8 | 1 MiB | 3 | 2,026 (2,016–2,148) | 3,292 (3,048–3,620) | 1.6 | 1 |
