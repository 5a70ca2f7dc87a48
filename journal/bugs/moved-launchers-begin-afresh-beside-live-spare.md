# Launchers that returned at new addresses began afresh beside a live spare

**Found by** an independent tester (a model), part: leads.

**How it showed.** Both nodes were lost in turn and returned at new addresses. In about half of the jobs they
began from step 0, though the spare with the checkpoint was up.

**Cause.** The spare's calls to the old address outlasted the 3 s for which a first attempt waited.

**Fix.** The first attempt waits for every spare, as for [the paused
one](paused-spare-lets-job-begin-afresh.md). The speed of calls then no longer matters.

**Cost.** As there.

**Test.** `restart.runs.Beginnings`, in which the spare stays unheard for longer than those 3 s.
