# Narrow paths and shared links

## The problem

Jobs failed where TCP works. Behind a router with a smaller MTU, and with 96 nodes behind one link of
100 Mbit/s, a healthy path was declared dead. Where segmented sends vanished the job hung, and one EINVAL
during a route flap ended offload for good.

## Path MTU

| Option | Verdict |
|---|---|
| Agree on one MTU at start-up | Misses a path that shrinks later. |
| Let IP fragment | Cannot be told a size, so it does not help without ICMP. |
| Test each path with probes of each size, and with trains | 64 KB a test, just when a congested link looks the same as a black hole. |
| **Ask the kernel when it refuses a send, and otherwise step down when resends keep vanishing** | Chosen. It sends nothing extra, and a wrong guess expires. |

Only the last was built. A numbered piece cannot be cut again, so it travels in fragments of our own.
The simulator's `black_hole` suite then hung in 32 of 1,500 schedules. Three things mended that: a paced
sender goes straight to 1,280 bytes, fragments start at a random one because a full queue always dropped
the same tail, and a block is cut as it is sent and no longer when it is posted.

## Our own traffic made the silence

Every waiting channel sent four probes of 8 KiB a second. With 48 nodes on each side that is up to
600 Mbit/s, and resends obeyed no window. The runs are of 96 nodes, three all-to-alls of 8 KiB, on a busy
machine, and the times include start-up.

| Change | 100 Mbit/s | 20 Mbit/s |
|---|---|---|
| Probes of 1,280 bytes, and the pacer | 17 s | all nodes fail |
| A probe budget for each socket as well | not timed | 47 s, of which the data needs 23 |

The pacer is a rate beside the windows, so that the fast path and its answer to random loss stay as they
were. It starts only after three samples in a row have lost half.

In the simulator, engines that beat in step lost the same heartbeats in a short queue every time. The
period now varies by a tenth.

## 512 nodes on four cores

The probe budget was not enough: a probe waited for seconds behind the blocks in a live rank's socket.
Engines now see when a reader is alive but never empties its socket, heartbeats spread that, and meanwhile
no link counts as dead. The job then ran on without an alarm, but its first all-to-all took 38 s on cores
that other programs used too. The engines took 44% of the time, and heartbeats were most of the datagrams.
Reading them in batches of 25 ms gained little there. Sending each beat to only some neighbours would
cut them further, but costs margin in both P4 and P7, and was not tried.
