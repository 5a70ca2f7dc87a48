# Features that were built and did not land

[`patches/later-features.patch`](patches/later-features.patch) applies to `fcba93a1`. CI refused it for two tests that fail now and then, and no tester has tried its features since.

It holds a Python package, a history of checkpoints with ways to go back in it, MPI's neighbourhood calls and MPI 5's standard ABI for the preload, direct blocks on a fabric,
a table of routes, faster small blocks, `--hosts` starting lost launchers again, and the journal's entries on all of these. Its direct blocks put a limit on P4.

Its fixes of bugs were taken one by one, and are still in the patch:

| Fix | Taken |
|---|---|
| [The preload's copies, and ULFM](bugs/preload-copies-and-ulfm.md) | Yes |
| [Twins beside shutdowns](bugs/twins-beside-shutdowns.md), the destructor after many restarts, a lane that connects, the making of a transpose | Yes |
| Files under a free name, and a replaced run's restore | No. [The new design of output](output-design.md) covers them. |
| A woken rank that overwrites a note, and slots that do not stay with their hosts | No. They depend on the patch's other changes, and are open. |
| Renewals on a fabric's long path, and the bugs of the history | No. They belong to its features. |
