# One pass over each byte

## The problem

At an MTU of 1,500, 4 nodes of one rank took 328 µs for blocks of 128 KiB, and a bare sketch 179. ISA-L was a tenth of a rank's time.
The kernel's copy into packets took four times as long as the sketch's, since a train had 88 parts.

## The method

Equal runs on a busy machine differ by a third, which hides a gain of 3%. So one job changed between the variants every 17 to 130 ms,
by the machine's clock, and each step counted for the variant that it ran under. Two such runs mostly agree within 1.5%.
Figures are changes of the slowest rank's step, as a trimmed mean, under the profile `light`.

## Sending

Four cores of a busy Zen 5, 4 nodes of one rank, ordinary memory. Each row includes those above it, and has two runs.

| Change, % | 1,500: 8 KiB | 128 KiB | 2 MiB | 9,000: 8 KiB | 128 KiB | 2 MiB |
|---|---|---|---|---|---|---|
| Our own CRC32C, which folds with VPCLMULQDQ | -1.9, -0.4 | -4.7, -3.3 | -3.6, -5.5 | +0.4, +0.5 | -0.5, -0.6 | -1.3, -1.3 |
| It copies the train into one buffer | -4.7, -4.0 | -9.6, -9.5 | -5.6, -9.7 | 0, -0.4 | -1.5, -0.8 | +2.0, +1.2 |
| A run is stamped and counted once | -5.3, -4.5 | -10.4, -11.2 | -6.8, -11.1 | -0.8, -0.2 | -2.0, -1.2 | -0.1, +0.6 |

So only datagrams under 4 KiB are copied, and only with AVX-512: [a copy apart from the checksum lost](trains.md#what-lost).
That entry also found our own CRC no faster than ISA-L's. Here a loop took 42 ns for 1,472 bytes against 63, and 221 for 8 KiB against 230.
From cold memory the fused loop took twice as long as the checksum alone, so it reads 2 KiB ahead. That gained 2 to 5% for lanes at 8×16.

## Receiving

The check of a datagram is cheap: leaving it out gained 2 to 5%, which bounds what fusing it can save in the cache. The cost is in the stores.
Once a receive area outgrows the core's own cache, `memcpy` waits for each line of a piece of 1,376 bytes. It does not for 8 KiB, which it moves by `rep movsb`.

| Each by itself, %; with barriers, and running free | 1,500: 128 KiB | 512 KiB | 1 MiB | 9,000: 128 KiB | 1 MiB |
|---|---|---|---|---|---|
| The check fused with the landing, with no care for safety | +0.6 | | -6.0, -3.5 | -2.4 | +3.5, +6.3 |
| The check fetches the datagram's place meanwhile | +1.1, +1.0 | -3.1, -5.0 | -5.8, -7.1 | +1.5, +1.4 | +0.7, +0.4 |
| `rep movsb` for all sizes | +0.8 | | +4.9, +5.4 | -1.2 | -0.4, +1.8 |
| Streaming stores for all areas | -0.3 | -7.8, -1.5 | -15.9, -9.7 | +0.3 | -1.0, +0.9 |
| **A forward loop that fetches 4 KiB ahead** | -0.3, +0.3 | -5.4, -6.5 | -9.2, -9.6 | +0.6, +0.4 | +2.5, +3.9 |
| That without AVX-512 | +1.4, +0.9 | -2.9, -2.5 | -8.0, -14.4 | | |

The loop was kept, for pieces of 1 to 2 KiB. It gains lanes 7% at 2×2 with 1 MiB. Streaming gains as much there, but cost a free loop 4 to 8% at 256 KiB.
Fusing would also store bytes before their header is known to be whole, so it would need a second checksum. It is [kept as a patch](patches/one-pass-trials.patch) on `4c3a0ec4`,
with the other variants and the program that compares them.

**A wrong guess.** `unseal` had 5% of a lane's samples, nearly all at two loads that straddle earlier stores. Without those loads no step was faster, and the samples moved to the next
function: they stood for the previous datagram's stores.

**Not built.** Pieces of 8,064 bytes would fill a train of jumbo frames to 64,512 bytes, not 62,048. That saves 4% of the sends, but only from 512 KiB on, and takes a tenth more datagrams.

## The fixed cost of a send and a read

A small step is 8 sends of 7 to 8 µs, of which the kernel has nearly all. A read takes 2 µs and an empty one 0.7, where the sketch's take 1.2 and 0.4.
All of the transport's own functions were 5% of the samples, half of that in idle passes, and none had over 0.5%. A step allocates about 65 times, 22 of them in the transport, for under 2% in all.

| 8 KiB, MTU 9,000; four runs | Change, % | |
|---|---|---|
| A lone datagram of 4 KiB or more asks for segmentation too | -5.5, +0.6, -4.1, -2.3 | Kept. The kernel then takes parts of pages, and does not clear a room of 16 KiB. |
| A connected socket for each peer | -3.5, -4.5, -3.8, -2.5 | It saves a look-up of the route, but needs a descriptor and a source port for each peer, which `--port` cannot name. |
| `sendto` for `sendmmsg` | -3.4, +0.5, -1.1, +0.7 | No gain |
| One socket to send from, apart from the one that is read | -3.4, +3.3, -0.9, +0.6 | No gain |
| `recvmsg` for `recvmmsg` after an empty read | -3.3, +3.4, -0.5, +1.6 | No gain |

So what is left at 8 KiB is the number of sends.

## Without AVX-512

The quiet 32-core machine is a Zen 3, on which neither the fused checksum nor the landing loop runs. Only the stamping of runs and the lone large datagram apply there.
Three runs, of about ten steps for each variant, show no clear change:

| | ms | The old code, % |
|---|---|---|
| 4×8, 1 MiB, MTU 9,000 | 55.8, 57.1, 60.5 | -2.4, -1.7, +1.3 |
| 64×16, 8 KiB | 506, 513, 537 | -1.0, -0.9, -0.8 |
| The same, MTU 1,500 | 544, 547, 567 | +0.5, +1.0, +2.8 |

Smaller steps were not compared there. That processor has VPCLMULQDQ for 256 bits, so both loops could be ported to AVX2, which has not been timed.

## Uneven blocks

`landfall bench` on that machine, 4×8, ordinary memory, MTU 9,000 on loopback; p50 in ms of three runs:

| Mean block | `alltoall` | `alltoallv` | With `--skew` |
|---|---|---|---|
| 8 KiB | 0.70, 0.74, 0.78 | 0.73, 0.76, 1.00 | 1.34, 1.37, 1.49 |
| 128 KiB | 7.2, 7.2, 7.3 | 7.3, 7.3, 7.3 | 14.4, 14.6, 16.4 |

Uneven sizes cost nothing by themselves. **Where a few ranks get most, the same bytes take twice as long.** The hottest rank then gets ten times the mean, and
lands it all on its own core, at about 0.35 ns a byte. That is arithmetic, and was not profiled. Going faster would need other cores of its node to land its blocks, as lanes can.
