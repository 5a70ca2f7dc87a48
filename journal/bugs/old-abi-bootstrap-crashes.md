# A `Bootstrap` built with the old ABI of `std::string` corrupted the heap

**Found by** an independent tester (a model), part: fixes to the core.

**How it showed.** With `-D_GLIBCXX_USE_CXX11_ABI=0` it linked, and `Job()` crashed in `free`.

**Cause.** `allgather` returns strings through a virtual call, whose types no linker compares.

**Fix.** Under that flag the function has another return type, so an override does not compile. The type's name says
what is needed. Programs that only call the library work as before.

**Cost.** None.

**Test.** `system.old_string_abi`.
