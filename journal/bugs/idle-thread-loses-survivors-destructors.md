# Under `mpirun`, a failing PE with an idle thread cost the others their destructors

**Found by** an independent tester (a model).

**How it showed.** One PE returned 3. The others were killed before their destructors, without the warning that 0.5.0 gave.

**Cause.** A PE with another thread [did not stay](failing-pe-lingers-after-its-destructors.md), and the others waited before their handlers.

**Fix.** Every PE runs its handlers first. It then stays if its threads are parked, and ignores the signals that it had caught, which could wake them.

**What is left.** A PE that returns an error beside a thread that runs cannot stay, since that thread would use what the destructors have freed.
Nor can it end the job before its handlers, which may still make calls.

**Cost.** Under `mpirun` such a job ends 2 s later.

**Test.** `shmem.handlers_run_before_a_failing_pe_is_gone`. The expected failure `known.foreign-launcher-kills-pes-unflushed` has what is left, and a PE that is killed.
