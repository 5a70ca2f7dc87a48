# Fortran threads that failed together lost the rank's output

**Found by** an independent tester (a model), part: clients.

**How it showed** Four OpenMP threads of each rank were in calls without `stat` when another rank died. The survivors' files then
lacked lines that had been written long before, and the message could go to a file `fort.0`.

**Cause** Each thread ran `STOP`. The C library lets a second `exit` pass the handler that the first is in, so the process
ended while libgfortran was closing its units.

**Fix** Only the first thread prints and stops. The others sleep. After a minute they stop too, since an exit handler may be
waiting for one of them. The OpenSHMEM library has its own such guard, and the other interfaces do not call `exit`.

**Cost** If an exit handler joins such a thread, the rank ends a minute later, unless the launcher kills it first.

**Test** `fortran.second_stop_waits`.
