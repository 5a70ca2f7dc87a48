# A dead link that no call needed ended the job, after a mismatch on a dropped plan

**Found by** an independent tester (a model), part: the fixes to spent votes.

**How it showed.** Rank 1 had started a plan, its link to rank 0 died, and rank 0 dropped the plan. Rank 1 handled its `mismatch`, and all
computed. 3 s later the job ended for the dead link (P7).

| What counted as a need | Now |
|---|---|
| Rank 1's last vote was lost, and rank 0's node said that it missed one. | A farewell that has met a mismatch says so only while another node does. That node may be waiting for what this one passes on. |
| Rank 0's own votes had no acknowledgment. | They count only unless their target [says that it does not wait](unacknowledged-vote-of-finished-step-ends-job.md) in that step. For that, a ballot also logs the start of its entry vote. |
| Rank 1's word that it had cancelled its blocks was lost. | No call waits for that, and whatever follows it counts by itself. |

**What stayed** was fixed later: [a sum that is passed on](dropped-plan-in-two-rounds-ends-job.md), and [an ask or a notice](ask-of-finished-step-ends-job.md).

**Cost.** One more record of 25 bytes in the log, for a step with blocks that takes an entry vote.

**Test.** `sim.started_plan_dropped.1` and `network.DroppedPlan`.
