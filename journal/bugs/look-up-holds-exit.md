# Launchers of a finished job waited for a dead name server

**Found by** an independent tester (a model), part: the launcher's fixes.

**How it showed.** With launcher 0 paused and the name server mute, the others exited 8 to 28 s after the result.

**Cause.** They [look the name up](launcher-0-that-replaces-paused-one-is-never-called.md) while launcher 0 is silent, and the event loop's destructor joins that thread.

**Fix.** The keeper exits without destroying its loop.

**Cost.** None.

**Test.** `restart.machines.MuteNameServers`.
