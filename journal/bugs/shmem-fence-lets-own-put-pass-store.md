# A PE's put to itself landed after a store that followed a fence

**Found by** an independent tester (a model), part: clients.

**How it showed** The put overwrote the later store, or a peer saw a flag before the block.

**Cause** A fence only marked the queue, which plain stores do not pass through.

**Fix** A fence that covers the caller flushes the caller's operations on itself.

**Cost** Such a fence waits while an operation on the caller is open.

**Test** `shmem.a_fence_orders_own_puts_before_stores`.
