# After a restore, the earlier copies of a checkpoint did not count

**Found by** the restart simulator, with `--theme twins`.

**How it showed.** A launcher was cut off and replaced, and the job restored its checkpoint. Both new holders of a piece were then lost, and the cut healed.
The old launcher held that piece of that step, yet the job ended with "the checkpoint is lost".

**Cause.** A restore confirms its pieces under a new id, and a plan counted only pieces with the id of its base.

**Fix.** Ranks tell the launcher when they store a copy of what it gave them, and pieces go by the checkpoint that first had them, their origin. Two rules had relied on
all holders being the members of one attempt. A plan now seats one holder of each piece first, since there may be more holders than places. And only a launcher
that has been in every attempt since the origin may call a checkpoint lost before `--startup-timeout`.

To keep the old id in a restore was ruled out on paper: the next plan must know whether every member has stored the copy. Equal steps prove nothing, since a step is only a label.

**Cost.** If no launcher has been in every attempt since the origin, a loss is reported only after `--startup-timeout`.

**Test.** `restart.twins.EarlierHolders`, and the planted bug `copies_have_no_origin`. The simulator's judge of losses now goes by the pieces' contents, and not by their ids.
It objected to two of 168,000 schedules before the fix. One of those stays (seed 152746), and cannot be helped: all members had stored a later checkpoint, so no survivor can know that it was never confirmed.

**Why no rule mends that.** The barrier that confirms a checkpoint may end on the two lost nodes and on no other. The survivors then hold and know exactly the same, and the earlier checkpoint
would break P8. A second barrier, after every launcher has heard of the confirmation, would only move that moment: launchers free the earlier checkpoint as they hear of it.
It takes the loss of both holders of a piece, and gives an error. `restart.KnownIssues.ACheckpointThatAllSurvivorsStoredHidesTheOneBefore` shows it.

**Checked** by a model that had not written this. With one barrier it is impossible, as argued. With two, a survivor that has heard of no confirmation could rightly go back, so this very schedule would be saved.
But the time in which a replaced launcher's piece helps would grow only by that barrier, and each checkpoint would pay for it. The same two losses a moment later end the job under any rule, as P8 says.
