# A spare that left during a short cut of ssh ended the job

**Found by** an independent tester (a model).

**How it showed.** The members' connections were cut for 6 s, and the spare was shut down meanwhile. The command called all members lost.

**Cause.** Any launcher's exit shortened its wait for silent hosts.

**Fix.** [Only an exit that ends the job does.](head-gives-up-on-silent-host-too-soon.md)

**Cost.** See there.

**Test.** `launch.hosts.Silences`.
