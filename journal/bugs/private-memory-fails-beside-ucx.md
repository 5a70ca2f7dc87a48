# Larger private buffers could not be allocated in a program that loads UCX

**Found by** the project's own tests under MPICH, after [an earlier fix](varying-private-sizes-exhaust-addresses.md).

**How it showed** Carried calls with copies of over 1 MiB failed with "cannot map 1 MiB of shared memory:
Operation not permitted".

**Cause** That fix moves mappings with `MREMAP_FIXED`. UCX replaces libc's `mremap`, and the new address does
not get through. This was inferred from the error and the cure, not traced.

**Fix** The move is a direct system call.

**Cost** None.

**Test** `mpich.Buffers`, `mpich.Memory`, `mpich.NoMemory` and `mpich.Rounds`.
