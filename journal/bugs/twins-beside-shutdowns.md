# Launchers that were started twice, beside shutdowns and cuts, gave up or waited for good

**Found by** `simulate-restarts --theme twins --followers --shutdowns`, on seeds beyond those of the tests. They were three bugs.

| Seeds | Cause | Fix | Test in `agreement_test.cpp` |
|---|---|---|---|
| 5654 | Two members handed their pieces to a spare, while a third was cut off and never heard of that. It then heard their successors and a twin of the spare, and was sure that the pieces were gone. | A loss is certain only if every process that the launcher has met in the run is heard or proved dead, and not only members and known heirs. | `Twins.DoNotAnswerForASpareThatMayBeAnHeir` |
| 2664 with `--min-nodes` | A follower whose time was up repeated the reason of a guide that it had just met, and that had not heard of its pieces. The job could not have gone on, but the message was wrong. | It takes a guide's reason only 3 s after they have met. | `Followers.DoNotGiveUpWithTheWordsOfAGuideThatHasYetToHearThem` |
| 7250, 10103, 10500 | No twin is needed. A leaving coordinator stayed until every leaver had an heir. A leaver whose ranks had succeeded seeks none, and waited for that coordinator to tell the outcome. | Such a leaver keeps no coordinator. | `Shutdowns.EndAlthoughALeaversRanksHadSucceeded` |

An independent tester (a model) then showed the first and the third on real processes, the third with five of eight launchers that got SIGTERM while their ranks wrote results.

**Cost.** If a launcher was ever replaced without proof of its death, a job that has lost both copies of a piece now fails only after `--startup-timeout`.
An heir that a launcher has never met, and whose twin it hears, can still be missed. That takes two new launchers of one rank during one cut.
