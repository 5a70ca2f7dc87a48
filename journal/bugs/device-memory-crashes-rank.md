# A pointer to a GPU's memory ended the rank with SIGSEGV

**Found by** a model, with a stand-in for NVIDIA's driver. No real GPU has run any of this.

**Cause.** Memory that the kernel cannot lend is copied by the processor, which cannot touch a device's. The preload took such calls from an MPI that could have served them.

**Fix.** Each call asks `cuPointerGetAttributes` about a buffer's first byte, if the program has loaded the driver, and refuses device memory. Managed memory also reports the device's type, and is let through.
Under the preload, a member with such a buffer vetoes a blocking call, and all then leave it to MPI. A call that does not block is refused: by the time the members agreed, some might have begun later collectives in MPI.

| How to find the driver | Outcome |
|---|---|
| Once, at the join | Misses a program that loads CUDA later |
| `dlopen` with `RTLD_NOLOAD` at each call | A miss takes 21 µs, and waits for any other thread's `dlopen`. |
| Remember addresses that were the host's | One may be freed and come back as the device's. |
| **The loader's count of loads, from `dl_iterate_phdr`** | 28 to 54 ns a look. The names are read only when it has grown. |

**Cost.** One look for each side in ordinary memory, put, get or saved array. A plan's steps have none, nor do collectives on the library's memory. With the stand-in loaded a query takes 9 ns; the real driver's was not measured.
On one rank, an all-to-all of 64 bytes in ordinary memory took 3.7 to 3.9 µs before and 3.2 to 3.8 µs after, in six runs each on a busy machine: the two looks, about 2%, are lost in the noise.
A put of 8 bytes to oneself took 190 to 470 ns before, and 270 to 540 ns after.

**Wrong guess.** The first version took `dl_iterate_phdr` to be harmless. But glibc does not release its lock in a forked child, so a fork beside a thread that puts could leave the child unable to load a library. A fork now waits for the looks in progress.

**Tests.** `system.DeviceMemory`, `mpi.Device`, `mpi.DeviceAborts`, `shmem.device_memory_is_refused_by_*` and `gpu.Fork`.
