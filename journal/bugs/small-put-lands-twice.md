# A put stored some bytes twice, and so undid the target's later store

**Found by** an independent tester (a model), part: OpenSHMEM.

**How it showed.** A target polled a mailbox of two words until both had come, and cleared it. After 340 of 93 million
puts it was full again.

**Cause.** glibc's `memmove` copies a head and a tail that may overlap. The target's store fell between the two.

**Fix.** Puts land through a loop of aligned stores of up to 16 bytes, none of which overlap. So do the ragged ends of
a streamed copy. A put to oneself that overlaps its source still uses `memmove`.

**Cost.** Such copies no longer use the widest stores that a processor has. Within the cache they run at about half
the speed (37 GB/s, not 78, at 256 KiB on a busy machine). At 8 MiB nothing changed.

**Tried.** A first test raced two threads, and passed without the fix. A page fault now stops the copy halfway.

**Test.** `unit.WordSafeCopy.*`.
