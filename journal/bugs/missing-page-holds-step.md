# A page that never comes holds its step without an error

**Open.** No fix can keep P7.

**Found by** a reviewer (a model).

**How it shows.** A buffer in ordinary memory has a page whose pager does not answer. The members of its step wait without end.

**Cause.** A wait for a page counts as slow and not as silent.

**Why no fix is possible.** Suppose that the step failed after a time T. Take a second run, in which the pager answers just after T. Up to T the two runs are the same
in all that any process can see. The second has no crash, pause or cut, so P7 demands its success, and it would fail too.
[A tester's slow page](slow-page-is-taken-for-deadlock.md) was such a run. Nor does it help to copy in place of lending: the rank then waits for the page itself, as in any
access of the program's own. Only the user knows how long a step may take, and says so with `--step-timeout`, which needs `landfall run --max-restarts`.
An independent tester (a model) has checked this argument.

**Test.** The expected failure `known.missing-page-holds-step`.
