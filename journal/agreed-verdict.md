# A verdict that a majority has agreed binds on any network

**The problem.** P6 binds only nodes that no fault touched, and a [hidden queue](bugs/hidden-queue.md) breaks it even for those. A rank
could not tell whether it held. In simulations, nodes whose members had all held one state and were over half of the job never
differed. That was evidence, and no proof.

**The decision.** Each error says whether its verdict was agreed, by the rule below. P6 and its judge stay as they were.

## The rule

An engine's *state* is a set of members and a set of steps, each marked as decided or not. It only grows. A *witness* of a state is an
engine that had exactly that state at some moment after it had read its logs and heard a member, and before it settled. A node's verdict is **agreed** if, as it settles:

1. every member of its state is a witness of that state;
2. those members are over half of the job's nodes;
3. it publishes that state's decisions, and not what it has overheard;
4. it has not forgotten the decision of a step that the state has as undecided.

In place of 1 and 2, over half of the job's nodes may have [signed](#when-a-member-dies) its state.

## The proof

Let A and B be agreed, with the states a and b. Datagrams may be lost, copied, reordered and late by any time, and any process
may pause or die at any moment. No clock is used. It assumes only that datagrams are not forged, and that two
different sets of steps have different 64-bit digests.

**They have the same members.** By 1 and 2, some engine C is a witness of both. Its state only grows, so one set of members contains the
other: say that of b contains M, that of a. Suppose that some engine of M ever has a member outside M, and take the first such event.
That engine is a witness of a, so its members are exactly M at some time, which must be before. So they are M just before the event.
An engine adds members only from the summary of a member. That summary was sent earlier, by an engine of M, and so names nobody outside M. Hence no
engine of M ever has more members than M, C included.

**They have the same state.** Each is its own member, and so a member of the other. So B is a witness of a: it had a before it settled,
and b contains a. Likewise a contains b. Rival states are thus excluded even if a member takes news from an outsider or volunteers more steps.

**They give each step the same outcome.** Let a step succeed on A, or report a mismatch. A decision sums the last votes of all its nodes,
so B has logged its vote, if it takes part. If B has logged the decision too, its ranks get it. Otherwise B asks about the step when it
reads its logs, so the step is in b, which is a. Now A's ranks got the decision in one of two ways:

- From A's verdict. By 3, a has it.
- From their leader. A leader logs before it shows, and the engine halts before it reads, so A remembered the decision. A later step
  of that team or plan cannot have replaced it, since that needs B's next vote. So a has it, unless it was forgotten by age, which 4 excludes.

By 3, B then publishes it. A step within one node has one decision, in its leader's slot.

## When a member dies

An independent tester (a model) killed a rank, and its engine 1 to 4 ms later. The engine had raised the alarm, so it was a member, but it never
held the last state. All survivors of one lost node said "not agreed". So did those of 74 in 100 schedules of the new suite `dying_node`, and now of none in 3,000.

A majority of witnesses would not do: A may settle on a state that a majority has held, and a late decision may then take that majority, and B, to another.
So each engine also *signs* one state at most, and none that has the decision to leave. It signs if the verdict stands without all witnesses, or else 0.2 s before
the deadline, once no news is on its way. It goes on learning afterwards, so the time of signing matters only to how often nodes agree.

**Both by signatures.** Some engine has signed both a and b, so they are the same, and the last part of the proof applies.

**A by witnesses, and B by signatures.** Some engine is a witness of a and a signer of b, and no engine of M ever has more members than M. So B is in M,
and a witness of a. Hence b contains a, and a has every step that A or B has in doubt. Suppose that b has the decision of a step that a has as undecided, and
take the first engine of M to have that decision in its state. It got it after it was a witness of a, so neither from its logs nor from a member. Only two ways are left.
An engine follows outsiders only until it has heard a member, and so not as a witness. And the decision to leave is in no signed state. So a and b mark those steps alike, and
the last part of the proof applies.

Signatures alone would make one rule with a proof of one line, and were tried first. But they need one more trip, for which a long path leaves no time.
These are the shares of errors that say "agreed", on the same seeds:

| Suite | Schedules | Witnesses | Signatures | Both, as built |
|---|--:|--:|--:|--:|
| `faults` | 1,000 | 90% | 97% | 97% |
| `lossy_verdict` | 500 | 99% | 85% | 99% |
| `long_path` | 300 | 66% | 10% | 56% |

