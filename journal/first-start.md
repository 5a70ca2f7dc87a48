# The first start, and one id for two runs

Launchers that are started one by one cannot tell a first start from one after every machine was lost. [No trace can change that](bugs/new-launchers-begin-afresh.md), and in containers it is the usual case.

| Option | Verdict |
|---|---|
| The folder is the one authority: each attempt creates a file there, and votes, traces and `--predecessor-is-dead` go | No. Clusters without shared storage need restarts too, and none could happen while the file server is down. |
| Warn without a folder | No. The default would stay unsafe. |
| **Demand a folder, or the word that there is none** | Chosen. It is one check of the options, and adds nothing to the agreement. |

Beside a folder the word is harmless, so that a site may set its variable for all.
An id from a Slurm step could prove a first start, but a second `srun` may bring a replacement, so `--node-rank` has no exception.

The rule makes no code needless. Traces are what keeps a run without a folder from beginning afresh after a reboot, and votes what keeps two attempts apart while the file server is down.

## What a folder gives launchers that are all new

`restart.new_launchers.AllNew` gives them other ports, so that they hear no old launcher and find no trace.

| The old job | Result |
|---|---|
| Is dead | They go on from the disk. |
| Runs | Its lease refuses them, and its output is untouched. |
| Is suspended, where locks do not reach | They take over. It wakes with the old inodes of its registered files, and its next checkpoint is refused. |
| The same, and it restarts from memory before that | **It cut the finished run's files back to its own checkpoint.** |

The wrong guess was that attempts' numbers order all writers of a file. They do only within a run. A file's note now lists the last 32 runs that a later one has gone on from, and those cannot take it back.
A rank also checks one of its old files before it takes a new one.
To refuse every restart of a superseded run was the alternative. It would also end runs that write nothing, and those that only failed to see a stalled folder.

## What stays a limit

| Limit | Why |
|---|---|
| Without a folder, launchers that all lack a trace begin afresh. | They know just what a new job's would. The operator has now said so. |
| A machine that is replaced has no vote, so machine 1 of two, or most machines, cannot be replaced unaided. | The survivor sees the same if the old launcher is only cut off, and runs on with a twin. With a folder, the same line goes on from the disk. |
| An untrue `--predecessor-is-dead` can run a job twice. | It is the operator's word in place of that proof. |
| Both holders of a piece are lost. | That is two losses, and P8 covers one. The older checkpoint that a replaced launcher has cannot serve, since the lost ranks may have seen the later one confirmed. It gives an error, or goes back to the disk. |

## One id for two runs

[Run ids](run-ids.md#one-id-for-two-runs) argued that no rule can keep those apart, since commands may differ by machine. That holds only for equal commands. Few jobs need different ones, and those can say so.
The command is now part of the text that launchers already compared, cut to 200 bytes and a hash. Variables and the working folder are not, since they do differ by machine.
