# Hearing both twins, and lending votes

[Votes](votes.md) made twin launchers safe, but the mesh still let in one process for each node rank. If the twin that was heard had been in the
last attempt and had restored nothing, the old one that held the pieces stayed outside, and
[a confirmed checkpoint was dropped](bugs/checkpoint-called-lost-while-old-holder-calls.md). Three lesser bugs had the same root.

## The options

| Option | Verdict |
|---|---|
| Let in the twin that holds the pieces | It loses the restarts that need the other's vote. Not built. |
| The other twin gives its vote to the holder for good | While the voters change, a plan may need the votes of both. A gift must also never be taken twice. Not built. |
| An attempt without ranks that only moves the votes | Its members must hold a majority. With two nodes and a spare that takes both places, and none is left for the holder. Not built. |
| Hear every process, and let those outside a plan lend it their votes | Chosen. The mesh needs no order of twins any more. |

## The rule

Each process has a line of its own, and statuses name those that they hear by incarnation. A plan takes one process of a node rank, and
first one that holds the checkpoint. A checkpoint's holders were the members of one attempt, so all of them fit into a plan.

If the members then lack votes, the plan names idle launchers as **lenders**. A lender accepts as a member does, but stays idle, and records
that its vote was in that attempt. The rule for heirs does the rest: such a vote counts only beside a launcher that has ended that attempt,
and that one has the attempt's roll and knows its checkpoint. A lender takes its vote back once it hears that a member gave up on the plan.

A twin that has never seen the job run, has no vote and does not vouch, leaves when it hears the other. So a node rank that is given twice is still
a quick error.

## What the checks found

| Check | Result |
|---|---|
| `model_of_votes.py` with loans, at 2 + 0, 2 + 1, 3 + 0 and 3 + 1 nodes and spares | No unsafe state in 546,000. If a lent vote still counts, every placement of the twins is unsafe at the first two sizes. |
| The same, if a member's heir could end a loan | Unsafe: the heir has forgotten that the attempt ran. The product compares incarnations. |
| The simulator, on my first version | A twin proposed a plan of which the other twin was the member, and both ran that node (seed 176). |
| The same | A twin that had only watched the other run counted as one who remembers the job, which then began afresh on the operator's word (seed 147470). |
| Its judge of losses, which now also objects after the timeout if no cut or pause is left | Two wrong last words. A launcher still said "is lost" after the holder had returned, or while the holder waited for another plan. |

That judge still objects to one schedule of the first 200,000, seed 175939, which needs no twin. A restore had saved the checkpoint anew, and both new
holders of a piece were then lost. Two launchers that had been cut off still held the same step under its old id. To use them, ranks would have to say
that a checkpoint is a copy of the one that they restored. That [was built later](bugs/restored-checkpoint-disowns-earlier-copies.md).

The simulator's schedules seldom need a loan: 60,000 of them did not catch a lender that keeps its vote. `restart.LentVotes` has two fixed schedules for that.

A launcher that was replaced now hears how the job ends, and exits with 0 if it has succeeded, as a spare does.

## Waiting for the old one

After a cut, calls get through one by one. `restart.twins.Holders` failed in 24 of 60 runs under load, since a twin took the place of a holder that was heard a moment later. Nothing was lost, but the restart moved a checkpoint for
nothing, and some pieces had one copy meanwhile. No message can show that a launcher is about to be heard, so only a wait helps. It lasts 3 s, after which the mesh makes any unanswered call afresh. No guarantee rests on it,
and a successor at the same address is not held up.

The first version (`af10882`) passed 50 of 50 runs, yet a fixed schedule showed that it waited only 0.6 s. The twin does not know whom it replaces, and proposed the plan itself once the others' turns had passed.
A launcher now leaves those 3 s to any coordinator that was in a later attempt than itself.
