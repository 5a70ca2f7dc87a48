# A put to a static variable could store a word in parts, or twice

**Found by** reading. Lanes wrote such variables through `/proc/self/mem`, and Linux promises nothing about the stores of that copy.

**How it showed.** A put of one aligned word was never seen torn, in 600,000 tries. But Linux copies a page's worth at a time, counted from the
first byte. So a longer put that begins within a word stores a later word in two steps, and a plain load sees half of it.

**Fix.** [A thread of the target](static-atomic-is-lost.md) stores each aligned word with one instruction.

**Cost.** That of [the thread](static-atomic-is-lost.md).

**Test.** `shmem.no_call_sees_a_torn_word`, which now also polls with plain loads.
