# A checkpoint does not see output that a runtime dropped before the join

**Found by** a developer (a model).

**How it shows.** The disk is full before the program joins, and has room again when it does. The first checkpoint is confirmed over the hole. So it is if a static libgfortran has closed the unit since.

**Cause.** The watches began with the join, and neither runtime keeps a trace that tells the loss from a muted stream or a sound file. A static libgfortran shares its import of `write` with the program, whose own failures it may have handled.

**Fix.** A libgfortran that the program is linked to is watched from the library's loading, if the job can restart or has a folder by then.

**Cost.** Such a process searches its objects for libgfortran before `main`.

**What is left.** `std::cout` gets its buffer only in `sync_with_stdio(false)`, within `main`, so there is nothing to watch at the start. At the join, a stream that has failed and one that was muted are both bad, with bytes in the buffer.
Also left are a libgfortran that comes by `dlopen`, a folder that the program sets itself, and the closed unit of a static libgfortran.

**Closed.** The watches are gone. A registered stream's state shows an earlier failure, whenever it came, and standard output is a log.

**Test.** `restart.registered.Losses`.
