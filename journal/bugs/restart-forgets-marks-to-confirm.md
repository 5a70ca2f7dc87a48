# A successful run left a member from before its restart unfinished

**Found by** an independent tester (a model).

**How it showed.** The member had ended with `_exit(0)`, and `landfall finished` said no for good.

**Cause.** The launcher [confirmed](death-after-leaving-counts-as-finished.md) only the marks of its last attempt.

**Fix.** It keeps those of all attempts, but for the ones that it has taken back.

**Cost.** None.

**Test.** `restart.exits.ShortCuts`.
