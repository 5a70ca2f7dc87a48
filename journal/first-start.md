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

## One id for two runs

[Run ids](run-ids.md#one-id-for-two-runs) argued that no rule can keep those apart, since commands may differ by machine. That holds only for equal commands. Few jobs need different ones, and those can say so.
The command is now part of the text that launchers already compared, cut to 200 bytes and a hash. Variables and the working folder are not, since they do differ by machine.
