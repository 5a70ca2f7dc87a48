# A rank gave up just before its node's verdict, and failed a step that others passed

**Found by** the simulator (`in_turn` 920000162, one in some 25,000 fresh schedules with faults).

**How it showed**. A step succeeded on some nodes that no fault touched, and failed on others (P6).

**Cause**. The victim woke 0.1 s before the verdict's deadline and brought news, so the engines waited on. They tell
their ranks that with the next beat. Meanwhile a rank counted on from the age that it had last seen, reached its own
deadline, and killed the engine.

**Fix**. Near the deadline an engine shows its ranks at once that the age has fallen.

**Cost**. The ranks get their error only with the verdict that was put off, and so later than before.

**Test**. `sim.directed.news_at_deadline`.
