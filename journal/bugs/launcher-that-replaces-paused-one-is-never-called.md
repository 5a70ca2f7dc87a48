# A launcher that was started elsewhere for a paused machine was not called

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed.** A machine's processes hung, and its node rank was started on another. The job failed with "did not come back", and its
checkpoint was lost. 0.4.0 had it too.

**Cause.** Survivors took the new launcher's call, but kept their own connection to the old one, whose kernel acknowledged everything.

**Fix.** A call with a new ticket from a new address drops that connection.

**Cost.** One new call to the launcher that has moved. Reading the change shows no other.

**Test.** `restart.machines.Moves`, `test_of_a_launcher_whose_old_self_is_only_paused_are_followed`.
