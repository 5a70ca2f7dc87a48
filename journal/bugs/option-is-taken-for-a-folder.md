# Two slips in `--checkpoint-dir` made a folder of the wrong name

**Found by** an independent tester (a model), part: a new user.

**How it showed.** `--checkpoint-dir $UNSET --max-restarts=3` ran without restarts, in a folder named after that option. `--checkpoint-dir=~/saved` made `./~/saved`.

**Cause.** A path can be any text, and a shell does not expand `~` after `=` in an argument.

**Fix.** No setting's option takes a value that begins with `--` or `~/`.

**Cost.** Such a folder must be written with `./` before it.

**Test.** `restart.upkeep.Folders`.
