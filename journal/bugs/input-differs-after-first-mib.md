# A spare's input was compared only in its first MiB

**Found by** an independent tester (a model), part: restarts.

**How it showed.** Node 0 moved to a spare whose input differed in the last line of 2 MB. The job gave another
result, with status 0.

**Cause.** The digest covered one MiB, since the thread that sends heartbeats computed it.

**Fix.** Another thread takes a CRC-64 of the whole file, or of a pipe as it is read. Each new digest is
announced at once. No rank of any node starts before node 0 has checked its input, so a long check uses up no
timeout.

**Cost.** A file is read once more before each attempt. A pipe of over 256 MiB can no longer follow node 0 to
a spare.

**Test.** `restart.runs.Inputs`, `test_that_differs_at_its_end_is_refused`.
