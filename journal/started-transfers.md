# Puts and gets that do not wait

## The problem

A put always copied its source: the put all-to-all at 4×8 and 1 MiB took 45 ms where the collective took 24.
A get always blocked, and cost 1.8 µs even within a node. Each flow was one FIFO, which a put of any size in
place would have blocked for its whole length.

## The handle

| Option | Against it |
|---|---|
| An object whose destructor waits | OpenSHMEM's `_nbi` calls keep no handle, and C and Fortran would need a registry. |
| Only flushes complete a transfer | A program could not reuse one buffer while others travel. |
| A serial number (kept) | A test scans the open requests, at most 1,024. |

The danger of a plain number is a buffer that is freed too early. Freeing symmetric or private memory now waits
for its transfers. Only the rank writes ordinary memory, when it reaps a completion, and it reaps none once
the job has halted.

## A fence behind a get

A reply reads the heap when it is sent, and again when it is resent. That was harmless while gets blocked. Now a
get, a fence and a put of the same bytes could return the later put. The planted bug `fence_passes_a_get` shows it.

| Option | Price |
|---|---|
| The target copies the bytes when the request arrives | Up to an asker's whole credit for each node that asks: 200 MB a lane at 64 nodes. Not built. |
| The fence waits at the source for earlier replies (kept) | A round trip, only where a fence follows a get. Verbs' `IBV_SEND_FENCE` does the same. |

Only the first request after the fence waits, so a thousand gets behind one fence still overlap.

## Whose turn it is

Queues by source rank would still put a rank's word to one target behind its own 256 MiB to another, which P3
forbids. So each pair is a stream, linked through the table of open accesses, and streams take turns as in
FQ-CoDel. What remains is the wait behind bytes that are already in the target's socket: a put and flush take
0.73 ms beside 64 MiB puts on the same lane, against 0.02 ms alone. Beside staged puts, which never queued more than
1.5 MiB, b249408 took 0.12 ms.

## A get within a node

It is a load from the neighbour's read-only mapping, 0.07 to 0.14 µs with its locks and argument checks. With an operation open
on that target it takes the lane as before, so it never passes a put. Puts within a node stay with the lane, since a rank
writes only its own memory.

## The boundary

`RmaTransport` has one `post` with an opcode, as verbs do, and a completion queue that its caller polls. Callbacks would have made
the transport and `Origin` refer to each other. The target's side is `Regions`, which RDMA would replace by
registration. Holding an ordered write is inside the UDP transport, and the interface promises only the order.
