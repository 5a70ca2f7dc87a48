# Finished files that are shifted by number are shifted again after a restart

**Found by** an independent tester (a model).

**How it shows.** A program renames `out.2` to `out.3`, `out.1` to `out.2` and `out` to `out.1`, and is killed before its next checkpoint. The restore undoes only the last rename.
The repeated shift leaves a gap in the numbers, and overwrites a file that an undisturbed run keeps. The status is 0.

**Cause.** A checkpoint knows only the paths that are registered, and not where their earlier files lie.

**Fix.** The program shifts them with `rename_output`, and a restore undoes each rename from a list. One that shifts them by itself is refused. See [declared renames](../declared-renames.md).

**Test.** `restart.registered.Renames`, `CutRenames` and `OwnRenames`.
