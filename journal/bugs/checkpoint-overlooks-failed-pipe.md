# A checkpoint was confirmed over a failed write to a pipe

**Found by** an independent tester (a model).

**How it showed.** The manual listed it as a limit, with sockets and standard error.

**Cause.** `ferror` counted only for regular files, other than standard error.

**Fix.** It counts for all of those. Still unseen are a parted `std::cout` that is `bad()`, which cannot be told from a muted one, and what libgfortran has dropped.

**Cost.** A program that goes on without such a stream must call `clearerr`, as the error says.

**Test.** `restart.checkpoints.Output`.
