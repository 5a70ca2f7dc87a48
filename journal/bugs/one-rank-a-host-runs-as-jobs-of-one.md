# Under an unknown launcher with one rank a host, every rank ran alone

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed**. Under `mpiexec -pmi-port` on three hosts, each rank printed a sum of its own term alone,
and the launcher exited with 0.

**Cause**. `detect_bootstrap` refused a foreign launcher by the number of ranks on the host, which was 1.

**Fix**. A launcher's trace is now the variable that shows it, and the variable that counts the whole job. If
the first is set, the second must say 1. That covers `PMI_PORT`, `PMI_RANK`, PALS, aprun, jsrun, horovodrun
and `RANK` with `WORLD_SIZE`. `-pmi-port` and torchrun are also refused inside a PMIx task of one rank. Only
`mpiexec` was run; the others are known by their variables, some of which the tests set by hand.

**Cost**. A true single rank under a launcher that gives no size is refused too. A launcher that leaves none
of these variables cannot be told from a shell.

**Test**. `launch.other_launchers.Mpich` (`test_ranks_on_hosts_of_their_own_never_run_alone`) and
`launch.other_launchers.Strangers`.
