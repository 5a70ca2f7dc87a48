# What makes a restarted run the same run

Scripts that used `--max-restarts` as a model's developer would ended with status 0 and a wrong result
in four ways: a start from step 0, another ensemble member's checkpoint, no input, and lost output.

## Whose checkpoint

| Option | Verdict |
|---|---|
| The job's number in the attempt | The fault: a script that skips finished members renumbers the rest. |
| Drop a checkpoint when its job leaves | A node that is lost while the final output is written would cost the whole run. |
| Command line, folder and environment | The last two differ between a node and its spare. |
| Command lines, and a count for each | Chosen. Where that leaves a doubt, `restore` gives `mismatch`. |

One case stays open. Members with one command line look alike, so if a script skips the member that made
the last checkpoint, and the next had not joined before the fault, the next gets that checkpoint.

## Input

| Option | Verdict |
|---|---|
| Send it to every launcher | A second transfer, with catching up for late spares. Not built. |
| Each launcher has its own, and a digest of the first MiB travels in the status | Chosen. A difference ends the job. |

A pipe is only peeked at until rank 0 has read the bytes. Reading ahead would eat the list of a
`while read` loop around the launcher.

## Output

Survivors were killed after 0.1 s. They now get their error and their grace. That costs the silence limit
where only silence tells the engines: two of the tests' forecasts, with a killed node and a killed keeper,
took 12.5 s instead of 5.8 s. The launcher could make its ranks abort sooner, but their error would then name
the wrong node.

The rank that is killed cannot flush, so a checkpoint does. Both calls that flush everything fell short:

- `fflush(NULL)` locks input streams too, so it would wait for a thread that is blocked in `fgets`.
- gfortran 12's flush of all units skips those of `NEWUNIT`. Flushing negative numbers in turn, or asking
  for their names, crashes on the number of a past internal write. Asking for each open file's unit works.

## A bad machine

A launcher cannot judge itself, since a node with a dead card blames the others. Each member names one, and
the most named gets the fault. Two faults make a machine bad: after one, a bug in the program is likelier.

## What the simulator found

Its judge excused every start by new launchers as a new job. Once it excused only those that had met no
earlier launcher, seed 275 showed the start from step 0. It also caught my first rule for a finished job, which
reported a failure when a launcher was silent after all ranks had left and exited with 0.
