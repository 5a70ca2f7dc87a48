# A member restored the checkpoint of a finished member that the script skipped

**Found by** an independent tester (a model), part: operator.

**How it showed.** A script ran a model and a plot for each member, and skipped a member whose result existed.
After a fault in member 1's plot, member 2 ended with member 1's result and status 0.

**Cause.** [The first fix](next-member-takes-checkpoint.md) took a plot that was cut short, and had not run again,
for proof that the script skips nothing. A script may skip the plot with its model.

**Fix.** A finished Job's checkpoint is handed out only if a rank's command had succeeded, so that no other Job was
to follow. Otherwise the answer is `mismatch`.

**Considered and not built.** Comparing the environment and a here-document misses a file that is copied into one
folder. Giving no checkpoint would be right for the next member, but a Job that is run again would begin afresh in
silence.

**Cost.** A script that runs a finished model again, after a fault in a later Job, now gets `mismatch`. To the launcher
it looks just like the script above. It must skip the model.

**Test.** `restart.checkpoints.Ensembles`, `test_nor_does_it_if_the_plot_is_skipped_with_its_model`.
