# Tests that failed now and then

CI failed on a loaded machine. The tests were then read for dependence on time and on shared names, and
repeated on 2 to 4 cores, several at once, also under ThreadSanitizer. The whole suite ran once on 2 cores without root.

| Test | Seen | Cause | Decision |
|---|---|---|---|
| `system.Endings`, a mismatch | About 1 in 80 on 2 cores | The verdict carried only commits, so an abort could overtake a mismatch. | The verdict carries every decision. |
| `faults.py run throw` | 1 in 104 | An exception destroyed a plan before its `Job`, and the farewell reached the members first. | Such a farewell waits 1 s, or until the rank leaves. Waiting for the rank's next call would hang a program that catches the exception and then waits outside the library. |
| `system.footprint.large` | 1.36% of a core, against 1% | A wake-up costs more under load. | It bounds wake-ups: an idle engine has 40 to 80 a second, and one that spins 3 ms after each has 545. |
| `system.footprint.small` | 31 to 33 wake-ups against 30, in a fifth of runs under load | A second or two into a wait, the deadlock detector votes once. A leader may then spin for 3 ms, which the preload counts as 18 sleeps. | The 2 s begin after that vote. The bounds and the preload are the same. |
| `faults.soak` | 4,096 KiB in 10 s on 2 cores, and both of two runs of 20 s | Private areas reach 1 MiB further at about step 1,100, and each process maps them in runs of 1 or 2 MiB when it first needs them. Two runs of 50 s grew no further. | It counts repeated mappings and each area's reach. A longer warm-up would only move the race. |
| `system.Endings`, a freed buffer | 2 in about 12 under ThreadSanitizer | The abort came before another rank's `release`, which rightly failed. | The ranks meet first. |

`system.calls.uneven_nodes` failed once at a machine load of 85, with a healthy node "silent for 3s" near `leave`. The cause is not known. A node
that really got no core fits the message. These were ruled out:

- By reading: leaving has no deposit or receipt, and a wait for one gives another message. An engine that knows of the leaving raises no alarm. It
  ends only once each contact has acknowledged that decision, or has had 3 s to.
- In 200 jobs of that shape, a rank, an engine or both were stopped for 1.9 s, within 8 ms of the last barrier before `leave`. All succeeded.
- The test itself passed once on one shared core at `nice -n 19`.

The soak's cause may also be that of the 16×16 soak in [campaigns](campaigns.md), which was not repeated.

Yields first counted as sleeps of 1 µs, and a planted spin passed: so short a sleep never leaves the core.

Found by reading, and never seen to fail: tests that let go of a probed port, launchers of Open MPI that shared a
session folder, and two sleeps in place of conditions.

## After the four rules

| Test | Cause | Fix |
|---|---|---|
| `restart.units.PowerCuts`, "nothing was lost" | A run with a folder now syncs its whole machine as it finishes. Another test's did so just before the cut, which also blunts the other power cuts. | All four run alone. No assertion changed. |
| `restart.checkpoints.Fortran` hung under TSan | Its program waited with `execute_command_line`, which flushes all units, and so waited for its own thread's `read`. No call of Landfall was on the stack. | It calls `sleep`. |
| `restart.checkpoint_in_fortran_constructor` hung | A `thread_local` with a destructor needs the loader's lock. | The flush of Fortran's log keeps its state in a static. |