The loss in `long_path` comes from the new demand that a witness has heard a member. With both, no two agreed nodes differed in 67,000 fresh schedules of 24 suites.

## What the simpler rule missed

The rule of the simulations was "all members held one state, they are a majority, and this node was heard". It has three counter-examples.
Each is a test in `unit.AgreedVerdict`. Random schedules had shown none of them.

| Counter-example | Mended by |
|---|---|
| An engine that has settled counts as a holder of any state, so that nobody waits for it. Of five nodes, C is deaf and settles alone. Two pairs hear C but not each other. Each pair has a majority with C, which has held neither state. | Witnesses are kept apart from holders. Two bits a node carry all three sets. |
| A member shows A a state, hears no member, and then takes a decision from an outsider. A settles, and the others count it as a holder of the larger state. | The same, and an engine is no witness once it has settled. |
| Decisions are forgotten after 12 silence limits. Pauses in turn can hide a dead link for longer, so B may still be in doubt then. | A Bloom filter of 128 KiB holds the forgotten steps. A node that may have forgotten an open step says "not agreed". |

Keeping every decision would grow without bound in a program that makes teams in a loop. Dating the doubts would bring the clocks into the proof,
unless [a date is a proof that the asker held](bugs/verdict-not-agreed-after-a-million-teams.md).

## What a rank can know

- **A success carries no flag.** It returns before there is a verdict, and holding it back only moves the last message. The next error
  covers it, since the proof is about every step.
- **Without a verdict there is no agreement.** Ranks that give up, or whose engine dies, say "not agreed". So does a rank whose call
  ran out of memory, since that call fails whatever became of its step.
- **A node that is not agreed is promised nothing new**, even if it was a member of an agreed verdict: it may not have heard the last word.
- **The flag is the end of the message.** `Error` and `lf_error` cannot grow. A derived class would lose the flag in a copy, and a query on the job
  would not work once `lf_leave` has freed it.
- **Half is not enough**, so the survivor of two nodes is never agreed. Letting node 0 break the tie is safe, but was left out to keep one rule.

## The campaign

On fresh seeds, no two agreed nodes differed in 112,800 schedules of 29 suites. The shares count the ranks of nodes that no fault touched.

| Suite | Schedules | Splits that break P6 | Errors that say "agreed" |
|---|--:|--:|--:|
| `single_fault` | 5,000 | 0 | all 53,641 |
| `faults`, with second faults and jobs of two nodes | 20,000 | 0 | 90% |
| `overlaps` | 20,000 | 0 | 89% |
| `in_turn` | 10,000 | 0 | 76% |
| `lossy_verdict` | 10,000 | 0 | 99% |
| `shallow_verdict` | 10,000 | 3 | 99% |
| `long_path`, which leaves little time for a round trip | 2,000 | 0 | 65% |
| `hidden_verdict` | 1,000 | 88 | 41% |

## A hidden queue must split some step

No protocol keeps P4, P5, P6 and P7 together if a queue may hold all that a node sends and gets for longer than the deadline.

Take a run without a fault in which a step of A and B succeeds on both, by P7. Let m1 to mn be all that passes between A and the
rest of the job until then, in the order of arrival. In run Rk only m1 to mk arrive. All else waits in the queue of A's port,
behind data for a third node that is then lost, so that nothing late arrives to show the queue.

1. In Rk, A sees what it would see if it were cut off, and B what it would see if A had crashed. So by P4 both end the call within 5 s.
2. A slow network is no fault. So by P6 both end it alike.
3. Rk and Rk-1 differ only in the arrival of mk. Nothing crosses after it, so the side that sent it sees the same in both, and ends the call alike in both.
4. So the outcome is the same from Rn down to R0, and it is success. But in R0, A sees what it would see if B had never entered, which breaks P5.

So in some Rk the step splits. This is the two generals' problem. More rounds only change k, and a longer deadline only asks for a longer queue.
The argument does not show that every split of `hidden_verdict` is forced, only that some remain. A's side of such a run has
no majority, or B's has none, so one of the two errors says "not agreed".

## A check of these proofs

A second author (a model), who wrote neither the proofs nor the verdict, read each step against the code.

**The proofs of agreement hold,** for witnesses, for signatures, and for one of each. They rest on these facts, which the text takes for granted:

