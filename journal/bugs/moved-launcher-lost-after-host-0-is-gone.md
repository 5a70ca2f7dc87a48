# Once the rendezvous host is lost, a launcher that returns at a new address never meets the job

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed.** A spare had replaced launcher 0. Then another machine was lost, and came back at a new address. The job failed with
"no spare is left". 0.4.0 has it too.

**Cause.** The newcomer knows only the rendezvous, where nobody listens, and the survivors know only its old address.

**Fix.** Each launcher keeps a note of where the others are. Unlike the other notes, it is named without the machine's boot or address. A
launcher that has heard nobody for 3 s asks at those addresses for the very processes that its forerunner knew, since the machines may have
gone to another job with the same token and port. It calls those that answer, and is then like one that is back at its old address.

**Cost.** One more small file in `/tmp` and `$TMPDIR` for a job between machines. It stays if the launcher is killed or gives up.

**Open.** A new machine, or one that has emptied `/tmp` and `$TMPDIR`, has no note, unless `TMPDIR` is shared. Then neither side has any
address of the other, so no call can be made. A broadcast would not leave the subnet. Starting launcher 0 again, wherever the rendezvous
name points, brings both together.

**Considered and not built.** A newcomer could try every launcher's port at the rendezvous name. That helps only once the name points to
a survivor, where launcher 0 can be started just as well.

**Test.** `restart.machines.LostHosts`. What is left is `known.moved-launcher-lost-after-host-0-is-gone`.

**Since 0.5.0** launchers [leave no notes](../run-ids.md), so the fix above and `restart.machines.LostHosts` are gone. Every launcher at a new address needs launcher 0.
