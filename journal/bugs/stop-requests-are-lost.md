# A request to stop was forgotten, or killed ranks

**Found by** an independent tester (a model).

**How it showed.** After SIGUSR1 a job ran on if it grew or restarted next. The signal killed ranks that had yet to call `should_stop`, and output servers. Sent to all processes, it killed the script, and the clean stop had the status 138. Under `--hosts` with ssh, `should_stop` did not know the allocation's end.

**Cause.** Only the ranks remembered the signal, and the launcher passed it to any process. The command dropped all of Slurm's variables.

**Fix.** The request is part of each launcher's status, and is on the board of every attempt, where `should_stop` reads it. A rank that gets the signal itself writes it there. A job that is asked to stop neither grows nor moves. The launcher passes the signal only to processes that handle it or wait for it. A script that dies of it leaves its program to stop, and the run counts as stopped. `SLURM_JOB_END_TIME` goes to all hosts.

**A wrong guess.** At first any process that blocked the signal got it. A shell blocks all signals while it forks, and died in 2 of 20 runs of the test.

That mend then withheld the signal from a model that blocks all signals and reads a `signalfd`, as a checker (a model) found by reading. Such a descriptor now counts as waiting.

**Open.** One that blocks all and polls with `sigpending` still misses it. And the request stays for the whole run, so a program that takes SIGUSR1 for something else never grows or moves again.

**Ruled out on paper.** To start ranks with the signal ignored would also protect them from one for the whole group. But a shell cannot trap a signal that was ignored as it began. So that still kills starting ranks and output servers, and the next attempt stops.

**Cost.** SIGUSR1 for the launcher no longer ends a program that neither asks nor handles it. One that installs a handler later misses it.

**Test.** `restart.long_runs.StopRequests`, `restart.sizes.Stops` and `launch.hosts.Starts`.
