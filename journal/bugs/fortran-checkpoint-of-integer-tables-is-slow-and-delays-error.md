# A Fortran checkpoint of a type with integer tables was up to 40 times slower, and put off the error

**Found by** an independent tester (a model), part: the Fortran fixes.

**How it showed** With 400 MB of offsets in one variable, the error for a killed rank came after 15.6 s.

**Cause** [The search for strings sized by a type parameter](fortran-wide-string-and-length-type-lose-data.md) made a system call for
each word that could be an address, in every derived type.

**Fix** That filter is gone. Only a parameterized type is examined, by two assignments. Before 16, gfortran cannot pass on another
type that contains one (tried with 12 to 16), so only from 16 on is the first element of other types examined too.

**Cost** The assignments are made even if no word is an address. Without memory for them the variable is refused.

**Test** `fortran.large_record`.
