# A run counted as finished though the launcher had ended its filter

**Found by** an independent tester (a model).

**How it showed.** One rank's script failed after its model. The launcher ended another's script, whose filter still held the results. The folder said "finished".

**Cause.** Only a script that failed by itself put its filters in doubt.

**Fix.** So does one that the launcher has to end.

**Cost.** The run also stays unfinished if that filter was done, unless the script has asked `landfall finished` or begun another job or MPI program.

**Test.** `restart.exits.HiddenEnds`.
