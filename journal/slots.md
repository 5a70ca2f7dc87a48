# Finding a slot among thousands

**Problem.** Each team and plan has a slot, which the other ranks of the node find by walking a chain without
a lock. With 20,000 teams alive, `live-objects` showed making and using a team slowing down: 16 chains
held over a thousand slots each. There were so few because a slot was reused only within its chain. With 256, a
program that made plans quickly kept mapping more memory, since each chain kept the most that it ever needed.

| Option | Slots visited for a search among 20,000 | Slots for contexts that follow each other | Verdict |
|---|---|---|---|
| 16 chains | 625 | 16 | Slow |
| 4,096 chains | 3.4 | 4,096, or 10 MB a rank | Wasteful |
| A table that grows | about 1 | 1 | Old tables can never be freed, and growing can fail inside a call that must not. |
| **4,096 chains, and a reused slot moves** | 3.4 | 1 | Chosen |

The figures follow from the sizes, and `unit.Slots` holds the last row's. At 2×2 on a busy machine, one run of
`live-objects` made a team in 45 µs among 2,000 and in 60 µs among 20,000.

A search that stands on a moving slot
is carried into another chain, and would miss a slot that is there. So the owner counts its moves, between
unchaining and chaining, and a search that found nothing repeats if the count has changed. Nobody waits for the
owner, which may be paused in the middle.

All retired slots are now in one list. Searching it at each call would be quadratic where one member keeps
thousands of teams that its leader has freed, so it is swept the more rarely the more a sweep had to leave.
