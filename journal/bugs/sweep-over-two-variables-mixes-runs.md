# A nested loop over two variables formed one job of two runs

**Found by** an independent tester (a model), part: fixes to the launcher.

**How it showed.** One machine was two runs late. The launcher that was ahead failed, and its next run met another, with status 0.

**Cause.** A value that a launcher shared with its forerunner was no evidence, which left out the outer variable. The inner one's values come
again, and pointed the wrong way.

**Fix.** [Counts](note-puts-loops-out-of-step.md) give the direction. Only a launcher that equals its forerunner in everything is a second try.

**Cost.** That of [the counts](note-puts-loops-out-of-step.md).

**Test.** `restart.runs.Sweeps`.
