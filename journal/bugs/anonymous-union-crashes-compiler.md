# An anonymous union crashed GCC

**Found by** an independent tester (a model).

**Cause.** [The check for pointers](hidden-pointer-is-saved-as-address.md) declared a member of the union's type.

**Fix.** Unions are refused before the bit cast.

**Cost.** None.

**Test.** `PointerFree.JudgesAnAnonymousUnion`.
