# A launcher that came back to a run with no restart left joined the survivor's next member

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed.** Two machines looped over members. With the last restart used up, one rebooted and began its loop again. The survivor
failed and went on, and its member 2 formed one job with the other's member 1, with status 0. In 0.4.0 the returned launcher left with it.

**Cause.** [The values of the old run were compared](rebooted-machines-join-next-member-after-lost-run.md) only if that was given up, and
not if it had failed or succeeded.

**Fix.** They are compared after any end that the launcher has overheard. A launcher that is only early for the next run overhears one
too, and with `run + node` it has the other's old value. So it is exempt if its own session has moved on from a job, and the other's note
is removed once all launchers were heard to know the outcome, even if their successors have called since.

**Cost.** The survivor's next run [fails with it](retry-loop-never-runs-again.md), where 0.4.0 ran it.

**Test.** `restart.runs.Reboots`: `test_after_the_last_restart_join_no_later_member`, and
`test_are_not_suspected_of_a_launcher_that_is_only_early` for the healthy loop.
