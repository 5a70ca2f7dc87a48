# A move from a slow machine could end a job that would have finished

**Open in part.** The end of this entry says what is left.

**Found by** an independent tester (a model), before the feature was released. The last three rows were found by reading the code.

| How it showed | Cause | Fix |
|---|---|---|
| Rank 0 asked its terminal again, until no restart was left. | A terminal is passed on as it is, so it counted as an input of 0 bytes. | No move with a terminal. |
| Ranks could not start on the spare, and the job failed beside its old machine. | That machine had two faults for being slow, and the spare got one for each restart. | A failure before the first checkpoint undoes the move, and uses no restart. |
| With a spare whose cable was dead, the job restarted every 18 s. | Only the pace guarded against a second move, and statuses did not carry it. The simulator passes them unencoded. | They carry it, node 0 probes the spares once a second, and a machine that a move has kept does not ask again. |
| A move that had not helped was repeated on every spare. | The same, and the quick steps of the restore counted as a gain. | The first 12 s of an attempt's pace do not count. |
| The spare replaced a sound node whose launcher was unheard. | Only the spare was checked. | Node 0 allows a move only while the members hear each other. |
| An input file that was edited during the run would end the job. | The next attempt refuses another input. | No move once the file has changed. |
| So would a spare with another input or program. | Such a mismatch rules out further attempts. | Not while the move can be undone. |
| Node 0 would leave behind a pipe that had given nothing yet. | It counted as empty. | It must have ended. |

**Cost.** A job at a terminal stays on a slow machine even if it reads nothing, since the launcher cannot tell. An unrelated fault before the first checkpoint also undoes the move.

**Launchers that were parted just as a move began** gave up after `--startup-timeout`, though the ranks could have run on. They now send each other echoes on the data network, and keep the checkpoint for as long as those are answered.
To wait without that evidence was ruled out on paper: a launcher whose machine was cut off and replaced would never exit.

**What is left.** Behind a firewall that drops the echoes they still give up. Each then sees just what it would if the other machines were lost.

**Tests.** `restart.SlowMachines.*`, `restart.partings.Moves`, and broken spares in `simulate-restarts --theme slow`. What is left is `restart.KnownIssues.LaunchersThatArePartedAtAMoveGiveUpIfNoEchoPasses`.
