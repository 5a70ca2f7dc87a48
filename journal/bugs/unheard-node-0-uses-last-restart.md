# A plan that started no rank used the last restart, if its node 0 was slow

**Found by** CI, in `restart.data_network.Plans` under the address sanitizer on a crowded machine.

**How it showed.** Launchers 0 and 2 had lost each other, and both accepted the plan for the last restart. It started no rank. Launcher 0 printed
"trying again from step 1, which uses no restart", and then all ended with "no restart is left".

**Cause.** Only node 0 knows that it gave no start, and launcher 2 could learn that only through launcher 1. It waited for launcher 1 to end
the attempt, but not for launcher 1 to hear from node 0. Launchers 0 and 2 give up on the plan after the same 5 s, so the one that was scheduled first decided.

**Fix.** A launcher that started no rank, and does not hear node 0, excuses the attempt itself: no job can have formed without its ranks.
One whose ranks saw silence waits for any member that another launcher hears.

**Cost.** None.

**Test.** `restart.LastRestart`, two schedules in virtual time. Both failed with the same words before.
On real processes, load alone did not show it in 40 runs, 20 at a time on one core. With launcher 0 stopped for 1.5 s at that moment, 7 runs of 8
failed before the fix, and none after it.
