# An allreduce of many ranks

At 64×16 an `allreduce` of 8 KiB took five times as long as one of 8 bytes. The aim is twice. The guess was a hot spot, since the
slices went to the first members. That was mostly wrong: at 32×16, 2 KiB took as long as 8 KiB.

## The least

Eight bytes take one vote. A sliced reduction is two exchanges in which not everybody hears from everybody, so each had an entry vote, its blocks and a commit vote:
four votes and two trips of data. Twice the small call leaves room for the two commits, and for no data.

## Options

| Option | Outcome |
|---|---|
| Reduce within each node, then between nodes in a team for each local rank, between two votes of the whole team (`a64b860`) | Lost. It sends a sixteenth of the bytes, in six steps. On 16 machines of 8 ranks, medians of three: 71 against 70 ms at 8 KiB, 136 against 74 at 64 KiB, and 188 against 175 at 1 MiB. Eight bytes took 17. |
| **Spread the slices over the team, and drop both entry votes** (`c29dc5b`) | Kept. A member votes in the second step only after the first has committed, so it outlived the last entry, as P5 asks. Symmetric values still wait for the entry. |
| That, with slices of at least 2 KiB or 32 KiB, not 8 | 2 KiB cost 64 KiB 41% more, and 32 KiB cost 1 MiB 34% more. |
| Votes that carry 8 KiB | Not built. A verdict must carry each open vote's values, also [through a choked port](agreed-verdict.md). |

p50 in ms, median (range) of three alternating runs on 32 cores:

| | 8 bytes | 8 KiB | 64 KiB | 1 MiB |
|---|---|---|---|---|
| 64×16, before | 5.7 (5.4–6.9) | 27.2 (27.1–32.3) | 39.7 (38.5–45.1) | 146 (141–148) |
| After | 5.5 (5.5–5.7) | 22.3 (21.9–23.4) | 33.3 (33.0–35.0) | 134 (132–136) |
| 8×4, before | 0.18 | 0.51 (0.46–0.51) | 0.70 (0.70–0.73) | 3.6 (3.5–3.6) |
| After | 0.18 | 0.48 (0.43–0.49) | 0.67 (0.66–0.71) | 3.7 (3.2–3.8) |

At 8 KiB there is one slice, so that column is the gain of the dropped votes alone. **The aim is missed**, at four times.

## Needless wake-ups

A profile of 8 KiB at 64×16 was mostly wake-ups. A rank waited for every neighbour to enter, also for those with no block for it, and each one that entered woke it.
It now waits only for those with a block (`1dfd76f4`), in a gather or broadcast too. Three runs in turn on a quiet machine gave 22.9, 19.8 and 19.4 ms, against 26.0, 28.6 and 25.0 for
`af10882`, which lacks other changes as well. Eight bytes took 8.1, 5.6 and 7.0. **That is still three times.** A rank wakes three times, for two decisions and the result, and once for eight bytes.

## Memory

The slices of all members took as much room as the values, and each step could copy 12 MiB more. The values now go in equal parts of up to 3 MiB (`3eee7883`), which gives the same bits.
Each part costs two votes. That was not timed.
