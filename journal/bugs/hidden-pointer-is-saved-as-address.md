# A pointer that C++ cannot see is saved and sent as an address

**Open.** It is what [the refusal of pointers](checkpoint-of-spans-saves-addresses.md) leaves.

**Found by** a model that read the manual, which stated it as a limit.

**How it shows.** A class with a constructor holds a pointer. Its checkpoint and restore succeed, and the data that it points to does not come back.

**Cause.** C++20 can list only the members of an aggregate. [The manual](../../docs/api.md#types-that-hold-pointers) has the other forms.

**Test.** The expected failure `known.hidden-pointer-is-saved-as-address`.
