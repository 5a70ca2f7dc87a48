# Leaving a machine on purpose

## A launcher that is told to end

**Problem.** An independent tester (a model) sent SIGTERM to both holders of a piece, in a job with two spares and no folder. The checkpoint was lost, though both had time to save it.

| Option | Verdict |
|---|---|
| One more attempt with the leavers, whose ranks copy the pieces over the data network | It starts a program on a machine that is shutting down, and the program decides when to restore. Not built. |
| Give them to a coordinator, with which every launcher is connected | A rack would need the memory of a rack there. Not built. |
| Hand on only what no other launcher has | Two leavers may each count on the other, and one crash afterwards loses the piece. Not built. |
| Hand on everything, to an heir that a coordinator names | Chosen. A spare then also finds its node's pieces in place. |

Two launchers at once handed on 256 MiB each in 1.0 s, and 1 GiB each in 2.8 to 3.0 s, over loopback in three runs. With next to no state they exit after 0.3 s. So TLS on the launchers' connections carries about 430 MB/s.

| Guess | What `simulate-restarts --shutdowns` showed |
|---|---|
| The pieces are enough. | All that stay may have stored a checkpoint that the leavers never did. The heir keeps the leaver's history too. This one was foreseen, and is now a planted bug. |
| A leaver's time limits can run from its last change of phase. | A spare had long been idle, so it left at once with what it had inherited. |
| If all members that it hears are running, the job does not need it. | It had accepted that plan itself, and was the one that they waited for. |
| Once a leaver is gone, every launcher knows what its heir has. | After a cut, the leaver's last word came first, and the checkpoint was called lost. The 3 s before that verdict now begin anew. |
| A coordinator may go once its own pieces are safe. | Followers whose signals came later found no heir. It now stays until none has needed one for 1 s. |

## When no launcher stays

**Problem.** A quick rolling restart [lost the checkpoint in silence](bugs/rolling-restart-loses-checkpoint.md). Two wishes seemed to conflict. A successor that meets a leaving launcher must go on with its run.
But where each machine starts the next run as soon as its launcher of a cancelled one has exited, that run must not get the old checkpoint, even under the same id.

| Option | Verdict |
|---|---|
| Compare the launchers' command lines (`c31c09b7`) | A guess, and wrong where they differ by machine. Removed. |
| Always wait for a successor | Every cancel would take 3 s more. Not built. |
| Let the vote record forbid a fresh start | A job that was cancelled one launcher at a time would block its id until the file is removed. [Built later](bugs/new-launchers-begin-afresh.md), with a note of the end. |
| Always take over, and let the restore tell whose checkpoint it is | The quickest launchers of a cancelled job have taken their pieces with them, so the next run would fail. Not built. |
| **Wait only if some launcher has exited, and otherwise exit together** | Chosen. The next run then meets no launcher of the last, so the conflict is gone. |

A leaver that hears none that stays calls itself stranded, and waits. If a coordinator hears that of every node rank, no launcher has exited, so none has a successor, and the job ends at once.
Otherwise it waits 3 s, the time in which any live launcher is taken to be heard. Each launcher then says its last word, and exits once those that it hears have said theirs. Coordinators say theirs after their followers.

`--theme rolling` demands that the job finishes from its checkpoint. Before the change, 13 of its first 30 schedules failed, and 8 of 30 with followers. Now 6,000 of each pass.

| Wrong guess | What showed it |
|---|---|
| A successor is idle. | Seed 149: all had accepted a plan with the leaver in it, and so were no heirs. |
| A launcher that is heard to be leaving has not exited. | Seed 208: a spare's last word was late, and its successor had been started. Hence the word "stranded". |
| A spare may exit at once. | On paper: nearly every cancel of a job with spares would then take 3 s. It stays for up to 1 s. |
| The simulator shows that a cancel is quick. | It passes statuses unencoded, and the encoding lacked the new field. Real cancels took 3.1 s. They now take 0.4 to 0.5 s at 3 to 26 launchers, as before. |

**What is left.** A first attempt needs launchers none of which has heard a launcher of the run before its last word. So the job can begin afresh only if no successor was heard by then, which leaves two cases:

- Every launcher got its signal before any had exited. That is how a job is cancelled.
- No successor was heard within 3 s of the last signal. It had not been started, or could not be reached.

In both, all memory is gone with the old launchers, and they say which checkpoint ends and name `--checkpoint-dir`. A successor that is heard later, while some still have ranks, gets
the pieces that remain. The job then goes on or fails with an error. So a job that is cancelled one launcher at a time, with the next run started at once under the same id, is a rolling restart.

## A machine that stays slow

[Engines find it](../docs/status.md#a-machine-that-stays-slow). To fail the attempt at once would repeat the steps since the last checkpoint. To fail it as the launcher hears of the next one would give the program an error,
and cost its grace. So the wish travels in the vote that each checkpoint has anyway, and the ranks stop within that call.

A rule of one move for each node would be simpler than comparing the pace, but a good spare may turn slow days later. Either way a machine that was left counts as bad, so a wrong guess costs at most one move for each spare.

The first version counted every slow machine as bad at once. In `--theme slow`, two of them and one spare then left no plan without bad machines, and nothing moved. The job now leaves one at a time.

`--step-timeout` is off by default, since only the user knows how long a program may compute without a collective. One node's count would not do: a node of I/O servers may rightly make no step.
