# Long runs: restarts that count anew, and stopping in time

**Problem.** A run of weeks needed a large `--max-restarts`, which a program that fails at once then used up in seconds.

## What counts as progress

| Option | Verdict |
|---|---|
| An attempt that lasts some minutes, as service managers have it | A model that fails after a long start would restart for ever. |
| Any new checkpoint | So would one that never restores, or that saves as it starts. A restore from the disk looks like a new one too. |
| **A higher step than any before, or a script's next job** | Chosen. A run cannot do that for ever unless it comes nearer to its end. |

The mark only grows, so launchers merge it like the input's digest, and need no agreement on it. It rises when a rank reports a confirmation, since every member has stored the checkpoint by then.
A launcher that is cut off just then would think that no restart is left, and spare its ranks. So the fence goes by what was stored, and all else by what was confirmed.

The back-off is a least time between two starts, and no pause after a failure. An attempt that ran for a while so waits for nothing. It lies in node 0's start of the ranks, and not in the agreement, so no simulated schedule has changed.

## `should_stop`

The manual's recipe had a handler, a flag, an allreduce and `mark_unfinished`. To forget the last made a stopped run count as finished under `mpirun`. The call does all four.
It takes the signals only from its first use, so no other program changes, and calls the handler that it has replaced.
