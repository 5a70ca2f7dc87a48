# A job deletes the user's files

**Found by** an independent tester (a model).

**How it showed.** With `--checkpoint-dir runs` and the job `sea`, every file and tree in `runs/sea` whose name began with `tmp-` was removed.

**Cause.** Old checkpoints are renamed to `tmp-checkpoint-...` and then removed. The removal looked only at the first four letters.

**Fix.** It takes only the exact names that a writer makes, with the right number of digits. The same holds within an old checkpoint: any other file stays there, and the job says so.

**Cost.** None.

**Test.** `restart.disk_room.Removals`.
