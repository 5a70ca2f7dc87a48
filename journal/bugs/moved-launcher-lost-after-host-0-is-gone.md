# Once the rendezvous host is lost, a launcher that returns at a new address never meets the job

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed.** A spare had replaced launcher 0. Then another machine was lost, and came back at a new address. The job failed with
"no spare is left". 0.4.0 has it too.

**Cause.** The newcomer knows only the rendezvous, where nobody listens, and the survivors know only its old address.

**Fix.** The [trace of a run](new-launchers-begin-afresh.md) has the addresses of its other launchers. A successor that has not met the run after a second calls them. Only [the very processes](trace-joins-job-of-another-rendezvous.md) that its predecessor knew take that call.

0.4.1 had such a note. 0.5.0 dropped it with [all notes](../run-ids.md), and its test too, so the bug came back.

**Cost.** Some 60 bytes in that file for each launcher.

**Open.** A new machine has no trace. Then neither side has any address of the other, so no call can be made. A broadcast would not leave the subnet.
Starting launcher 0 again, wherever the rendezvous name points, brings both together.

**Considered and not built.** A newcomer could try every launcher's port at the rendezvous name. That helps only once the name points to
a survivor, where launcher 0 can be started just as well.

**Test.** `restart.traces.LostHosts`. What is left is `known.moved-launcher-lost-after-host-0-is-gone`.
