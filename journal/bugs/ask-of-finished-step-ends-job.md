# A dead link ended the job over an ask or a notice of a step that was over

**Found by** the simulator, once [its judge](../needed-links.md) forbade an alarm in a job at rest: 10 of 1,500 seeds of `dropped_plan`.

**How it showed.** A rank started a plan that the others had dropped, and had its `mismatch`. All ranks computed, and 3 s later the job ended for a dead link (P7).

**Cause.** The starter had asked across that link whether a region was open, or the notice in answer had been lost. Both are sent until they are acknowledged, and counted as a need for so long.

**Fix.** They count only while their socket still has the step: a region is open, or a peer waits for one. A wrong first guess was that these seeds showed
[the passed-on sum](dropped-plan-in-two-rounds-ends-job.md). Its fix left all ten.

**Cost.** None. The look-up is made only for a connection that waits.

**Test.** `sim.dropped_plan.ask_and_notice_need_no_link`.
