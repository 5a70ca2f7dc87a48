# Silence, end to end

## The problem

Each watcher had a clock of its own: an engine for its ranks and neighbours, a rank for its engine. A
second fault that struck the only watcher started the next watcher's clock from zero. With a rank stopped
and its node killed 2.8 s later, the error took 6.4 s. A stuck lane was watched by nobody, and a rank
could not kill an engine in another PID namespace, so it waited for its exit for ever.

## What travels

| Option | Bytes a node | Why not |
|---|--:|---|
| Ages of the neighbours only | 0 | A distant node that is cut off just before the alarm knows nothing. |
| Every node's age, merged by the minimum | 1 | Transit time is lost on each hop, so two nodes keep making a dead third younger for each other. At 100 ms each way it would age at about half speed. |
| The same, with clock offsets from echoed stamps | 1 | Exact, but a steady delay then adds up over the hops and reads as silence. |
| **Every node's own clock reading, merged by the maximum** | 2 | Chosen. No loop can make a reading newer. |

The first three were rejected on paper, not built. A receiver moves a node's time on by as much as the
reading moved, and not to the moment of arrival. Otherwise the last words of a dead node, which a cut
or a pause has held up, would restart its 5 s. Five late readings in a row reset the baseline, which
covers a slow path, a suspension and a clock that stood still.

## What the simulator then found

Each was a schedule of `overlaps`, `staggered` or `echoes` that broke P4 or P7 in a draft.

| Schedule | Fix |
|---|---|
| A node's first reading arrives late, and was taken as fresh. | Readings count from the observer's start, and joining forgives the start-up allowance. |
| A rank stops during a cut or a pause of its engine, so its last beats were never heard. | Its engine dates the silence back to the start of the outage. |
| Heartbeats that waited in a paused engine's socket looked fresh. | They are dated to the start of the pause. |
| Two nodes pause in turn, and the first one's socket overflows. | An engine that hears nobody after a stall leaves the deadline to its ranks. |
| Two nodes are cut off in turn, so that they miss each other for 3.9 s. | A lone node waits for its own limit, and a link is dead only after 2.25 s with both ends heard. |

A rank, then its engine, then its link, each out for 2 s, showed that a node must not take its own word
for being whole. Its ranks now count from the reading that the others echo.

A node that only cannot hear would look healthy until its alarm, so heartbeats also say how long their
receiver has been missed. A test on real processes found what the simulator had not: after a suspension
a rank paired the engine's new age with its own old look, and gave up at once.

## Killing the engine

`pidfd_send_signal` refuses a process outside the sender's PID namespace. A pipe with `F_SETOWN`,
`F_SETSIG` set to SIGKILL and `O_ASYNC` does not, and costs each rank one descriptor. The rank no longer
waits for the exit beyond 50 ms: a thread with SIGKILL pending never returns to user code.

## What still fails

`simulate overlaps` passes its first 84,000 seeds. Of about 188,000, thirteen fail, each with three faults.
Only those of the first two rows were looked into, and from their schedules alone.

| Seeds | Violation | Likely cause |
|---|---|---|
| 84622, 87106, 96790, 109190, 171236 | The error comes after 5.2 to 5.9 s | One outage begins under half a second before another ends, so a fresh reading gets out. A third fault then hides the local alarm. |
| 181335, 188169 | A call returns in the moment that its rank wakes | The engine has ended itself over a stuck lane, and the rank's watchdog has not run yet. |
| 99989, 151692, 186662 | The error comes after 5.2 to 6.0 s | |
| 103930, 120807 | Survivors fail different steps | |
| 143042 | The wrong node is blamed | |
