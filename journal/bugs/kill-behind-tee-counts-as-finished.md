# A run counted as finished if its script hid a kill

**Found by** an independent tester (a model).

**How it showed.** In `./model | tee log`, the model was killed after leaving. The script exited with 0, and both the folder and `landfall finished` said that the run had finished.

**Cause.** A launcher that succeeded [confirmed the mark](death-after-leaving-counts-as-finished.md) for all ranks, and so took the script's status for the program's.

**Fix.** A launcher confirms only for its own ranks, and only for a process that is known to have exited with 0 (`launcher/programs.cpp`).
The process says so at the end of `exit`, or the launcher has reaped it, or a pidfd gives its status. `landfall finished` in a script asks the same.

**Not chosen.** To interpose `_exit`, which would miss `exec`. To trace the process, which would keep out debuggers and the leak sanitizer.

**Cost.** A pidfd gives a status only since Linux 6.15. Before that, a program within a script that ends with `_exit(0)` or `exec` stays unfinished, as under `mpirun`. The launcher holds a descriptor for each program within a script, up to a quarter of its limit.

**Test.** `restart.exits.HiddenEnds`, and `restart.exits.ShortCuts` for `_exit` and `exec`.
