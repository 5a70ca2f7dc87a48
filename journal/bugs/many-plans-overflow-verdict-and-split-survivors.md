# With thousands of plans in doubt, a step that the verdict committed failed on some ranks

**Found by** an independent tester (a model), part: the core through the C++ API. Another, part: the fixes of the core,
found the first cause with 1,500 plans and default settings.

**How it showed.** Eight nodes ran 6,000 tiny plans with a socket buffer of 16 KiB, and a ninth was killed. Dozens to
hundreds of steps succeeded on some survivors and failed on others (P6), and the error took up to 7.6 s.

**Cause.** There were two.

- A rank with over 1,024 active steps takes a break of up to 25 ms after each pass, in which calls make none. A `test` or
  `wait` that found the job over within such a break failed its step without having read the verdict. This needs no small
  buffer: a trace with the default one showed all engines in agreement, and one step split all the same. The fix of
  `many-persistent-requests-stall-startall.md` had brought it.
- `--socket-buffer` also sized the socket for heartbeats and alarms. No credit limits a verdict's floods, so it dropped
  most of each.

**Fix.** A call that finds the job over always makes its pass. The control socket asks for at least 4 MiB.

The tester's guess was the second cause. With only that mended, the script still split 65 steps.

**Cost.** After a fault the control socket may hold more memory than `--socket-buffer` says.

**Test.** `system.CrowdedEnding`, which catches the first cause only in some runs, and
`unit.SmallSocketBuffer.LimitsTheLanesButNotTheVerdict`.
