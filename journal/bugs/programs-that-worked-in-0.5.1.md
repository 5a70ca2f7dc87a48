# Two programs that worked in 0.5.1 crashed or did not start

**Found by** an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| A coupler unloaded a Fortran model that had called `lf_join_mpi`. `MPI_Finalize` gave SIGSEGV. | The callbacks of the attribute that watches that call lay in the static library, and so in the plugin. | They are in `liblandfall`, which is never unloaded. |
| A program with its own `__asan_default_options` exited before `main` under `landfall run`. | It hides the one by which `finalize-report.so` excuses its place before ASan's library. | Ranks also get that option at the start of `ASAN_OPTIONS`. The library's default stays, for a script that sets the variable anew. |

**A wrong guess:** that moving the callbacks was enough. Under MPICH the crash stayed, since its Fortran library relays them, and was unloaded with the plugin. The join now keeps that library loaded.

**Test.** `mpi.finalize.fortran_unloaded`, the same under `mpich`, and `launch.own_asan_options`.
