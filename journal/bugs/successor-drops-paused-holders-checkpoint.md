# A successor and a spare dropped the checkpoint of a paused holder

**Found by** an independent tester (a model).

**How it showed.** Two nodes, a spare and a folder. Launcher 0 was started again while machine 1 paused for 8 s. After 3 s the job went back to its disk. 0.5.0 kept the checkpoint in memory.

**Cause.** [One successor may speak for its attempt](spare-and-one-successor-ignore-the-disk.md). That counted as a loss of pieces, though nobody there knew of one.

**Fix.** They wait, and say so, until one of them knows every member to be dead, or for `--startup-timeout`. A first version let each judge alone. That failed where only the spare knew of the deaths, and only the successors of the folder.

**Cost.** Where all members are lost and one's machine stays silent, the restart comes after `--startup-timeout`. 0.5.0 failed then.

**Test.** `restart.Successors`. Its first test failed without the fix.
