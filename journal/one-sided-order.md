# One-sided calls before a call that uses the same memory

## The problem

A step waited for the rank's one-sided operations before it entered. But three callers staged its blocks
before that, and its window opened at once. So a `start_get` into `send`, or a `start_put` from `receive`,
gave success with wrong bytes. An allreduce in votes read its values early too, a checkpoint copied before
its first vote, and a restore after its last. The history checker missed all this, since it aimed only
the remote ends of one-sided calls at a step's buffers. With local ends and checkpoints added, one run
of `surround` shows over 270 violations in the old code, and one of `resume_processes` over 150.

## Options

| | Cost | Flaw |
|---|---|---|
| Refuse a buffer that a transfer still uses | A search of the open requests | Depends on timing |
| Flush in every call | None when nothing is open | `start()` would wait for other nodes, and each new call must remember it |
| **The step stages its own blocks, after the flush** | None when nothing is open: a small copy is made in the pass that enters | `start()` leaves all but the first 256 KiB to the progress thread or to `wait()` |

With the last, no caller stages, so none can get the order wrong. It also ends the long copy under the lock.
A plan that is released while operations are open keeps its window closed until it starts.

Calls that touch the caller's memory outside a step remain. `CompoundCall` flushes for those that are built on it.
A checkpoint copies after the vote on its room, and takes one more small step for the checksums. Moving
that vote to the front was shorter, but the error could then not name the memory that is needed.

A restore ends with one more vote. If the job ends during that vote, the restore still succeeds: it is
committed and whole, an error would promise untouched arrays, and no put can follow.
