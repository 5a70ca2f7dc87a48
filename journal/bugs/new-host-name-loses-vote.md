# A new host name took a launcher's vote

**Found by** an independent tester (a model), before that code was released.

**How it showed.** A machine was renamed, and its launcher was later killed. The successor had no vote.

**Cause.** The host name was in the names of both files, though only the copy on disk needs it.

**Fix.** It is now in their contents, and is compared only if the file in memory is gone.

**Cost.** None.

**Test.** `restart.traces.Crashes`.
