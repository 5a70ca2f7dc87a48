# After a lost run, a retry loop that exported its try number never formed a job again

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed.** Two of three machines rebooted, and came back at try 1. The survivor gave up and went on to try 2. That failed, and so did
every later try, with "may belong to another run". 0.4.0 succeeded at the second.

**Cause.** The survivor's next launcher [failed along with the returned ones](rebooted-machines-join-next-member-after-lost-run.md), so the
counts stayed one apart.

**Fix.** A returned launcher says that it leaves only to catch up, and one whose session has moved on waits for its successor. All still fail
if the returned launcher's own session has moved on from a job, since a value may then have passed between the machines.

**Cost.** If the returned machine does not try again, the survivor's next run fails only after `--startup-timeout`.

**Test.** `restart.runs.Reboots`, `test_catch_up_with_a_loop_that_counts_its_tries`.
