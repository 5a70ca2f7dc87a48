# Rival plans made the launchers forget a dead link, or never agree

**Found by** an independent tester (a model).

**How it showed.** `restart.data_network.FixedPorts` failed now and then. With launcher 0's messages held up for 1.2 s as a trial was due, an ordinary attempt began on a dead interface, and used the last restart. With a stall of 0.4 s at every plan, the launchers never agreed.

**Cause.** Two launchers that propose at once both drop their plans. A launcher that had accepted one took its probes for needless, which cleared their results. And the next in line always proposed after 300 ms, so the same race came again.

**Fix.** The probes count as needed until an attempt has started. The turn doubles with each plan that a launcher has dropped since the last start, up to `--silence`.

**Cost.** After a dropped plan, a launcher that is first in line and does not propose delays the restart by up to `--silence`.

**Test.** `restart.RivalPlans.*`, one for each cause.
