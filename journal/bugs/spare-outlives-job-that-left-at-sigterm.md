# A spare waited for a job whose ranks had all left at SIGTERM

**Found by** an independent tester (a model).

**How it showed.** All members got SIGTERM, and the program left in good order with status 75. Each launcher said that the spare had taken over its checkpoint. The spare had nothing, and failed after `--startup-timeout`.

**Cause.** Such a launcher exited without waiting to hear how the other members had ended, so nobody declared the outcome. Its message named an heir that it had only chosen.

**Fix.** Unless a member stays, it waits for those that it hears, for at most their grace. If all ranks have left, the job fails everywhere at once. If some have not, it hands on its pieces as usual.
Where only spares and new launchers are left to restart, the line now gives that as its cause, which was empty.

**Cost.** Such a launcher may exit later by the others' grace.

**Tests.** `restart.Shutdowns.*` and `restart.shutdowns.Pairs`.
