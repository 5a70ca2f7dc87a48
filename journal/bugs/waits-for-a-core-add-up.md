# Waits for a core added up to a false silence

**Found by** an independent tester (a model).

**How it showed.** Other programs took a rank's core for 1.8 s, and then its engine's. The job ended with "node 1 has been silent for 3s", in 6 of 6 runs, though no thread had waited for 2 s (P7).

**Cause.** A thread tells of its wait only [when it has a core again](busy-lane-on-loaded-core-taken-for-silent.md). Until then the node's sign of life stays at that thread's last turn.
If the control thread loses its core first, the others see both waits as one silence.

**Fix.** Twenty times a second the engine asks Linux about each lane and each rank's beating thread that is overdue. One that is ready to run counts as running at that moment, for up to 2 s after its last turn.

**Why that is enough.** While each wait is under 2 s, the sign of life is at most about 0.3 s old whenever the control thread runs. So a silence is one wait of that thread, and no sum.

**Why no error is later.**

- A thread that is stopped, frozen or asleep is not ready. One that has yet to see its SIGSTOP is, so a rank's process must not be stopped either.
- A rank or lane is still named after 3 s without a turn, by its real turns. It has been vouched for during 2 of those, so the verdict's deadline is dated back from the alarm, as for a stuck lane.
- Sightings extend a stretch of running as turns do. A gap without either is still an outage, so pauses in turn stay one silence.

**Cost.** One or two reads in `/proc` for each overdue thread, twenty times a second, and none otherwise. A rank in another PID namespace than its engine is not vouched for.

**Left.** A proof that must pass several engines can still meet a wait in each. It takes all of its ways at once. 256×2 on two cores was not run again.

**Tests.** `sim.directed.starved_in_turn` and `starved_for_good`, each of which fails without its part, and `unit.LateThreads`.

**Open.** The fix makes [one error late](../review-of-detector.md#schedules): 5.69 s if a rank loses its core and its node is then lost, where it was 4.60 s. It was kept, since the bug needs no fault.
At a load of 57 on 32 cores, the script still ended 1 of 6 jobs, and on a quiet machine none. That was not traced.
