# A page that never comes holds its step without an error

**Open.** No fix was tried.

**Found by** a reviewer (a model).

**How it shows.** A buffer in ordinary memory has a page whose pager does not answer. The members of its step wait without end.

**Cause.** A wait for a page counts as slow and not as silent, since a slow page must not end a job.

**Test.** The expected failure `known.missing-page-holds-step`.
