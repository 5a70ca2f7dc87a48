# A launcher that returned without `--checkpoint-dir` used up the restarts

**Found by** an independent tester (a model).

**How it showed.** It was let in, and 55 attempts failed in 25 s.

**Cause.** Only the ranks compared their folders. Launchers may differ in the option, since a script may set the folder.

**Fix.** Launchers tell each other whether all of the run have had the option. If so, one that returns without it says so and exits, before it accepts a plan. Its vote stays for its successor.

**Cost.** A launcher cannot move the option into its script in the middle of a run. Where a script sets the folder, a launcher that returns with another script still uses restarts.

**Test.** `restart.traces.ScriptsFolders`.
