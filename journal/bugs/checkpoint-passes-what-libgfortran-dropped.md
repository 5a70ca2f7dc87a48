# A checkpoint was confirmed over output that libgfortran had dropped

**Found by** a model that read the manual, which stated it as a limit.

**How it showed.** A disk was full for a while between two checkpoints. With gfortran 12, formatted, unformatted, stream and direct files all came out at full length with wrong bytes, and every `iostat` was 0, also that of `close`.
Only very large records gave an error. A formatted record that still waited was also missed if the checkpoint was within a statement on its unit.

**Cause.** libgfortran ignores a failed flush of its buffer, and its records keep no trace of it.

**Fix.** From the join on, its import of `write` leads through a function of ours, which notes each file that refuses one. The next checkpoint then ends the attempt.

The first fix forgot a file whose name was gone. A tester (a model) saw that a renamed file then passes, so `unlink` is now watched too.

**Cost.** So it does for a program that saw such an error and went on, unless that deletes the file from Fortran.

**What is left.** [A loss before the watch begins, or in a closed unit of a static libgfortran.](output-lost-before-join-is-not-seen.md)

**Test.** `restart.dropped.Fortran`.
