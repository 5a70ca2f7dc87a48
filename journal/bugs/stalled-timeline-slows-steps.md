# The manual said that a stalled timeline disk never slows a step

**Found by** an independent tester (a model), part: fixes to the core.

**How it showed.** Two seconds into a freeze of the disk, a job fell from 20,000 steps a second to 10.

**Cause.** Beyond 16 MiB of unwritten events each step waits 0.1 s, [by design](timeline-disk-stall-ends-job.md).
The manual's sentence was wrong.

**Fix.** Only the manual changed. A disk that takes nothing leaves three choices: lose events, fill the memory, or
slow down. The first two lose data or end the job.

**Cost.** None.

**Test.** None.
