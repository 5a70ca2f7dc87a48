# A lighter default profile

## The problem

`jitter` holds 1.1% of all datagrams for up to 200 µs. A small step waits for its worst draw, and a held datagram cuts its train
in two. The delay is there to show a missing fence, but no fence concerns a collective's blocks or votes.

## The choice

`light` draws the same 1.1%. One-sided traffic, heartbeats and a lane's acknowledgments and probes are delayed as before. A block or a vote,
and all else on a rank's socket, swaps places with the next datagram for the same peer, so its train stays whole. If the pass has
no such datagram, it leaves last, and no sooner than 10 µs after the pass began to send.

- **The socket spins for those 10 µs.** A timer was not built: Linux adds 50 µs of slack to a sleep, and a rank that has left its call would need its progress thread.
  On a fabric, which has no such socket, the datagram takes the ordinary queue of delays.
- **Only a datagram for the same peer ends a hold,** since no receiver would see any other as reordering.

CTest sets `jitter` for every job that names no profile (`tests/environment.cmake`), and so does the launcher's harness.
`system.light.*` and `faults.soak_light` run the default.

## A missing fence still shows

Rank 0 puts a word and then a flag without a fence, 20,000 times. With three seeds, rank 1 saw the flag without the word so often:

| `none` | `light` | `jitter` |
|---|---|---|
| 0, 0, 0 | 201, 220, 206 | 196, 239, 219 |

## What it gains

This is no gain of the code. One commit, 4 nodes of one rank on ordinary memory, 4 cores of a busy Zen 5; p50 in µs of three runs in turn:

| Block, MTU | `jitter` | `light` | `none` |
|---|---|---|---|
| 8 KiB, 9,000 | 106, 117, 131 | 87, 88, 102 | 71, 88, 97 |
| 8 KiB, 1,500 | 173, 178, 182 | 90, 100, 100 | 91, 99, 101 |
| 128 KiB, 9,000 | 291, 310, 311 | 235, 248, 263 | 215, 253, 260 |
| 128 KiB, 1,500 | 388, 394, 407 | 319, 328, 347 | 333, 337, 337 |

A quiet 32-core Zen 3, with a core for each rank, in ms:

| Nodes × ranks, block, MTU | `jitter` | `light` | `none` |
|---|---|---|---|
| 4×8, 8 KiB, 9,000 | 0.71, 0.72, 0.75 | 0.69, 0.73, 0.75 | 0.68, 0.71, 0.73 |
| 4×8, 8 KiB, 1,500 | 0.76, 0.78, 0.88 | 0.74, 0.75, 0.78 | 0.67, 0.69, 0.72 |
| 8×4 in four teams, 8 KiB, 9,000 | 0.46, 0.47, 0.54 | 0.30, 0.31, 0.32 | 0.29, 0.31, 0.38 |
| The same, 128 KiB, 1,500 | 2.06, 2.09, 2.10 | 1.88, 1.91, 1.99 | 1.81, 1.97, 2.04 |
