# A member with another variable restored the checkpoint of one that was skipped

**Found by** a model that read the manual, which stated it as a limit.

**How it showed.** Two members differed only in a variable, or in the bytes of their input. The first was killed, and the script skipped it after the restart. The second got its state, with status 0.
With one name for both, a fault between the two was enough.

**Cause.** The launcher compared neither, though the disk compared the input.

**Fix.** It compares both, and names the variable. It does so too if the restart needs the disk. [The proof that no fix is possible was wrong.](../job-names.md#variables-and-input)

**Cost.** A job whose script changes a variable or its input between attempts gets `mismatch` at its restart, unless it has a name and has not finished.

**What is left.** [Members that are started alike.](member-that-looks-the-same-takes-checkpoint.md)

**Test.** `restart.members`.
