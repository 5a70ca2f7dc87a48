# All programs without a build ID passed for one

**Found by** an independent tester (a model), part: the launcher's fixes.

**How it showed.** After a skipped member, another program of the same name got its checkpoint, and gave a wrong result with status 0.
0.4.0 did so with build IDs too.

**Cause.** A program was [known by its notes](next-member-takes-checkpoint.md), which are alike in all that have no build ID.

**Fix.** Such a program is known by a hash of the code and data in its file.

**Cost.** Under `--max-restarts`, each of its processes reads those once.

**Test.** `restart.checkpoints.Ensembles`, `test_so_is_one_whose_program_has_no_build_id`.
