# SIGCONT from outside freed ranks that their launcher had paused

**Found by** an independent tester (a model).

**How it showed.** A replaced machine was suspended and resumed, and its rank wrote on.

**Cause.** [The pause of ranks that have left](replaced-rank-overwrites-new-output.md) sent SIGSTOP only once.

**Fix.** The launcher stops them again at each turn, at least four times a second. They can write until then, as any rank that wakes can.

**Cost.** It reads `/proc` that often during the pause.

**Why the rest stays.** No process can block SIGCONT, and a machine's processes resume in any order. A freezer would hold, but needs a control group that the launcher does not own.
So would `ptrace`, which many sites forbid and a debugger excludes. Neither was built, since neither would make a suspended machine safe: let the suspension begin just before the launcher's pause,
and the rank [writes as it wakes](woken-machine-appends-stale-output.md), before any code of Landfall has run. To kill the ranks in place of the pause would fail a job for a short cut.

**Closed.** Since files are [registered](../output-at-checkpoints.md#fencing), it cannot write to one that it has open. A file that it opens anew cannot be protected. It is [a rule of the manual](../../docs/output.md#a-machine-that-was-replaced).

**Test.** `restart.leavers.CutLeavers` and `restart.registered.Replacements`.
