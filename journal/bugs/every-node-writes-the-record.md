# Every node writes the record, and the last checkpoint comes too late

**Found by** a developer (a model).

**How it showed.** With 256 machines on GlusterFS, a checkpoint's parts took 4.8 s, but its record up to 55 s more. At a restart, 118 writers were killed as late.

**Cause.** Each node that found all parts and no record opened every part to write one: 65,000 opens. At the end, each also listed the folder 40 times a second, and opened every other node's draft.

**Fix.** Nodes take turns: each waits 10 ms for each lower one, and longer for each draft of the record that it sees. Waiting nodes share 200 listings a second, and only node 0 follows all drafts. Node 0 now also waits 10 s, and not 1 s, for a draft that does not grow, since a long sync made it report an older step.

**Ruled out on paper.** Only node 0 writes the record: it may be the one that is lost.

**Cost.** If the first nodes are lost, the record waits for the turn of the next. Where one sync outlasts all turns, all nodes still write it.

**Test.** `restart.disk.many_writers`.
