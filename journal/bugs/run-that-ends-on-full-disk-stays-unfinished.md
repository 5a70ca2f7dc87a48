# A run that ended on a full disk stayed unfinished

**Found by** an independent tester (a model).

**How it showed.** Nothing said so, and the next member was refused.

**Cause.** It had no room for a claim, and only a claim could hold the mark.

**Fix.** It adds `-finished-` and its id to the name by which it has shut out the last job. A rename needs no room, and a later failure renames it back.

**Cost.** None. Earlier versions take such a run for stopped.

**Test.** `restart.ends.FailingDisks`.
