# After a lost run, a retry loop that exports its try number never forms a job again

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed.** Two of three machines rebooted, and came back at try 1. The survivor gave up and went on to try 2. That failed, and so did
every later try, with "may belong to another run". The same happens if the survivor is a spare. 0.4.0 succeeded at the second.

**Cause.** The survivor's next launcher [fails along with the returned ones](rebooted-machines-join-next-member-after-lost-run.md), so the
counts stay one apart.

**Tried and failed.** The survivor waited for the returned machines' next try. That [gave a wrong result](catching-up-joins-another-member.md), and was undone.

**Open.** To launchers, a member's number that the reboot has reset looks like any variable that differs by machine.

**Test.** `known.retry-loop-never-runs-again`.

**Closed in 0.5.0.** With the try's number as the count of the [run id](../run-ids.md), the rebooted machines catch up. The test is `restart.run_ids.Reboots`.
