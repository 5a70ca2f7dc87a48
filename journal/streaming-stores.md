# When to write past the cache

## The problem

Streaming stores save reading each line before it is overwritten, but the program must then fetch the
result from memory. They began at a receive area of 1 MiB, which made 4×8 at 64 KiB take 1.9 ms, not 1.3.

## Options

The first answer was four times the machine's caches. It never streamed: this virtual machine reports
384 MB of last-level cache, which it shares with guests that it cannot see. The threshold is now eight
times a core's own cache, divided among the ranks on that core.

| Single runs, ms: the exchange's p50 / the whole loop's mean | Streaming | Not |
|---|---|---|
| 4×8, 1 MiB | 21.7 / 35.1 | 24.4 / 36.6 |
| 1×32, 1 MiB | 9.9 / 24.9 | 11.7 / 24.0 |
| 16×16, 8 KiB | 31.7 / 39.4 | 31.6 / 40.2 |

The exchange gains 11 to 15% with large blocks. A loop that reads all it has received gives most of
that back, so a model gains less than the exchange's time suggests.
