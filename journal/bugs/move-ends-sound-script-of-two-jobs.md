# A move from a slow machine ended a sound script of two jobs

**Found by** an independent tester (a model).

**How it showed.** The script ran `spinup && main`. The move began it again, and `spinup` got `mismatch`.

**Cause.** It was enough for a move that some job of the attempt had called `restore`. A second job that only saved would even have begun afresh.

**Fix.** A job moves only if no other of its attempt has asked for a checkpoint or made one.

**Cost.** The later members of an ensemble stay on a slow machine, since no launcher can know that their script skips finished ones.

**Test.** `restart.pace.Moves`.
