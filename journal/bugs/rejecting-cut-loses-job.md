# A long cut by a firewall that resets TCP lost the job

**Found by** an independent tester (a model), part: the core under faults.

**How it showed.** Firewalls answered one of three machines with resets for 9 s. Its launcher said that the
checkpoint was lost and exited with its copies, and the others waited for it in vain.

**Cause.** A launcher took another for dead once its connection had ended and a call was refused. A firewall
does both.

**Fix.** The connection must have been closed in order, as the kernel does for a process that ends. A reset,
or a refusal alone, counts as silence. A living launcher gives up a connection only by a reset. A TCP proxy
between launchers that closes its connections and stops listening would still pass for a death.

**Tried and dropped.** Believing a refusal only after some seconds was considered. It would only move the
limit.

**Cost.** If a launcher dies unseen, as during a cut, a lost checkpoint is reported only after
`--startup-timeout`.

**Test.** `restart.machines.Firewalls`, `test_that_reject_for_long_are_waited_out`.
