# Under Valgrind, a restart was refused its checkpoint if Valgrind's options differed

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed.** `valgrind --log-file=log.$$`, or Valgrind for the second attempt only, gave `mismatch`. 0.4.0 restored. The search for
the same mistake found that a checkpoint under Valgrind refused a C program with a static libgfortran.

**Cause.** The command line and the executable were read in `/proc/thread-self`, where Valgrind shows its own.

**Fix.** Under Valgrind they are read in `/proc/self`, which it fakes.

**Cost.** None.

**Test.** `fit.tools.Debuggers`: `test_a_restart_under_valgrind_gets_its_checkpoint` and `test_a_checkpoint_under_valgrind_finds_a_static_libgfortran`.
