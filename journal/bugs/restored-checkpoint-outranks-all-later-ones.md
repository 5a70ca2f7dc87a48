# A checkpoint from a backup outranked all later ones

**Found by** an independent tester (a model).

**How it showed.** A checkpoint was copied back without its claim. Step 80 was then reported as on disk, but every run went back to 40.

**Cause.** The next claim's number came from the claims alone, so new checkpoints sorted first.

**Fix.** It also counts past the checkpoints. They are listed before the claims: my first version listed them after the wait for the lease, and by reading could have outbid a job that had claimed the folder meanwhile.

**Cost.** None.

**Test.** `restart.owners.Copies`, `test_a_checkpoint_without_its_claim_does_not_outrank_later_ones`.
