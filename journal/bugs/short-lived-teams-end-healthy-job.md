# Making and dropping teams in a loop ended a healthy job

**Found by** an independent tester (a model), part: the core.

**How it showed**. Ranks reduced on a new team each time. After 6 s at 2x64 on five cores, a node had "gone unheard".

**Cause**. With each beat the control thread walked the last decisions of all teams of the past 36 s, to forget old ones.

**Fix**. They are kept in order of age, so a beat looks only at the oldest. Teams within one node are not kept at all. A
team across nodes still costs the engine one record for 36 s.

**Cost**. Each record has a place in a list too.

**Test**. `unit.ShortLivedTeams.DoNotSlowTheBeats`.
