# The launcher exits with 0 after a failed job that has a Bootstrap of its own

**Open.** The manual once stated this as a rule.

**How it shows.** The job fails, and every rank handles its error and exits with 0. So does `landfall run`, where it would exit with 1 under the usual `Bootstrap`.
Any other exit status of a rank, and any crash, is passed on.

**Cause.** The launcher sees such a `Job` [join and leave](own-bootstrap-reruns-finished-job.md), but takes its exit status only from what a `Bootstrap` passes on.

**Not fixed**, since programs that provoke failures keep them out of the status in this way, as the system tests do. They need another way to say so first.

**Test.** `known.own-bootstrap-hides-failure`.
