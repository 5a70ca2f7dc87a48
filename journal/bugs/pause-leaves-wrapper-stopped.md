# The launcher's own pause left a wrapper stopped

**Found by** an independent tester (a model).

**How it showed.** After a short cut, `runuser` stayed stopped, and the job hung.

**Cause.** [The pause of ranks that have left](replaced-rank-overwrites-new-output.md) ended for parents first. The wrapper found its child stopped, and stopped itself.

**Fix.** Children are resumed first, and any that stops again is resumed again, until none has for 5 s.

**Tried first.** The order alone. The test still hung, probably since a wrapper can see its child stopped just before it stops too.

**Cost.** A user's SIGSTOP for such a rank is undone in that time.

**Test.** `restart.leavers.CutLeavers`.
