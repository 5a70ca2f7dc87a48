# A commit in fewer sends

**The problem.** With a core for each rank, a step of small blocks is bound by its sends. On veth a send takes 8 µs whatever its size, and 12 to 15 with its read.
A pencil of 8 nodes sent 7 blocks, 7 votes and 7 confirmations, and 7 entry votes more if it lasted 1.7 ms. MPI sends 7.

**The decision.** Each team chooses its radix from measured costs, and a lazy entry vote allows the blocks their time. That leaves 7 blocks, and 3 or 4 sends each for the vote and its confirmation.
Deposits and confirmations stay as they were.

## The radix

A round takes one hop, and one send for each further message. `vote/radix.cpp` tries each radix from 2 to 8 on the team's real parts.
The hop is half the best round trip to a partner of the last round, less two sends. Trips count from the start of a pass: at radix 8 they took 50 µs on veth in place of 15, and so radix 8 kept choosing itself. The best trip to any partner was hardly shorter. A send is the best time of a pass that sent only votes, for each of them.

All nodes must use the same rounds. So each puts its ratio of the two into its vote, the sum keeps the highest, and the next step of that team or plan uses the ratio of the last decision.
Every node has that decision, to the bit, before it votes again. It does not depend on the next step's arguments, so members that disagree still meet. No result depends on the radix.

## The entry vote

Where all hear from all, blocks show who has entered, and the entry vote only finds a mismatch or a lost block. So its delay bears on neither P5 nor P6.
It now waits 2 ns more for each byte that the node sends, up to 25 ms. Where a node is slower than those 500 MB/s, its link is the limit, and sends are not.
A flat 25 ms was tried first. `sim.prompt` refused it, since a mismatch of small steps then left the job idle for that long.

## What each gains

In µs, on a quiet 32-core AMD EPYC (family 25), with the profile `none`, an MTU of 9,000 and `malloc`. Each change is added to those on its left. These are single runs, which differ by about a tenth.
A second series was disturbed by the host.

| Case | Before | Later entry vote | Radix 2 | Two witnesses | One witness | Neither, nor deposits | Sketch | Open MPI |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 8×4 in four teams, 8 KiB | 466 | 442 | 387 | 372 | 324 | 352 | 216 | 205 |
| The same without barriers | 413 | 428 | 429 | 339 | 320 | 301 | 264 | 182 |
| The same with barriers, 128 KiB | 1,933 | 1,997 | 1,970 | 1,741 | 1,751 | 1,727 | 1,423 | 1,680 |
| 32×1, 8 KiB | 1,110 | 1,073 | 1,073 | 1,062 | 1,065 | 1,086 | 695 | 803 |
| 4×8, 8 KiB | 742 | 777 | 737 | 732 | 758 | 725 | 614 | 633 |

Radix 4 was level with 2 there. On eight cores of a Zen 5, 8×1 with 8 KiB took 203 at radix 8, 168 at radix 2, and 137 without deposits.

## Two witnesses: refused

[The patch](patches/two-witnesses.patch) lets a node show a decision once two others have said that they have logged it. One lost node takes at most one of them, so a node that a queue hides is safe.
That takes two sends and one hop, where all nodes confirm in log N of each. It keeps the full vote beside over 4 MiB, or on round trips of over 10 ms. Its four directed schedules pass, and each fails without its part.

| Hidden ports | Deposits | Two witnesses | All confirm |
|---|---|---|---|
| One, and a lost node | Safe unless a deposit is lost | Safe | Safe |
| Two and a lost node, or three | May split | May split | Safe |

I held the last row to be no loss, since deposits have it too. A reviewer (a model) found the argument right for one hidden port, and refused the rule: it splits schedules that are safe today, a slow network is no fault,
and 4 MiB are 3.3 s at the floor of 10 Mbit/s. `sim.directed.confirmers_behind_data` now holds that row.

## Other rules, thought through and not built

| Idea | Why not |
|---|---|
| No deposits at radix 2, since the last partner gets the total from this node's vote | It takes only one lost datagram and that partner's crash to leave a hidden node alone with the decision. |
| Wait until the other teams' data has left, in place of confirming | A team with a late member would hold up the others on its nodes. The receipts that could end the wait come from ranks that have gone on to compute. |
| Gather to a root, and let its broadcast be the deposits | It sends less, but has as many sends in a row, and shows the decision before all have it. |
| Deposits that ride on the next blocks | Every socket of the node would have to know of them, since any may send first. It saves 2 sends of 38 at 32×1, and none in pencils, which confirm. |
