# A signal for the whole process group reaches each rank twice

**Open.** No fix was built. A process cannot tell a signal for its group from one for itself alone: both are
`SI_USER` with the sender's id. A further process in the group could witness it, but so would it a
`pkill landfall`, which reaches no rank, and the launcher would then swallow the signal. Taking the ranks out
of the group would cost them the terminal. A lost signal loses a last checkpoint, and a doubled one does not,
so it stays doubled, as `timeout` doubles it too.

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed.** After `kill -TERM -PGID`, a rank's handler could run twice.

**Cause.** The rank gets it directly, and again from the launcher, which passes on all but the terminal's SIGINT.

**Test.** `known.group-signal-arrives-twice`.
