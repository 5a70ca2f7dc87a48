# `faults.drop_large_link` found errors late that were in time

**Found by** CI, and traced by an independent tester (a model).

**How it showed.** On starved cores 11 of 186 runs had their errors 5.2 to 12.1 s after the fault, but only 3.2 to 4.2 s after the job's last success.

**Cause.** The test was wrong in two ways.

- Its link was not dead. It dropped packets of over 1,000 bytes. A sender that falls back to an MTU of 1,280 resends a lost piece in equal fragments of 710 bytes or more, and those passed. The call succeeded, and only the next got stuck.
- The judge started its 5 s at any call that took over 2 s, even one that succeeded and had only lacked a core.

**Fix.** The bridge drops packets of over 700 bytes, so nothing that was lost once can pass. It also notes when it first dropped more than a heartbeat, and the 5 s count from then:
no call can have needed the link before. For large datagrams they still begin no sooner than the first call of a step that failed, but a call that succeeded while the link was dead no longer counts.
That is the promise: "a call that has returned needs none". Seeds, workloads and the 5 s are unchanged.

**The same mistake elsewhere.** `drop_large_node` and `halo_drop_large_node` share both. `bulk_cut_link` and the other cuts of one link counted from the fault, though starved ranks may fill their blocks for seconds before they send any.
They count from the first loss too, which on idle cores comes 50 ms after the fault. `far_target` has neither mistake, and is unchanged: its 20 ms are a median's, and it needs cores.

| Option | Why not |
|---|---|
| A limit of 600 bytes alone | 3 of 64 runs failed, against 3 of 61. |
| Count from the job's last success, or from the last rank to enter | A rank that goes on, or comes late, would hide a late error. |

**Test.** `faults.checker` has histories for each rule, 10 ms to either side of the limit. With 2 s added to the library's wait for a dead link, all three `drop_large` scenarios fail, at 5.5 to 6.1 s.
