# A waiting rank can undo a new affinity

**Open in part.**

**How it shows.** Somebody sets a thread's affinity while it moves to its [home core](../waiting-and-cores.md). The thread ends up with its old affinity.

**Cause.** It moves by binding itself to that core, and then restores what it had read before. On a busy core, a time slice can lie between the two.

**Fix.** It restores the old affinity only if it is still bound to that core alone. That costs one more system call for each move.

**What stays.** Linux has no call that compares and sets an affinity, and none that moves a thread without setting it. So a change is still lost if it falls between a look and the next call,
or if it binds the thread to its home core. Only giving up home cores would end that, at the costs that their page lists.

**Test.** `unit.HomeCoreMove.KeepsAnAffinityThatIsSetOnTheWay`. `known.waiting-rank-undoes-affinity` expects what stays.
