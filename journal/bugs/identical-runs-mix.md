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

**Open.** Runs that differ only in a file's contents still mix. The successor then has the same line, folder, input and
environment as the lost launcher started again, which must be let in, and no launcher knows which files a program will read.
The same holds for a variable that is only added or removed, as an operator's shell does at any time, and for a successor in
a new session, whose variables a new login would change too. A second try of a start that failed can still
meet the next run, since an operator may mean that. And runs whose values no two machines share, such as `out-$run-$node`, show only
unequal counts, as a corrected typing error does.

**Test.** `restart.runs.LoopsOfRestarts`. What is left is `known.identical-runs-mix`.
