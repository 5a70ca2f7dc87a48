# A program that took 5 s to open failed the attempt

**Found by** an independent tester (a model), part: operator.

**How it showed.** With a slow file server and `--max-restarts`, every attempt ended with "the launcher of node 1 was
silent".

**Cause.** The thread that sends heartbeats waited until every rank had executed the program.

**Fix.** It does not wait. Why a rank could not run the program is read when that rank is reaped.

**Cost.** A program that cannot be run is reported only when its rank is reaped.

**Test.** `restart.runs.Troubles`, `test_a_program_that_is_slow_to_open_costs_no_restart`.
