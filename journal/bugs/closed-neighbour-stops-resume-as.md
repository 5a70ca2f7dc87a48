# --resume-as failed beside another job's closed folder

**Found by** an independent tester (a model), in a fix that was not yet released.

**How it showed.** Status 2, though jobs accept such a folder.

**Cause.** The fix of [the listing](listing-passes-unreadable-folder.md) made every unreadable folder an error here too.

**Fix.** Only the name's folder and the unnamed one must be readable.

**Cost.** None.

**Test.** `restart.owners.Adoptions`.
