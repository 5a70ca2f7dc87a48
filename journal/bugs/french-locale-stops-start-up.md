# Under a French locale, joining failed with "cannot read /proc/meminfo"

**Found by** an independent tester (a model), part: reports.

**How it showed**. A program that called `std::locale::global(std::locale(""))` could not join. With the
locale set later, a deadlock was not found.

**Cause**. Streams take the program's locale, in which the space after a number in the kernel's files is a
misplaced thousands separator. That also hid the CPU quota.

**Fix**. Those numbers are read in the classic locale, as are the files on threads. The other streams of the
library read words, or a number that ends its line. The check for misspelt settings no longer depends on the
locale's capitals.

**Cost**. None.

**Test**. `fit.KernelFiles.AreReadAlikeInEveryLocale`.
