# Two runs with one token, address, command line and folder can mix

**Found by** a developer (a model), by reading, and then shown on real processes.

**How it showed.** Runs differed in one variable. The first one's launcher 1 was killed, and its machine began the second.
The restart had ranks of both, and status 0.

**Cause.** Only the command line and folder told the next run's launcher from the lost one started again.

**Fix.** The killed launcher's [note](late-machine-pairs-different-members.md) tells its successor what has changed since. If
the run's other launchers still have the old value, the successor waits for that run to end. Comparing whole environments
would refuse a new login. Here only changes within one session count, and only of values that the machines shared.

**Cost.** A lost launcher that is started again from the same shell, with a new value for such a variable, is not let in.
It says which, and `setsid` lets it in.

**Later fixes.** Values that name the run and the machine, such as `out-$run-$node` or `$run.$HOSTNAME`, are also compared with
the machine's own node rank and host name blanked out (`launcher/marks.cpp`). And a note lies in `/tmp` as well, since a loop
that gave each run its own `TMPDIR` never found one. The first costs a machine that retries with `log-$try-$node` the tries that
the others have already used.

**Open.** The forms in the table below still mix.

**Why no fix is possible.** Two launchers meet with the same token and address, and must start, or one must fail or wait. They can
know their own surroundings and those of earlier launchers on their machines, and nothing else names a run. For each form there is
a healthy use that gives both of them just the same to know, so any rule refuses that use or lets the form through. Refusing is
not even safe: the machine that is failed moves on in its loop, and so a false refusal
[makes the very mix](note-puts-loops-out-of-step.md). Failing all launchers is safe, but ends every later run of the healthy loop.

A is the machine that has begun two runs, and B the one that has begun one.

| The runs differ | Healthy use that looks the same |
|---|---|
| In nothing that a launcher sees, as in a file that the program opens | A's start timed out, or its launcher was killed, and it was started again. No launcher knows which files a program will read. |
| In the bytes of a file with one name, be it the input or an argument | The same, after the user has mended that file on A. Or it is the output or a log, which has changed by itself. |
| In where the output goes | The same, with `> log2` to keep the first log. |
| In whether a variable is set | The same, after `export` or `module load` on A, which lacked it. |
| In a value that B shares with neither of A's runs, such as `1000 * run + node`, or with A's second by chance | A's first line had a typing error. |
| In a variable of a killed launcher that names its machine too | It is started again with `LOG=log-$try-$node`. |
| In anything, but each run has a new session, as under `ssh` | One script starts all machines for each run with `--seed $((run + node))`, and B was down for the first. A, a node lower, has then left just the line that B comes with. A note for the whole machine would also take away `setsid`, the way to say that a start is meant. |
| In anything, but B tries its run a second time | Both starts failed. The user has changed something on A alone, and started both again. |
| In anything, but neither `/tmp` nor `TMPDIR` keeps a note, as with a new container for each run | The first run ever. |

A token or a port for each run is what names it, and keeps all of these apart.

**Test.** `restart.runs.LoopsOfRestarts`, `restart.runs.OwnValues`, `launch.Trail.*`. What is left is `known.identical-runs-mix`.

**Closed in 0.5.0.** Each run now has [an id](../run-ids.md), and only equal ids meet. Nothing else is compared, so all nine forms are kept apart alike.
The test is `restart.run_ids.LostLaunchers`, whose runs have one command line, folder and session.
