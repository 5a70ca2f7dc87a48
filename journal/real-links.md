# Real links

Loopback has no round trip and no bottleneck but the cores, so it cannot judge windows, resends or
the cost of agreement. The plan was 64 machines for speed, and 8 at MTU 1,500 for faults. Four were
to be had for a quarter of an hour, before the transport was final. Later requests for 64, 32, 9, 8
and 4 machines found none free. Eight small ones came at last, in time for the faults alone.
[The manual](../docs/performance-machines.md) has the hardware, and
[the sequel](sixty-four-machines.md) what 64 machines showed.

## Every run on four machines

4 × 8 ranks, median step in ms, no wrong block. Runs had 40 to 50 steps at 8 KiB where that was
noted, about 10 at 64 KiB, and 2 or 3 at 1 MiB. The peers ran in the same quarter of an hour, but not
in strict alternation.

| What ran | 8 KiB | 64 KiB | 1 MiB |
|---|---|---|---|
| Transport of 0.1.0, 8 lanes | 29.6, 27.5 | 192 | 2,582 |
| The same, 2 lanes | 28.2, 26.3, 26.4, 26.0, 25.7, 26.3 | 145, 151, 151, 148, 151 | 2,446, 2,349 |
| The same, 1 lane | 27.8 | | 2,476 |
| Draft of 213c04d, 2 lanes | 26.8 | 140 | 3,165 |
| The same, 8 lanes | 27.2 | 152 | |
| The same, aiming at a queue of 30 ms instead of 10 | | 145 | |
| MPICH, libfabric TCP | 18.4, 20.0 | 250 | |
| MPICH, UCX | 15.3, 14.4 | 214, 202 | 3,705; another try did not finish 8 steps in 25 s |
| UDP ceiling, 2 lanes, mean | 16.5 | 134 | |

The draft shrinks its window on a standing queue, fills datagrams to the MTU and sends no
acknowledgments when idle.

| Datagrams resent in a run | 64 KiB | 1 MiB |
|---|---|---|
| 0.1.0, 8 lanes | 4,584 | 33,873, about 5% |
| 0.1.0, 2 lanes | about 2,200, 3% | |
| 0.1.0, 1 lane | | 173 |
| Draft, 2 lanes | 458, 1.5% | 656 |

## What that shows, and what it leaves open

- More lanes gained nothing on a link that one lane can fill, and they resent far more.
- The draft resent less and was a little faster at 64 KiB. At 1 MiB its one run was **30% slower**
  than the old transport's, twelve minutes earlier. Whether the code or the links changed is unknown.
  Measure that first when there are machines again.
- Nothing moved the 8 KiB step, whose gap to the ceiling is the round trips of ready and commit.

## Faults

The first eight machines ran f1ace5d, with seeds 1 to 7 and 4 ranks each; none failed or was repeated.
[campaigns.md](campaigns.md#results-on-eight-machines) has their repetition on 038c7b9. Before
them came one unjudged run of 2 s, to see that the job started. A fault's time is when a probe, which
sent 50 datagrams a second between all machines, last heard the victim. That agreed with the time of
injection within 0.03 s. These machines made about 70 steps a second, so the runs cover few
interleavings: they complement the campaign on one machine, and do not replace it.

While there were no machines, c7b0373 ran as 8 × 4 ranks in network namespaces at MTU 1,500. The bridge
dropped 2% of single UDP packets, and `jitter=1ms,reorder=10%,duplicate=2%` did the rest. Each case
ran once, with no violation.

| Fault | Calls judged | Slowest error |
|---|---|---|
| None | 152,055 | no error |
| A node pauses for 1.8 s, and later the root does | 129,311 | no error |
| Two nodes are cut off for 1.8 s, and later the root is | 124,295 | no error |
| A node pauses for 7 s and wakes | 56,719 | 3.58 s |
| Half the nodes are cut off for 7 s | 70,666 | 3.61 s |
| What one node sends is lost for 7 s | 90,530 | 3.52 s |
| A node is killed | 72,596 | 3.60 s |
| The root is cut off and killed | 69,885 | 3.60 s |

## 43 machines

At the very end four machines started, and 39 of 60 more. They ran b210f88, against MPICH's 890 ms
(863–924).

| 43×16, 8 KiB, p50 in ms | Runs | Resent in a run of about 4 million |
|---|---|---|
| 8 lanes, the default | 475, 525, 505 | 21,062, 14,758, 18,634 |
| 2 lanes | 563, 532, 512 | 2,369, 3,534, 2,029 |
| Ceiling with 0.5, 1 and 2 MB in flight a lane, slowest machine | 568, 544, 458 | 0 |

So eight lanes do no harm here, against the guess from four machines. The ceiling was still rising with
its window, and 4 MB was not tried, so 91% may flatter us.

**4×8 at 8 KiB took 36, 53 and 42 ms**, where the draft had taken 27 on other machines. MPICH went
only from 15 to 17. Two changes since the draft are suspects, and neither has been tested alone:
spinning threads may take cores from the tunnels, and a lane's first window is now 256 KiB, which a step
of this size may not fit in one round trip. It was the first, as [the sequel](sixty-four-machines.md) found.
