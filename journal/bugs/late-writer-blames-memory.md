# A late writer blames the memory

**Found by** a developer (a model), with random runs.

**How it showed.** In 29 of 300 short runs on a crowded machine, a sound job said that a copy "has changed in memory, which may be too small".

**Cause.** The ranks had given that checkpoint up and reused its memory, but the writer's other thread had not yet read their orders.

**Fix.** It reads them before it complains.

**Cost.** None.

**Test.** `restart.disk.drain`.
