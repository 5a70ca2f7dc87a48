# RDMA as a second carrier under one protocol

**Problem.** The machines that run large models have InfiniBand, RoCE, EFA or Slingshot, and Landfall had only kernel sockets. A card that writes
straight into a rank's memory cannot keep P4: in trials on Soft-RoCE it went on writing after its registration was closed, and while its process was stopped.
So cards write only to the engine's rings (`0b7162a7`).

## One protocol or two

The plan was a new endpoint with its own credit, streams and probes, of about 1,100 lines. It was not built. A lane runs `UdpEndpoint` a second time, and
rings carry its datagrams. The UDP code gained about 15 lines, and the first build passed the simulator's judges and ran on `tcp` and `verbs`.
The price is a checksum and acknowledgments that a reliable card does not need, and an unknown wait in the ring.

The teller keeps the endpoint on the socket. With one endpoint for both carriers, a vote that overtakes a block would make that block count as lost.

## The rings

| Question | Choice | What lost, and why |
|---|---|---|
| A card may store an old write again, over a newer frame. EFA promises otherwise only under an option. | The reader copies a frame out and then checks it. The protocol resends what is spoilt. | Reading in place saves a copy, but the bytes could change between checksum and landing. No rule for reusing cells helps, since the copy may come at any time. |
| Where do the accounts travel? | In the 32 bits of completion data | In a frame's header, a spoilt frame would leave a gap or lose a return, and stall the ring for good. |
| Slots or cells? | 512 cells to a ring | A slot for a whole train takes 64 KiB even for an acknowledgment. Four of them for 255 peers and 16 lanes are 1 GiB. |
| What does the card read from? | A mirror of each ring | In a shared pool, writes to a paused peer would hold up those to others. |
| A failed completion | Counts as a wait that only a new connection ends, so the alarm comes after 3 s | An alarm at once would race with the true cause when a peer dies, and could fail a job whose peer has just left. |

## Wrong guesses

- **Hints without `tx_attr`.** libfabric then returns an offer with all its flags on. On the `tcp` of 2.6 the engine crashed in the provider, whose pool of buffers had been
  overwritten, as `FI_INJECT` on a frame of 99 kB would do. Empty attributes ended that. 1.17 showed nothing, so try both versions after a change.
- **`std::ranges::copy` from const bytes** is a loop over bytes with GCC 12. It took 30% of all samples. With `memcpy`, 16×16 fell from 76 to 57 ms.
- **A wait in the ring looks like a queue in the network**, since a card stamps no arrival. Lanes took themselves for bound by the link and slept.
  With spinning, 4×8 at 128 KiB took 8.3 to 9.5 ms, and without it 10.1 to 12.6, on 16 cores of a busy machine.
- In the same runs, frames of 32 KiB took 14.6 to 16.0 ms. Frames of 64 KiB, rings of half the size and three polls in a pass were within the noise. Frames have up to 128 KiB.
- **`net` of 1.17 never lets a thread sleep**: its `fi_trywait` does not reset the descriptor. A mostly idle job took 180 times the CPU of `tcp`. The plain `tcp` of 1.18.0 has the same code, and was not tried.
- Soft-RoCE had not given up on a link that drops everything after 40 s. Only the probes find that.

## A cut outlasts itself

TCP resends after about 0.2, 0.6, 1.4 and 3.1 s, so a cut of 2 s would meet the limit of 3 s. Landfall cannot reach the provider's sockets to hurry them. A wait on the fabric
therefore counts from 0.8 s later. The slowest error in 5,000 schedules of `dead_fabric` came after 4.64 s, so there is little room for more.
That does not cover cuts in turn, so links over `tcp` are also [renewed](bugs/short-cuts-end-fabric-job.md).

## Locked memory

`verbs;ofi_rxm` pinned 33 MiB with one peer, and about 2 MiB for each further one. With `FI_OFI_RXM_BUFFER_SIZE=256` it pins 1.3 MiB beside the rings, with one peer and with five.
Connections open when they are first used, so start-up tries to lock the most that they may need: 2 MiB for a lane and 256 KiB for a peer. That includes a guess for a real card's queues.

## What was run

| Run | Outcome |
|---|---|
| 29,000 schedules of the five suites | No violation |
| All 118 fault scenarios once over `tcp;ofi_rxm`, on an early build | Three failed. Two met a rebuild of the engine. `overlap_three` with seed 26401 had its error after 5.16 s, and after 5.1 s on that day's UDP too. |
| The 36 tests of `soft-roce`, on a host with a load of over 100 | Each has passed, but not all in one run. The first run failed four: a figure for locked memory that was not rounded up, a guest with too little memory, a cut that made no write fail, and `DeadPort`. |

Two failures on Soft-RoCE are unexplained. That `DeadPort` saw its error after 7.1 s, where four later cuts took under 5 s. `FailedWrite` failed in one of three runs on fresh cards, and its message was not kept.
Soft-RoCE itself is frail: once its link had been down, no new job got through, and a link that refused every packet left a process that SIGKILL did not end.

## Speed

Three rounds of [the manual's table](../docs/fabric.md#speed), as p50 in ms, at `104ada61`:

| | UDP | `tcp;ofi_rxm` 1.17 | `tcp` 2.6 | Open MPI 4 | MPICH 5 |
|---|---|---|---|---|---|
| 4×8, 8 KiB | 0.496, 0.535, 0.496 | 0.946, 0.843, 0.769 | 0.919, 0.884, 0.777 | 0.608, 0.580, 0.563 | 1.30, 1.03, 1.02 |
| 4×8, 128 KiB | 9.04, 7.48, 7.51 | 13.5, 14.1, 12.9 | 15.6, 13.2, 12.6 | 8.07, 7.34, 7.77 | 7.65, 7.20, 7.15 |
| 16×16, 8 KiB | 37.7, 36.2, 35.4 | 67.6, 54.5, 53.5 | 59.1, 53.7, 54.6 | 95.2, 82.9, 85.1 | 111, 104, 108 |
| 64×16, 8 KiB | 506, 506, 499 | 911, 892, 850 | 902, 880, 845 | | 1,066, 1,124, 1,117 |

Over `tcp` a byte is copied five times, and over UDP three, which allows 1.67 times the time. It takes 1.5 to 1.8. A real card would leave three copies and no system call.
Landing large blocks directly would leave none, but only a real card can show whether that is worth its risks, and it was not built.
