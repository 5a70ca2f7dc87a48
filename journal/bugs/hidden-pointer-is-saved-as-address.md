# A pointer that C++ cannot see was saved and sent as an address

**Found by** a model that read the manual, which stated it as a limit of [the refusal of pointers](checkpoint-of-spans-saves-addresses.md).

**How it showed.** A class with a constructor held a pointer. Its checkpoint and restore succeeded, and the data that it pointed to did not come back.

**Cause.** C++20 can list only the members of an aggregate, and whatever could not be listed counted as plain.

**Fix.** Such a type now counts as plain only if a bit cast to it is a constant expression, which the standard forbids for a pointer at any depth.
Otherwise it does not compile, until the program sets `kIsPlainData` for it.

**Cost.** The standard forbids that cast for a union too, and nothing tells the two apart. So some plain types need that line: [the manual](../../docs/api.md#types-that-hold-pointers) lists them.

**Tried and failed.** GCC cannot cast to an array of no elements, which lets Clang judge a type of any size at no cost. Clang cannot cast into a union, which lets GCC judge a type that is not literal.
Constant initialization judges those under both, but tells only at run time.

An independent tester (a model) then crashed GCC with an anonymous union. Unions no longer reach the cast.

**Arrays under GCC.** GCC 12 and 13 skip a class's array members in that check. They accept `constexpr auto a = std::bit_cast<A>(0L)` for `struct A { int* p[1]; }`, without Landfall.
So there a type must also [show a number or padding in every 8 bytes](../pointers-in-types.md#arrays-under-gcc).

**Tests.** `PointerFree.RefusesAPointerThatNoAggregateShows` and `PointerFree.RefusesAnArrayOfPointersThatNoAggregateShows`.
