# A node on a loaded core was taken for silent

**Found by** an independent tester (a model).

**How it showed.** A node with a busy lane ran under `nice -n 19` beside three busy processes. The job ended with "node 1 has been silent for 3s",
though no thread had waited over 1.3 s. `faults.crowd_of_nodes` and `system.calls.uneven_nodes` each failed once with those words under load. That they had this cause is an inference.

**Cause.** A sign of life needs a time at which a rank and all the engine's threads ran together, so that pauses in turn count as one silence. Any gap of 0.5 s ended a thread's stretch of running.

1. A lane's next stretch began at the control thread's look, and ended at the lane's last pass, which is earlier. So it was empty.
2. Threads that take turns on a busy core never run together at all.

**Fix.** A lane's stretch begins with its pass. Each lane, each control thread and each rank's watching thread shows how long it has waited for a core, from
`/proc/thread-self/schedstat`. A wait of up to 2 s is taken off the gap. The sign is still no newer than the last turn of each thread, so the error for a pause is not put off.

Allowing any gap of 2 s was rejected. Two threads that are paused in turn would then never end the job, against P4. Times alone cannot tell those from threads that wait for a core.

**Cost.** One descriptor for each of those threads, and up to ten reads of it a second. A kernel without `CONFIG_SCHED_INFO` gets only the first part of the fix.

**Tests.** `unit.Vitals` and `unit.CoreWait`.
