# SIGCONT from outside freed ranks that their launcher had paused

**Found by** an independent tester (a model).

**How it showed.** A replaced machine was suspended and resumed, and its rank wrote on.

**Cause.** [The pause of ranks that have left](replaced-rank-overwrites-new-output.md) sent SIGSTOP only once.

**Fix.** The launcher stops them again at each turn, at least four times a second. They can write until then, as any rank that wakes can.

**Cost.** It reads `/proc` that often during the pause.

**Test.** `restart.leavers.CutLeavers`.
