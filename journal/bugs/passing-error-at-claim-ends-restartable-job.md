# A passing error of the disk ended a job with restarts left

**Found by** an independent tester (a model).

**How it showed.** One EIO as a restore opened the folder was called a mismatch that no restart can cure.

**Cause.** Every failure of the claim was a refusal.

**Fix.** After EIO, ESTALE or a timeout, a restore ends only the attempt, and a checkpoint goes on and tries the disk later. The first fix forgot that claim if the writer was then replaced, as a tester (a model) found.

**Test.** `restart.disk_faults.Claims`.
