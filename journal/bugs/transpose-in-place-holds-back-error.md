# A transpose in place held back its error, and took five times its memory

**Found by** an independent tester (a model).

**How it showed.** An all-to-all transposed 373 MiB in place, with the strides on `receive`. It took 2,048 MiB more, and reported a peer's crash after 15 to 17 s.
Starting two plans on halves of one field had the same cost.

**Cause.** To see whether two sides overlap, the library listed and sorted all their stretches, here single elements, at 16 bytes each. A new schedule never looked for a fault meanwhile.

**Fix.** A side is a few boxes for each block. Whether two boxes share a byte is a search for a number of steps along each stride (`collective/box.cpp`). For boxes of one array that has a few candidates for each dimension.
It is exact and needs no memory. Odd strides can make it long, so it looks for a fault as it goes.

**Cost.** None found.

**Tests.** `unit.Footprint.ComparesHugeArraysInFewSteps`. `unit.Footprint.OverlapsExactlyWhereElementsDo` compares with a list of all bytes.
