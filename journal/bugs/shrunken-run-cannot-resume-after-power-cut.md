# A run that had shrunk needed all its machines after a power cut

**Found by** an independent tester (a model).

**How it showed.** A job with a folder ran on two of three machines. Both launchers were killed and started again, and failed with "node 2 did not join".

**Cause.** Launchers that hear none of the old ones plan a first attempt, which needed all nodes.

**Fix.** It needs only `--min-nodes`, if so many have traces of one unfinished run with a folder. They wait 3 s if their votes prove all members of the last attempt dead. Otherwise they wait half of `--startup-timeout`, since one of those may hold a newer checkpoint.

**Not covered.** A spare is no member of a first attempt, so it does not count. After a run has failed or stopped, the next needs all nodes.

**Cost.** None.

**Test.** `restart.sizes.PowerFailures`. The simulator's judge of sizes now allows such a first attempt too.
