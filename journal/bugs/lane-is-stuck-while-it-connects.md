# A lane is taken for stuck while it connects

**Found by** `VerbsStartUp` on Soft-RoCE, which failed once and then passed.

**How it showed.** A job of 12 nodes ended in its first step: `lane 0 of the engine of node 5 (rank 5) has been stuck for 3s`. The guest's four emulated cores were shared with builds.

**Cause.** `ofi_rxm` sets up a connection within the first write to a peer, and a lane wrote to all peers in one pass. Each lane's calls to the provider were timed from poll to poll:

| The guest, with 12 nodes | Longest pass that was logged | Its CPU time | Jobs that failed |
|---|--:|--:|--:|
| Three cores on three | 1.4 s, in 12 calls | 0.13 s | 0 of 3 |
| Four cores on one | 2.1 s, in 12 calls | 0.31 s | 1 of 1 |
| The same over `tcp` | 2.1 s, in 12 calls | 0.30 s | 2 of 2 |
| The same over UDP | | | 0 of 2 |
| The same over `verbs`, with the fix | 2.3 s, in one call | 0.25 s | 3 of 4 |

So there are two causes. A pass grew with the number of peers, which would also end a large job on real cards. And a starved lane waits for a core nine tenths of the time, so that even one call can take seconds: it accepts all requests that have come.

**Fix**, of the first. A pass begins connections for 20 ms, and leaves the other peers to the next. `tcp` is left out, since its connections are cheap on a real machine, and a lane that shares its core would get to only one in a pass.
The second is [overload](starved-fault-tests-miss-their-times.md) within libfabric, and remains. Give the guest cores of its own.

**Test.** `fabric.OtherCards` has a card that takes 0.3 s for each of 12 peers. Without the fix its job ends with the same message.
