# A job that was given one checkpoint's folder began afresh in it

**Found by** an independent tester (a model).

**How it showed.** `--checkpoint-dir DIR/NAME/checkpoint-...` restored nothing, without a word. With `DIR/NAME/.`, the refusal advised the wrong folder.

**Cause.** Only `DIR/NAME` was known as a mistake.

**Fix.** A new job is refused a folder that has a checkpoint's name. A final `.` no longer counts as a name.

**Cost.** None.

**Test.** `restart.owners.Members`.
