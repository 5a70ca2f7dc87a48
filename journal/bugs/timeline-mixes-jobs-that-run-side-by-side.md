# Jobs that formed side by side shared one timeline

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed.** The two halves of an MPI program each joined a job. Both wrote one file, and `summary` described a
job that never ran.

**Cause.** [A job marked its file](second-job-erases-timeline.md) only once it had joined, so both found it free.

**Fix.** Each job has a random id. Its first rank to come takes a file under `flock`, and writes the id and the run's
mark at once. The others know the file by the id. Two machines may give such jobs their names in different order,
so `summary` refuses the files of different jobs.

**Cost.** Two more fields in the opening event. A join that fails late now uses up a name.

**Test.** `fit.timeline.Records` (`test_jobs_that_form_side_by_side_in_files_of_their_own`).
