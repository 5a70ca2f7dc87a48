# When the simulator takes a dead link for needed

**The problem.** P4 demands an error for a dead link that a call needs, and P7 forbids one for any other. The judge read the need off the wire: two sockets that had once
traded data needed their link for good. Its P7 side let any link that was dead for 2 s end the job. So two schedules failed it, and a second, kinder rule (`--calls-end-needs`) had been added for one of them.

## The traces

Neither schedule has a late error, or any error. The "11 s" were the time until the ranks had left, with success.

| Schedule | What happens | What the dead link loses afterwards |
|---|---|---|
| `tellers` 98 | One rank starts a plan that all others have dropped, and has its `mismatch` 8 ms later. | Acknowledgments of its cancelled block, and of the probes for it |
| `dropped_plan` 7700582 | The same, after 0.33 s | Probes for its cancelled block. They leave from lane 1, and both rules looked only at lane 0 and at ranks' sockets. |

In both, all ranks then compute until after the link is back, but for one of `tellers` that waits in `leave` for a rank of its own node. So no call needs the link, and by P7 every call must succeed.
Seed 98 used to pass only because the job was ended, which [was a bug](bugs/lost-vote-for-dropped-plan-ends-job.md).

## Options

| Option | Why not |
|---|---|
| End the job again | It breaks P7, and `network.DroppedPlan`. |
| Make the kinder rule the default, for all lanes | It copies the product's idea of which datagrams matter, and only excuses. Under it, the bugs below had gone unseen. |
| Excuse a job in which every open call waits for some rank that computes | A call that waits for a late rank does need the link that has lost its vote, and the error for that is demanded today. |

## The decision

`IdleTalk` is again, to the byte, what it was at `7ea058b`. `--calls-end-needs` is gone. One rule is added, which looks at the programs and not at the wire (`tests/sim/rests.hpp`).
A job is **at rest** while no rank has ever made a one-sided call, and each either computes with no step open, or is in `leave` while a rank of its own node so computes.

- **What a link loses during a rest is no need.** A rank that computes with nothing open has no call. A `leave` moves no blocks, and its node votes only once all its ranks have entered, so no link can bring it any further.
  The need begins with the first loss after the rest, and its 5 s count from there.
- **A dead link is no cause for an alarm that comes 2 s or more into a rest.** That is P7, and it is new.

So the judge drops a demand for an error only where it now forbids that error. Outside rests it is the old judge. One case lies between: the old judge also dated a need from a loss in a rest, if a call came
before the link was back. That call may inherit the link's silence, as before, but need not. The guarantee counts only the time "in which a call needs it".

## What the new half found

It at once faulted 10 of the first 1,500 seeds of `dropped_plan`. [An unanswered ask or notice](bugs/ask-of-finished-step-ends-job.md) ended those jobs.

Two planted bugs hold both halves. `farewell_never_needs_its_link` must show as P4, and `cancel_needs_its_link` as P7. The second is the behaviour that seed 98 once demanded.

## What is left

`cards_and_faults` 57 and two seeds of `long_path` are [still faulted wrongly](bugs/judges-fault-lawful-schedules.md), as at `7ea058b`: other calls are open there, so there is no rest.
Seed 57 was also replayed under the kinder rule, which allowed its error 5 s from the real need. It now runs with `--errors-by 10700`, which allows 40 ms more than it takes, and so 3.7 s.
