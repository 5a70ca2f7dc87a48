# Naming a slow rank

## The problem

A timeline of 256 ranks is too large to read, and the first idea, to count who enters each step last,
fails where ranks share cores. Brinewave at 16×16 on 32 cores, 100 steps, with rank 137 made to take
20% more CPU time between transposes (`tests/fit/slow_rank.cpp`):

| Measure | Rank 137 | The other ranks |
|---|---|---|
| Steps entered last, of 213 | 8 | rank 149 had 8 in another run |
| CPU time outside waits, above the median rank | 15% | up to 4% |

The scheduler decides who is last. So each step also records the CPU time of its thread, and
`landfall summary` names a rank 10% above the median. It shows less than 20%, presumably since checks and sending
were not slowed. The same run without a slow rank names nobody. Counting who is last stays, since it
finds a rank that sleeps or shares its core, which uses no extra CPU time.

Clocks of machines differ by more than a step takes. A step ends everywhere at about one time, so the
median difference of its first ends on two machines is taken as their offset.

## One line for a failure

| Option | Why not |
|---|---|
| A machine's first rank prints | It may be the one that died, or have no error. |
| A flag in the node's shared memory | Start-up errors come before there is any. |
| A file as a marker | It stays behind after a kill. |
| **The launcher prints, or else the first to bind a name** | Chosen. The name goes with its process, so that one waits a second. Under `landfall run` nobody waits, which would delay a restart. |
