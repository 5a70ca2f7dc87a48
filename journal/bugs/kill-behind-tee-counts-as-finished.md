# A run counts as finished if its script hides a kill

**Open.** No fix was built.

**Found by** an independent tester (a model).

**How it shows.** In `./model | tee log`, the model is killed after leaving. The script exits with 0, and the folder says "finished".

**Cause.** A launcher that succeeds [confirms the mark](death-after-leaving-counts-as-finished.md) for all ranks. Behind a script, it cannot tell that kill from `_exit(0)`. `set -o pipefail` passes the status on.

**Test.** `known.kill-behind-tee-counts-as-finished`.
