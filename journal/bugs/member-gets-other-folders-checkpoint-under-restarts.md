# A member got the checkpoint of another working folder

**Found by** an independent tester (a model).

**How it showed.** Under `--max-restarts`, a script ran one unnamed command in folders a and b. Job b restored a's state from the disk, and a was refused afterwards.

**Cause.** Memory and disk had a rule each. The disk's skipped folder and input within one run, since rank 0 may move to a machine with other paths.

**Fix.** At first both shared one rule. Now a job with a folder [needs a name](../job-names.md), and its paths are not compared.

**Test.** `restart.owners.Members`.
