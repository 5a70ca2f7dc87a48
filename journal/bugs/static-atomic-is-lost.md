# A PE's own C atomic on a static variable could be lost beside a peer's

**Found by** a model that read the manual, which stated it as a limit. OpenSHMEM leaves that mix undefined, but it worked in 0.4.1.

**How it showed.** One PE counted with `__atomic_fetch_add`, and another with `shmem_long_atomic_inc`. The total was too low.

**Cause.** A lane read and wrote the word [through `/proc/self/mem`](../openshmem-statics.md), in two calls. That file also needed a dumpable PE.

**Fix.** A thread of the target carries out each access, as an *errand*. The lane does not wait for it, so a paused PE holds up no other target.

- An errand's acknowledgment says only that it has arrived, so each gets a reply, a put too.
- Errands keep their order among themselves. A fenced access to the heap waits at its origin for their replies, as it does for a get's.
- They are always staged, which bounds what a lane keeps for a paused target.
- The thread first touches each page as a futex. That tells of a hole without a signal, and without the lock of the address space. A protected page is still
  written through `/proc`, as 0.5.0 promised.

**Cost.** Each access wakes that thread, and none completes while its target is paused. Each rank takes 0.5 MiB more of addresses in its node's segment.

**Test.** `shmem.own_atomics_on_a_static_count_too`, `shmem.statics_of_an_undumpable_pe`, `shmem.a_paused_pe_holds_up_no_other_target`, `shmem.calls_pass_a_protected_page`,
`unit.Exposed.*`, and the simulator's `lent_pages`.
