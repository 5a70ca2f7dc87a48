# Some types without a pointer need `kIsPlainData`

**Open.** [An earlier fix](hidden-pointer-is-saved-as-address.md) caused it. That stays, since a saved address was worse than an error of the compiler.

**Found by** an independent tester (a model).

**How it shows.** An aggregate does not compile if it holds a union, as in an `optional`, beside a member with a template constructor, or beside a `const` member and a base with members.
Under GCC nor does one of over 8 MiB with a member that has no default.

**Cause.** A member with a template constructor takes any probe, and no probe tells a `const` member from a reference. That leaves the compiler's bit cast, which refuses every union.

**Not tried.** Structured bindings would name the members' types, but need a line for each count of members, and take no class whose base has members too.

**Test.** The expected failure `known.plain-data-is-refused`.
