# Static variables and active sets in OpenSHMEM

## Static variables

OpenSHMEM counts the executable's static variables as symmetric, and the engine writes only into
heaps. The first plan was to accept statics in collectives and stop on any one-sided call to one.
Reading real programs changed that: locks and flags are nearly always static, OSU's put benchmark has
a `global` mode, and most of the specification's own examples put to statics.

| Option | For | Against |
|---|---|---|
| Stop with a message | No risk. | Most existing programs need edits. |
| A thread in each PE copies from a mailbox | Nothing is remapped. | A second transport. Its thread wakes on every put, also to the heap. |
| The engine uses `process_vm_writev` | No change of mapping. | Needs ptrace rights, and has no atomics. |
| Move the pages into the heap, and map them back (chosen) | The same path and speed as the heap, with no change to the engine. | Threads, `fork`, and heap space. |

None but the last was built, so there are no timings to compare. Its three costs are handled so:

- A store between the copy and the remapping would be lost. Signals are blocked, and if any PE has a
  second thread the variables stay private on all.
- The mapping is shared, so a forked child would write its parent's variables. A fork handler takes
  a snapshot before the fork, and the child maps that.
- `SHMEM_SYMMETRIC_SIZE` is raised by the size of the variables.

## Active sets

Only the members call an active-set collective, but `Team::split` needs the whole parent. Making all
sets at start-up would take about P² teams. Building the collectives from puts and `pSync` would be
a second implementation, without the commit step or the check of arguments. So an active set uses
`Team::subset`, which its members make alone.
