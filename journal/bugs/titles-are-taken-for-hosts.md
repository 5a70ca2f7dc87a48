# A host file's row of titles was taken for hosts

**Found by** an independent tester (a model).

**How it showed.** A file with the lines `host,slots` and `127.0.0.1,2` named three hosts.

**Cause.** Each word that is no number is a name.

**Fix.** A first line without a digit is skipped if its last word is a title for slots.

**Cost.** None.

**Test.** `launch.hosts.Lists`.
