# Checkpoints that are unpacked without their claims are not noticed

**Open.** No fix was built.

**Found by** an independent tester (a model).

**How it shows.** A backup of only the `checkpoint-*` folders is unpacked where another run of that name has made several shifts. The job goes on from that run's state, with status 0.

**Cause.** A checkpoint whose claim is missing counts as the folder's own.

**What a fix needs.** Sound folders have such checkpoints too: after a resume from a copy without claims, or if an old one cannot be removed. A claim lists earlier runs, but a checkpoint names only its attempt if the job can restart.
So claims would have to list the checkpoints that they found, which changes the format.

**Test.** The expected failure `known.unpacked-checkpoints-without-claims-are-not-refused`.
