# What a global fence costs

The aim was that per-target fences keep 90% of unfenced bandwidth, and have twice that of a fence over
all targets, at 1,024 ranks and 8 KiB. The figures are in `docs/failures-at-scale.md`.

`Job::fence_all()` only bumps a number, so it cannot stand for the naive global fence. `flush_all()`
does. The open choice was the batch. With one block a batch, the aim is met in two rounds of three.
With 16, the global fence beats even unfenced puts. Both are published, since the first alone would
mislead.

That a waiting variant beats one that never waits means that deep queues of puts cost something. An
unfenced rank fills its 3 MiB of staging, and a batch of 16 uses 128 KiB. Resends are not the cause:
302 of 1.8 million datagrams at 32×16. Two guesses failed, in single runs:

| Guess | Change | Before, after (ms a step) |
|---|---|---|
| The staging is too large for the caches | 64 buffers instead of 384, `bench put` at 32×16 | 244, 560 |
| A full rank wakes for each freed buffer and sends a trickle | Wait for 64 free buffers, `target-fence` at 64×16 | 1,136, 1,121 |

Neither was kept. Not tested: whether batches keep a node's ranks on the same target, and so make
longer offload trains.

We also expected a real round trip to restore the order, and added the `congested` table. It does so
only while the job is small. With 32 ranks a core the processors are the limit, not the waiting.
A fair answer needs separate machines.

## After tuning

Before the speed work, three rounds at 1,024 ranks gave per-target fences 1.5, 2.3 and 2.3 times the
bandwidth of a fence after each block. One round afterwards gave 2.1. So the aim of twice is met
without margin. The batch of 16 still wins, by 1.3 times instead of 1.7.

The cause was the guess that was not tested: see `full-pipeline.md`.
