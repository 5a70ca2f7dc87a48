# A size that could not restore used up the run

**Found by** an independent tester (a model).

**How it showed.** A model left out a tile of land. Its tiles for fewer ranks reached over cells that nobody had saved. One machine was away for 10 s, and the smaller attempts used all restarts.

**Cause.** The planner knew only that a smaller job was allowed.

**Fix.** A job that has shrunk is on trial until it has restored. If it fails so with the last restart, the launchers wait for more machines than it had, and the next attempt uses no restart. While it is on trial, neither a refusal nor ranks that leave before they fail end the run.

**Ruled out on paper.** To wait after the first such failure would take a passing fault for a wrong size, and end a run that could go on. The launcher cannot tell the two by the program's status.

**Cost.** A run that fails for good at the smaller size ends only after `--startup-timeout`.

**Test.** `restart.sizes.TooFew`.
