# A follower whose disk had failed left, though the others had the votes

**Found by** an independent tester (a model).

**How it showed.** Of 12 nodes and a spare, one follower's `/var/tmp` turned read-only, and another machine was shut down. The follower left after 30 s, and job and checkpoint ended.

**Cause.** A launcher [gives up a vote that it cannot record](dead-local-disk-loses-machine.md) only if those that it hears have enough. A follower hears only the coordinators.

**Fix.** Its guides count for it, and list the followers whose votes can be spared. A member counts only once it has accepted the plan, since its disk may have failed too.

**Cost.** The follower may wait a heartbeat for that list.

**Test.** `restart.Records.OfFollowersAreGivenUpOnlyIfTheOthersHaveTheVotes`.
