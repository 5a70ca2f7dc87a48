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

## The review

By an independent reviewer (a model), who wrote none of the above. **The argument holds.**

- **The traces.** In `tellers` 98 and `dropped_plan` 7700582 the one call that is open during the cut has its `mismatch` within 0.4 s. No other begins until 2.6 s or more after the link is back, but for the `leave` that waits for its own node.
  "Silence" asks for an error only where a call needs the link, so P7 forbids one. `tellers` 28 is a third such seed.
- **The judges.** A rest needs a computing rank on every node, and no open call but such a `leave`. Outside rests the judge of needs is that of `7ea058b`, and stricter than `--calls-end-needs`.
  It is kinder than both earlier releases only about losses in a rest, as said above, and there they asked for more than P4 does. `cards_and_faults` 57 takes 10.66 s of its 10.7.
  One excuse since `7ea058b` remains, `has_slow_verdict`: in `choked_return`, which is newer, it asks for P6 as written and no more.
- **The promises.** P4 and P6 name further limits. The last copy of a restore, the stopped clocks and the slowest ports were admitted before. The loss of a last decision on a long path is new, and is not proved forced, so it stays a known issue.

Seven bugs were planted, and 880 seeds of six suites were judged with and without the rule. **No bug got past the rule in a seed that the old judge had caught**, leaving out the seeds in which that judge faults the unchanged library.

| Planted bug | Seeds that show it, under either judge |
|---|--:|
| A connection that was once excused is never needed again | 4 |
| A need that follows an excuse counts 3 s late | 18 |
| A vote that its target misses needs no link | 161 |
| A put that has been sent needs no link | 0 |
| The votes of a `leave`, or asks and notices, need no link; a vote of an undecided step counts as a farewell's | 0 each |

No suite aims at a call that follows a rest while the link is still dead. `sim.directed.step_after_rest` now does: it allows no alarm in 6 s of rest, and demands the error within 5 s of the next call.
`sim.directed.put_over_dead_link` catches the fourth bug. Each fails in 100 of 100 seeds without its parts. The last three bugs may be harmless: a trial of the first ended in time all the same.

**The protocol.** A woken engine withdraws only in the moment after a pause of over 1 s, and a wait for a core alone is none. P6 does not bind it then.
40 suites were run from seed 8,800,000,000, with 46,699 schedules. None broke any promise but P4.

| Suite | Seeds | Fail now | At `fd5331a3` |
|---|--:|--:|---|
| `latest_echo` | 500 | 0 | 82 |
| `returning_engine` | 1,500 | 1, by 0.06 s | 25, with that one |
| `lossy_verdict` | 500 | 1, by 0.04 s | That seed fails alike. |
| `slow_port_faults` | 200 | 1, by 0.31 s | That seed fails alike. |
| `lossy_dead_link` | 1,000 | 2 slow steps taken for hangs, which pass with `--crawl` | Those seeds fail alike. |
| `choked_return` | 100 | 17 late errors | 17 |
