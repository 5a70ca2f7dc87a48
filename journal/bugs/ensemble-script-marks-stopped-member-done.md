# The manual's ensemble marked a stopped member as done

**Found by** an independent tester (a model).

**How it showed.** Member 1 answered SIGTERM by exiting with 0. It never finished, and member 2 was refused in every later run.

**Cause.** The script had only the exit status to go by.

**Fix.** It asks `landfall finished`, which the launcher answers from the end that the ranks agreed on.

**Not chosen.** To signal the script too would end a wrapper that copies the model's files afterwards, and a debugger.

**Cost.** Scripts that were copied from the manual need that line.

**Test.** `restart.ends.Scripts`.
