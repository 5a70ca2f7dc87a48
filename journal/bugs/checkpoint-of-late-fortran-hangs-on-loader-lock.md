# A checkpoint still needs the loader's lock for a libgfortran that was loaded late

**Found by** the project itself, as it fixed [the common case](checkpoint-hangs-on-loader-lock.md).

**How it showed** Under `--max-restarts`, a C program loads libgfortran with `dlopen`. A plugin's constructor then waits for ever for a thread
that calls `lf_checkpoint`.

**Cause** The checkpoint holds that library with `dlopen` while it flushes the units, since another thread could unload it. So it does for any
libgfortran that is neither in the program nor the one that Landfall was bound to as it loaded. It also asks the loader about an object
that has no GNU hash table.

**Tried and failed** In thought only. Without the hold, a `dlclose` beside the checkpoint would crash it. A flush from within
`dl_iterate_phdr` would keep the library mapped, but not keep its destructor from freeing the units.

**Test** `restart.fortran_units.Late`.

**Closed.** [A thread of its own](../output-at-checkpoints.md) asks the loader for the hold. If the loader stands still for a second, the flush goes on
without it. An object without a GNU hash table no longer needs the loader.
