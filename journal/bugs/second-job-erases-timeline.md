# A second job erased the first one's timeline

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed**. After jobs of 100 and 5 steps, the file had only the 5.

**Cause**. Every `Job` truncated the file.

**Fix**. A rank's first event carries a mark of its run: of its launcher's task, or else of its process. A job
takes the first of `steps.json`, `steps.job2.json` and so on that lacks the mark. So programs in turn keep
each other's files, and a new run overwrites them. Ranks choose before the first gather and mark after the
last, so all choose alike.

**Cost**. One more field in the first event. Joining reads the head of the files.

**Test**. `fit.timeline.Records` (`test_each_job_of_a_run_in_a_file_of_its_own`,
`test_each_job_of_a_program_without_a_launcher`).