| Step | What makes it true |
|---|---|
| An engine knows every decision that its leaders have shown. | A leader writes its log and then reads the halt, and the engine does the reverse. The log's own store is only a release, so this needs the fence in `Node::has_halted`. |
| A witness learns nothing more from its logs. | They are read once after the halt, and `hold` waits for that. |
| A bit of a witness or signer belongs to one state. | `on_change` clears both sets, and `on_state` merges them only for equal digests and members. |
| What an engine publishes early is part of its verdict. | It does so only once it is heard, which it stays. From then on it drops no decision. |
| A later step cannot replace a decision that is still needed. | Its deposit, too, sums the vote of the node that would need the earlier one. |

**The proof that some step must split holds,** for a port that may hold back everything from any moment on. It says nothing of any given rate.
The README had cited it for ports of 24 kbit/s and for all of `hidden_verdict`. There, datagrams went on arriving, which its runs exclude. Nearly all those splits
[were avoidable](bugs/avoidable-splits-under-loss.md).

## Repairs on a shallow port

The splits of [repairs-overflow-shallow-port](bugs/repairs-overflow-shallow-port.md) are not of that kind: the verdict's own datagrams caused the loss.
The new suite `shallow_verdict` has 3 to 8 nodes, ports of 1 Mbit/s that queue 4 to 12 kB, and 16 or 60 open sums of 1 KiB. Near its deadline an engine
sent five contacts 5 kB each every 10 ms, which is 20 times such a port. Its summaries alone were 1.6 times the port.

| Change | Splits in `shallow_verdict` | Late errors in `lossy_verdict` |
|---|--:|--:|
| None | 40% | 2.7% |
| No repairs | 14% | not run |
| Summaries of two bits a node, in place of 256 bytes | 40% | 2.7% |
| Both | 9% | not run |
| *All that follow have the small summaries.* | | |
| Summaries leave before any repair | 49% | 3% |
| That, and a budget of 100 datagrams a second for all steps to lossy contacts, first sends included | 13% | 54% |
| No fragments | 37% | 0.3% |
| *All that follow have no fragments either.* | | |
| Latecomers are never refused | 36% | 0.3% |
| Repairs only for nodes that are themselves in doubt | 33% | 31% |
| A flood every 30 ms, not 10 | 12% | 3.3% |
| One pace of 100 datagrams a second for all repairs | 13% | 3.3% |
| Both | 0.7% | 3.7% |
| Both, at 70 a second, and on short paths too | 0 of 300 | 7% |

Rows with fragments have 600 seeds, and the others 300. The experiments are the commits `3092abb` and `210fb33`.

Two guesses were wrong. Priority for the summaries does not help by itself. And the pace need not be
below the port's rate: 1, 1.6, 2 and 4 Mbit/s all split at most 2 of 1,200, while 7.3, 3.4, 3.0 and 1.0% of `lossy_verdict` were late. The pace
is 4 Mbit/s. What matters is that the port has drained when the next summaries come: the same repairs, spread evenly between the floods (`55eaf82`), split 18%.

What was built:

- All repairs of an engine share that pace, and floods keep to 30 ms while it repairs. The guess at whether a path is short is deleted.
- Steps are cut into fragments only while no news comes. Summaries are padded until the first echo, which thus still proves that fragments pass.
  Without that, 77 of 1,000 errors of `tiny_link` were late.
- A repair first takes the decisions that the contact still asks for. And a summary tells all members that some member is catching up, where only
  its contacts knew. In 3,000 schedules, 2 split with neither and 2 with the first alone. In 6,000, 3 split with the second alone and none with both.
- After 1.5 s of progress under loss, the floods back off to one a beat, and the waits grow in proportion. Without that, real jobs on ports of 400 kbit/s split in 13 of 13
  that ended, and with 0.4.1 in 5 of 18. There, the members without doubts had lost each other's summaries and given up, which freed the ports. Now they stayed, and
  their small datagrams left no room for a decision. A first draft backed off by the verdict's age alone, and so made errors late where members only waited for a dead one (`lost_contacts`).
- Near the deadline, a verdict that stands floods for 0.2 s more, not 0.3. The pace had cost up to 20 ms, which `sim.lossy_verdict.first_echo_is_awaited` showed.

### Results

