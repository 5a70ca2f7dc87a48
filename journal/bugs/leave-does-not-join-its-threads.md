# `leave` could return before the library's threads had ended

**Found by** `fit.tools.Debuggers`, once, under load.

**How it showed.** Valgrind reported 336 bytes of a progress thread as possibly lost.

**Cause,** from reading. A thread that saw the job's end before `leave` stopped it detached itself. The process could then exit before that thread had.

**Fix.** It detaches itself only after a failure. `leave` joins it.

**Cost.** None.

**Test.** `fit.tools.Debuggers` shows it only by chance. No test forces it.
