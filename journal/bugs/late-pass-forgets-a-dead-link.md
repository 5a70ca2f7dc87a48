# A socket that ran 50 ms late could forget how long a link had been dead

**Found by** `faults.drop_large_link`, once, on a loaded machine.

**How it showed.** The errors came 5.97 s after the fault (P4), where they usually take 3.8. 240 repeats passed. In 80 more, processes were stopped for 0.06 to 0.7 s while the link was dead.
One stop of 0.09 s put the error off by 1.3 s, which was all the time that the link had been dead until then.

**Cause.** A socket sends full probes to two peers at a time, and only their silence counts. A turn ran out 50 ms after its next probe was due. If the socket itself ran that late, a waiting
peer that came earlier in the pass took the turn, and the silence began again.

**Fix.** A turn that runs out while the socket's timers are overdue is kept for that pass.

**What is left.** A stop of over 0.5 s, of any process on either node, also starts the count again. That is meant: the 5 s hold while nothing else is wrong, and the link may have worked just during the stop.
The histories of the failed run were not kept, so it may have been that.

**Test.** `unit.FiveEndpoints.ALatePassForgetsNoSilence`, which finds 360 ms of silence without the fix.
