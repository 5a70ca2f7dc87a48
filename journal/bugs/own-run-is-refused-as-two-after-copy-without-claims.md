# One run's folder was refused as two after a copy without claims

**Found by** an independent tester (a model).

**How it showed.** A run's mirror was refused once the run had moved without its claims. So was such a copy that 0.5.0 had given to `--resume-as`. 0.5.0 resumes both.

**Cause.** `is_of_own_past` knew only the runs of claims that it had seen, and took a claim with a checkpoint's number for its maker.

**Fix.** It also accepts what the newest claim's lineage lists, and an adoption as claim 1, which only such a copy has.
A first try asked which checkpoints that claim had adopted, but 0.5.0 does not record that.

**Cost.** None.

**Test.** Two tests of `restart.owners.CopiesWithoutClaims`, which fail without the fix. 0.5.0 wrote their sample `format-1-adoption`.
