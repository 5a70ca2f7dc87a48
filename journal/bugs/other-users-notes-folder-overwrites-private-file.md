# Another user's `.landfall` made a job overwrite a private file

**Found by** an independent tester (a model), with `other-users-notes-folder-overwrites-private-file` and `colleagues-notes-end-job-in-shared-folder`.

**How it showed.** In a folder that all may write to, another user made `.landfall` first, with a link under an output file's name. The job wrote its note through the link, with status 0.
Without ill will, the first user's `.landfall` ended every job of the second.

**Cause.** Notes were opened by path, and nobody's owner was checked. A planted list of renames would have been obeyed too.

**Fix.** `output_folder.cpp` opens every record. The folder must be the user's and no link, or else `.landfall-UID` serves. A record is opened from the checked folder, follows no link, and counts only if it is the user's and no other may write to it.
A note that fails this is missing, and is replaced. A list that fails it is refused. New folders and records are not writable by the group, whatever the umask.

The first plan trusted the owner of the parent folder too, for file systems that map owners. But root would then obey a user's list. So an owner or mode that looks wrong is compared with that of a new file in the same folder.

**Two more forms,** which an independent checker (a model) found by reading. Both need a folder that a colleague may write to and that is not sticky.

- A link in the place of a registered file, or of its folder, made the restore empty or rename a private file. Paths are saved without links, so a restore now refuses another user's link on one.
- A private folder that the colleague had renamed to `.landfall` passed for the user's own, and notes overwrote its files. A file there that has not a note's form is now refused. A mark in the folder was weighed, but a purge of old files would remove it first.

**Open.** A link that is planted between the restore's check and its cut is still followed. The way: open each file once, with `RESOLVE_NO_SYMLINKS`, and cut by the descriptor.

**Cost.** About six more system calls for each note. An unfinished run of 0.6.0 that has renamed files under umask 002 needs `chmod -R go-w .landfall`, as its error says.

**Test.** `restart.registered.OtherUsers`.
