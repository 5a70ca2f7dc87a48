# On sshfs, a superseded job reported a checkpoint as on disk

**Found by** an independent tester (a model).

**How it showed.** A job was suspended in a write, and the same line took over on another machine. The first woke and reported step 200, which no restore would ever get.

**Cause.** It looked for a later claim in a listing that sshfs had cached.

**Fix.** [No listing comes from that cache.](cached-listing-gives-other-jobs-state.md)

**Cost.** That of the fix for all listings.

**Test.** `restart.file_systems.Sshfs`, with a pause between two writes. Without the fix, the woken job writes to the folder.
