# A lost ssh connection stopped a run with status 0

**Found by** an independent tester (a model).

**How it showed.** A model that handles SIGTERM ended at step 58 of 200, and its spare was not used.

**Cause.** A host that loses its connection sends its ranks SIGTERM, and their orderly leave counted as success.

**Fix.** That of [one-shutdown-ends-unfinished-job-with-0](one-shutdown-ends-unfinished-job-with-0.md).

**Cost.** The same.

**Test.** `restart.ends.Signals`, which gives one launcher that signal.