| Ports, in `shallow_verdict` | Splits before | Now |
|---|--:|--:|
| 1 Mbit/s | 242 of 600 | 3 of 10,000 |
| 400 kbit/s | 178 of 240 | 4 of 240 |

Real jobs had 8 nodes in network namespaces, on a busy machine. Two nodes reduced 1 KiB in many teams, and another was stopped. The script is
`tests/known/bugs/repairs-overflow-shallow-port` at `9e31a9b`, with other arguments. The ports had 40 ms of delay.

| Network | Teams | 0.4.1: splits, and errors after | Now |
|---|--:|---|---|
| 1 Mbit/s, 6 kB | 16 | 3 of 17, 5.6 to 14 s | 0 of 24, 5.3 to 6.0 s |
| 1 Mbit/s, 6 kB | 60 | 4 of 6, 5 to 33 s | 0 of 9, 7.6 to 8.1 s |
| 400 kbit/s, 4 kB | 60 | 5 of 18, 5 to 43 s | 0 of 5, 30 to 39 s. A sixth had no error after 50 s. |
| 200 kbit/s, 4 kB | 60 | 6 of 6, 12 to 24 s | 6 of 6, 14 to 28 s. Both sides said "not agreed". |
| No limit, 100 ms, 40% loss | 100 | 0 of 9, 5.1 to 5.3 s | 0 of 12, 5.2 to 7.0 s |

The last row is the cost: five contacts now share one pace. Late errors in `lossy_verdict`, which mostly has three nodes, fell from 2.8% to 0.6%.

### What the remaining splits were

For each split, the engines printed why they settled.

**At 1 Mbit/s, a bug.** All three had seven nodes, and the last in the order of the floods gave up first, while heartbeats still came. A longer wait
did not help: it learned nothing in 3 s. Near the deadline an engine refuses a member whose floods have stopped for 0.35 s, and does so for good. The full ports had dropped just those floods.
A heartbeat now shows as well that a member has not been away. The same 10,000 schedules have no split, and neither have 10,000 fresh ones, nor 9 real jobs with 60 teams.

**Below that, the verdict's own traffic.** In the simulator 6 of 2,000 schedules split at 400 kbit/s, and 24 of 60 at 200 kbit/s, where some
others had no error within 40 s. In 23 of the 28 that were traced, the first engine to settle had had no news for its whole patience of 1 s, or 3 s and more on a slow network.
It had nearly always heard another engine within the last 0.1 s. In the other five, nothing had moved for 0.6 s or more. By then the engines had offered megabytes to ports that carry 25 or 50 kB a second.

| Experiment, before the fix above | Splits in 60 at 200 kbit/s | No error in 40 s |
|---|--:|--:|
| None | 25 | 12 |
| Past the deadline, wait 12 s for news | 7 | 26 |
| No resends beside the repairs, once the floods back off | 48 | 4 |
| Both | 32 | 17 |
| Both, and a ninth of the pace | 30 | 18 |

None was kept. Waiting longer only trades splits for errors that come after the launcher has ended the ranks.

**These splits are not impossible to avoid.** The [proof above](#a-hidden-queue-must-split-some-step) also holds for a port that drops what it would have queued. So no protocol
is safe on a port that may drop *all* of a node's datagrams until the deadline. But the traced runs are not of that kind: the engines still heard others, and had mostly gone
on for many seconds past the deadline. Nor is it a matter of capacity, since the error waits for the decisions, and those that the two nodes need from each other fill 200 kbit/s for under 3 s. A remedy takes a verdict with
congestion control, which must still be quick at 40% of random loss. Sending values only to the nodes that need them would help small teams, but needs routes around dead links. Both were [built later](choked-verdict.md).

Real jobs split more often than the table above says. With 60 teams at 400 kbit/s, on a machine with more work than cores, 3 of 6 did before this fix, none of 3 after it, and 2 of 3 with 0.4.1.

**The job without an error** was most likely no hang. An engine waits only while news comes, of which there is only so much. But once any node has failed, the launchers
give the ranks 5 s and `--grace`, which the script set to 20 s, and then end them. With a grace of 1 s, 0.4.1 did that in 3 of 3 such jobs, and no engine was left. The output of the first job was not kept.

**Errors at 40% loss** still come after 5.0 to 7.2 s, in 9 jobs. The time goes into sending 100 decisions to five contacts at one pace, and was not won back.
