# Renaming the input file or the run's folder lost the checkpoint at the next fault

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed.** An editor renamed the input file for its backup while the job ran. After a later fault each `restore` said
that a Job with another input file had made the checkpoint, until no restart was left. No release had this.

**Cause.** [An earlier fix](next-member-takes-checkpoint.md) compared the names of the folder and the input file.

**Fix.** Either is the same if it has kept its name, or its device, number and time of birth. The name still counts, since a
script may make the file anew in each attempt.

**Cost.** Up to two calls of `statx` as a job forms, and a longer message to the launcher. A folder or file that is renamed
no longer tells two members apart.

**Test.** `restart.checkpoints.Ensembles`, `test_a_member_keeps_its_checkpoint_if_its_folder_or_input_is_renamed_or_made_anew`.
