# A checkpoint changed a stray byte in a formatted stream file

**Found by** an independent tester (a model), part: clients. It is a fault of libgfortran, and nothing was changed.

**How it showed** In 3 of 9,464 short sequences of statements, a file differed by whether checkpoints came between them. Each
overwrote the middle of a formatted stream with `advance="no"` and a trailing `x`.

**Cause** After a `READ`, libgfortran 12 can leave the first place that such an `x` skips unset, and writes whatever its line buffer
held. So the file has a stray letter with no checkpoint too, and a flush changes only which one. The program's own `FLUSH` did that
in 12 of 10,000 sequences of four statements.

**Cost** None, as nothing was changed.
