# A signal for the whole process group reaches each rank twice

**Open.** No fix was built. A process cannot tell a signal for its group from one for itself alone: both are
`SI_USER` with the sender's id. A further process in the group could witness it, but so would it a
`pkill landfall`, which reaches no rank, and the launcher would then swallow the signal. Taking the ranks out
of the group would cost them the terminal. A lost signal loses a last checkpoint, and a doubled one does not,
so it stays doubled, as `timeout` doubles it too.

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed.** After `kill -TERM -PGID`, a rank's handler could run twice.

**Cause.** The rank gets it directly, and again from the launcher, which passes on all but the terminal's SIGINT.

**Designed and not built.** A witness with the keeper's name and command line would escape the objection above: whatever selects it by
name selects the keeper too, which passes on what it gets itself. So a fix seems possible. But every launcher would be three processes,
two of them alike, and would have to ask the witness, which may be stopped, before it passes a signal on. A rank that starts between the
signal and that answer would lose it. `timeout` and `pkill` would still double it.

**Test.** `known.group-signal-arrives-twice`.
