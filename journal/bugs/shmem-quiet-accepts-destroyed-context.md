# Quiet, fence and sessions took a destroyed context

**Found by** an independent tester (a model), part: leads.

**How it showed** The job exited with 0.

**Cause** Those calls have no use for the context, and never looked it up.

**Fix** They look it up, and its team.

**Cost** None.

**Test** `shmem.destroyed_context_quiet` and its four siblings.
