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

## A machine that stays slow

[Engines find it](../docs/status.md#a-machine-that-stays-slow). To fail the attempt at once would repeat the steps since the last checkpoint. To fail it as the launcher hears of the next one would give the program an error,
and cost its grace. So the wish travels in the vote that each checkpoint has anyway, and the ranks stop within that call.

A rule of one move for each node would be simpler than comparing the pace, but a good spare may turn slow days later. Either way a machine that was left counts as bad, so a wrong guess costs at most one move for each spare.

The first version counted every slow machine as bad at once. In `--theme slow`, two of them and one spare then left no plan without bad machines, and nothing moved. The job now leaves one at a time.

`--step-timeout` is off by default, since only the user knows how long a program may compute without a collective. One node's count would not do: a node of I/O servers may rightly make no step.
