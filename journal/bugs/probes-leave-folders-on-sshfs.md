# On sshfs, the folders of old checkpoints piled up

**Found by** an independent tester (a model).

**How it showed.** After 1,000 checkpoints, some 60 folders were left, each with an empty `.fuse_hidden` file. No data was lost.

**Cause.** FUSE closes a file in the background, so a probe was sometimes still open when it was deleted, and was only renamed. The job took what stayed for the user's file.

**Fix.** It removes such names with their checkpoint, and those of NFS too.

**Cost.** None.

**Test.** `restart.disk_room.Errors`, which puts them there itself.
