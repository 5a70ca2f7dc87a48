# An heir refused pieces for want of memory that its ranks were about to free

**Found by** an independent tester (a model).

**How it showed.** Both holders of a piece got SIGTERM. All heirs refused while their own ranks still computed, and the checkpoint was lost.

**Cause.** A refusal is final, and the heir judged its memory at the first question.

**Fix.** While it still runs the attempt that the leaver has ended, an heir without room answers "not yet", and judges again.

**Cost.** Such a leaver waits until the heir's ranks have ended, at most for their grace.

**Test.** `restart.room.BusyHeirs`.
