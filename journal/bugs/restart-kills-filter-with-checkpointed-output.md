# A restart killed the filter that held a rank's output

**Found by** an independent tester (a model).

**How it showed.** With `./model | sed ... >> log`, 50 checkpointed steps of 100 were missing, with status 0. It took a paused rank, or a killed rank of an MPI model.

**Cause.** To end a rank, the supervisor signalled its whole family. A checkpoint flushes only as far as the pipe. `MPI_Abort` and `--step-timeout` did the same.

**Fix.** The signals go to the program that has joined, and to its ancestors, so that no script goes on to its next command. An ancestor that reads a pipe of the program
is a filter, and is spared. All that is left is resumed if it is stopped, and gets `--grace` (`launcher/leftovers.cpp`).

**Not chosen.** To signal only the program. In a move, `./model | tee log && touch done` would then mark a run as done that is not.

**Cost.** A daemon that a rank leaves running delays each restart by `--grace`, and not by 3 s. The launcher says what it waits for.

**Test.** `restart.helpers.Filters`.
