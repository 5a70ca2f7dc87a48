# The line of a finished run gave status 0 without running

**Found by** an independent tester (a model), part: output.

**How it showed.** In four ways, none of which needs a fault.

- A user changed the input and ran the line again. It exited with 0, and left the old result.
- Where only the ranks' script named the job, the script ran up to its restore. `./model > results` emptied the results.
- In a line of two jobs, the first one's restore ended the script with 0, though `--resume-as` had reopened the second.
- A run that finished before its first checkpoint did not count as finished. The next line undid its rename, and overwrote its result.

**Cause.** Status 0 had two meanings: "has run" and "ran once, with input that may have been the same". The launcher
looked only in the folder that its own name picked, and the tenancy looked for an end only beside a checkpoint.

**Fix.** The launcher looks in all job folders for one that its line has finished, and then exits with 73 before it starts
anything. The messages by which ranks, writers and launchers agreed on a repeat are gone. The launcher's name for the job is
part of the line, so members that share a command stay apart. With a name, the working folder is no part of it, so a spare
with a folder of its own is refused at once too. A job's end counts without a checkpoint. `--resume-as` takes `DIR/OLD` even if it has finished.

A tester then found that `--resume-as` for a job that had finished without a checkpoint took those of its neighbour, the only unfinished one. Such a job is now reopened as it is.

**Options that were dropped.**

- A fingerprint of the input: a model may read any file or variable.
- Letting a line start if another job of the folder is unfinished: an ensemble has such jobs, and the finished member's `>` would empty its results.

**Cost.** Loops must ask `landfall finished` first. One line that runs a new job each time, whose program takes the name from its input, needs a
new `--job` each time. Each launcher lists the job folders once more.

A run whose script alone names the folder leaves a link to it in the working folder. Refusing such a script outright would have broken lines that work.

**Still open.** If that link is missing, as in a read-only working folder, the repeat gets `mismatch` only after the script's `>`.

**Test.** `restart.exits.Repeats`.
