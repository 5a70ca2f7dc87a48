# A rank's long `mmap` made a lane look stuck, and ended a healthy job

**Found by** two independent testers (models), once lanes reached static variables and [ordinary buffers](../ordinary-memory.md). It was never released.

**How it showed.** One thread mapped 8 to 16 GiB with `MAP_POPULATE`, and another called `malloc`. The job ended with `lane 0 ... has been stuck for 3s`.

**Cause.** A copy from another process takes that process's `mmap_lock` for reading. It then waits behind the `malloc`, which waits for the
`mmap`. The guess had been that touching each page beforehand keeps a lane from waiting, but no page was at fault.

**Fix.** The control thread asks `/proc` about each lane that is 100 ms late. One that sleeps in such a copy counts as running, and as a slow
reader, so that its peers take no link for dead. A rank that does not read its socket was already treated so. One that a signal or a debugger has stopped is not
excused. This also covers swap and slow disks. Copying in a thread of its own was not built, since it would add two hand-overs to each train.

**Cost.** None while lanes keep up. A killed lane cannot leave the wait for that lock, so after a fault the rank that holds it has its error only once
the `mmap` ends.

**Also.** That rank waited for its engine's pidfd, which shows nothing while a debugger keeps the dead process. Its error came after 12 s. It now also polls the kill switch's
pipe, which breaks as the last thread ends.

**Tests.** `unit.LateLanes`, `unit.LeaseOfNode.TakesALaneThatWaitsForARanksMemoryForASlowReader` and `unit.KillSwitch`.
