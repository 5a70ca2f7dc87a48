# A checkpoint hung while a plugin's constructor waited for it

**Found by** an independent tester (a model), part: the latest fixes.

**How it showed** Under `--max-restarts`, a constructor waited for ever for a thread that called `lf_checkpoint`. The program needed no Fortran. 0.4.0 passed.

**Cause** The search for libgfortran called `dlopen` and `dlsym` on every loaded object. They take the lock that a constructor's thread holds.

**Fix** It reads the objects' symbol tables itself. It asks the loader only in
[two rare cases](checkpoint-of-late-fortran-hangs-on-loader-lock.md).

**Cost** None.

**Test** `restart.checkpoint_in_constructor` and `restart.checkpoint_in_fortran_constructor`.
