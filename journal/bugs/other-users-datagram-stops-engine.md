# Another user's datagrams ended a job

**Found by** an independent tester (a model).

**How it showed.** A few dozen datagrams from another local user ended a healthy job, whose engine counted as paused.

**Cause.** A doorbell took anybody's datagrams, with descriptors attached. Reading one closed those, and the last close of a socket waits for as long as its `SO_LINGER` says. Hanging up on a stranger's call, closing a listener with calls waiting, and closing a socket that only holds a name had the same flaw.

**Fix.** A filter on each doorbell drops what lacks a secret, in the sender's own call. Sockets that only hold a name are shut for reading. A listener cannot filter, so a timer's signal interrupts each hang-up, and engine and writer empty their listeners before a rank closes them.

`SO_PASSRIGHTS` needs Linux 6.16, and ranks send descriptors before they are accepted. A thread that exits does not linger, but it would need a copy of all descriptors.

A rank can still be held in a close if its engine or writer has died, since the library may take no signal of the program's.

**Cost.** A wake-up call carries 8 bytes and passes a filter.

**Test.** `unit.Strangers.*`.
