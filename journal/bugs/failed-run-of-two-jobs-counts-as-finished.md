# A program of two jobs failed, and one of them stayed "finished"

**Found by** an independent tester (a model).

**How it showed.** Two named jobs ran together and left. The final output failed, and the program returned 1. The same line was refused: "holds a finished run".

**Cause.** The exit handler remembered only the mark of the job that had left last.

**Fix.** Rank and launcher keep the marks of all jobs that have left since another began to use the disk, and a failure takes back all of those.

**Cost.** None.

**Test.** `restart.ends.Faults`.
