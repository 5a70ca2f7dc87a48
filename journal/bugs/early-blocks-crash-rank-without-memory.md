# Blocks that came before their call crashed a rank that was short of memory

**Found by** the project itself: `mpi.NoMemory` failed once on a busy machine.

**How it showed.** Under a limit on its address space, a rank died of `std::bad_alloc` in the library's thread.

**Cause.** An eager block that arrives before its step is acknowledged first, and then copied. Peers that were ahead sent
more than the rank had room for.

**Fix.** Such a block is refused unless 512 KiB were free at the last look, which comes after each 128 KiB. Its sender repeats it like a lost one.

**Cost.** A look-up for each eager datagram, and now and then an allocation, not measured. The thread's other
allocations [end the job](library-thread-dies-without-memory.md) if the program has used up all memory.

**Test.** `NoMemory.BlocksThatComeBeforeTheCallWaitForRoom`, under both MPIs.
