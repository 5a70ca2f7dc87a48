# Silence, end to end

[The lease](lease.md) has replaced this detector.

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

## Three faults

Thirteen of about 188,000 schedules of `overlaps` failed, and one of `moments`. A first guess, made from
the schedules alone, found only the third cause below.

| Seeds | Violation | Cause and fix |
|---|---|---|
| `moments` 67, 84622, 186662 | Error after 5.5 to 6.0 s | A deaf node wrote its peers off and called itself whole again. Its reading now stops when no neighbour confirms that it is heard. |
| 103930, 120807 | Survivors fail different steps | An engine counted its node's own pause towards the last resort, which its ranks do not, and skipped the settling. |
| 87106, 96790, 109190, 171236 | Error after 5.2 to 5.9 s | A part stopped just before another outage ended, and a fresh reading got out. Each part must now have run since. |
| 181335, 188169 | A call returns as its rank wakes | Only the progress thread noticed that the node had given up. Callers now look too. The first draft killed a real rank with SIGPIPE, which only `stop_lane` showed. |
| 99989 | Leaving takes 5.4 s | An engine that woke began a new 3 s wait. It now ends at the last resort. |

A hang behind an MTU black hole (`entangled_faults` 3621) was seen before guesses were given a life of
4 s. It shows neither in that seed nor in 20,000 of that suite and 5,000 of `black_hole`, but was not
traced, so that change is only the likely cure.

## What still fails

Two of about 150,000 schedules of `overlaps`, and none of the 67,924 of `moments`. Neither was traced to the end.

| Seed | Violation |
|---|---|
| 151692 | The error comes after 5.2 s. A link into a node dies while another into the same node is down. |
| 143042 | A rank aborts while two nodes are cut off. The third hears the alarm and ends, and the two blame it. |

The judge is also looser than the promises in four places. Each was taken out in turn, for 10,000 seeds
each of `overlaps`, `staggered` and `echoes`. All failures were in `overlaps`.

| Leniency | Fail without it | What they are |
|---|--:|---|
| `add_up`: a one-way cut or dead link adds up with faults on other nodes | 8 | Bugs. P7: 3638, 4749, 6700. Late: 4258, 7848. Blame: 2168, 3895, 4152. |
| `explains`: with several faults, any node's message may do if it mentions the victim | 1 | A bug: 3895. |
| `hides_only_alarm`: the 5 s restart when a short fault hides the alarm of a 3 to 4 s one | 0 | None either in 80,000 more, or in `moments`. One bug in 6,000 of `entangled_faults`: 3052. |
| `overlaps_crash`: P6 is not judged on a node that is cut off as its rank crashes | 0 | 11 in 80,000 more, such as 20473. Only the crashed rank, on the far side of the cut, had the other result, and P6 allows that. |

So the code cannot yet do without any of them. These counts and seeds predate the last tuning of
the windows, which shifts timing: 151692 has passed since, while 143042, 3895 and 3052 are unchanged.
