# A stop strands two jobs that share a file

**Found by** an independent tester (a model). A checker (a model) saw that the test which had replaced its script asked for less.

**How it showed.** A spin-up and the main job append to one registered file. After a stop in the main job, the same line is refused.

**Cause.** The line repeats the spin-up, which finds the main job's records in its file. It used to move them aside. It now refuses, and nothing is lost.

**Open.** The line should go on, or the first run should be refused when the second job takes the file.

**Test.** `known.stop-strands-two-jobs-that-share-a-file`, an expected failure.
