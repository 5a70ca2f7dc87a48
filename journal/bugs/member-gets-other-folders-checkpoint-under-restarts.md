# A member got the checkpoint of another working folder

**Found by** an independent tester (a model).

**How it showed.** Under `--max-restarts`, a script ran one unnamed command in folders a and b. Job b restored a's state from the disk, and a was refused afterwards.

**Cause.** Memory and disk had a rule each. The disk's skipped folder and input within one run, since rank 0 may move to a machine with other paths.

**Fix.** Both ask `find_difference` in `checkpoint/job_traits.hpp`. Only a job to which the launchers have granted the run's checkpoint may have other paths, and it keeps the old ones in its records.

Two members that differ only in a variable are still one job. [No rule can tell them apart](../job-names.md#what-no-rule-can-prevent).

**Cost.** An unnamed job that restarts from the disk, with rank 0 in another path, is refused. `--resume-as` lets it go on.

**Test.** `restart.owners.Members`, `test_a_member_in_another_folder_is_refused_within_one_run`.
