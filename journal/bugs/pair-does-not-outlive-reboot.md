# A job of two nodes did not outlive the reboot of one

**Open in part.**

**Found by** a tester and a reviewer (both models). The manual had it as a limit.

**How it showed.** Machine 1 of two rebooted, and the job ended after `--startup-timeout` unless its new launcher had `--predecessor-is-dead`. With a spare that had died, the option did not help.

**Cause.** The vote went with `/dev/shm`, and the other launcher alone was no majority.

**Fix, for a reboot in good order.** The last word of a launcher that leaves proves it dead, and says what it had done. If it was in no later plan and had no other heir,
the one that stays is the only process that knows of their attempt. It casts the leaver's vote, in one plan.

The leaver's successor may have inherited that vote too. It always needed news from a launcher of the last attempt. With two nodes that launcher must now be a member or lender of its plan, so the two plans exclude each other.

**Not built.** To hand the vote to the heir, and erase the record, would lose it whenever the last word is lost, also without a reboot.

**Fix, for a crash.** The vote has a [copy on the local disk](../votes.md#a-vote-that-outlasts-a-reboot). That also serves where most machines reboot at once, and where the spare has died.

**Cost.** A restart waits for two to four `fsync`s on each member.

**What is left: a machine that loses its disk too, or is replaced.** No record and no last word come, and [no rule is safe](../votes.md#where-no-rule-is-safe) for both machines of two.

With a dead spare, the operator's word does not help either. Launcher 0 sees the same if it was cut off, launcher 1 went on with the spare's successor and confirmed checkpoints, and both then died.
To drop a dead spare from the roll, as once proposed, does not exclude that, since launcher 1 then has the only vote. A roll that needed both members would, but then a spare that is started again could replace neither.

**Tests.** `restart.returns.Reboots`, `restart.traces.Crashes`, `restart.Pairs` and `restart.Records`. What is left is `restart.KnownIssues.APair*`.
