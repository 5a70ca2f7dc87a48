# A run counted as finished if a rank was killed in an exit handler

**Found by** an independent tester (a model).

**How it showed.** `landfall run` exited with 137, but `landfall finished` with 0, and the same line was refused.

**Cause.** The library's exit handler ran before the program's earlier ones, and had told the launcher that the rank exits well.

**Fix.** The library adds its handler from its own destructor, so it runs after all other handlers and destructors. It flushes the C streams, and only then
[confirms the mark](death-after-leaving-counts-as-finished.md).

**Cost.** None.

**Test.** `restart.exits.Deaths`.
