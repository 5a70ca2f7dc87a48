# `find_package` failed in a C project with a sub-project in C++

**Found by** an independent tester (a model), part: fixes to launching and the tools.

**How it showed.** CMake stopped with "No known features for CXX compiler".

**Cause.** The fix of [fetchcontent-fails-without-cxx](fetchcontent-fails-without-cxx.md) covered only the
build tree. The installed target still passed `cxx_std_20` on to folders without C++.

**Fix.** Both pass it on only where there is a C++ compiler.

**Cost.** None.

**Test.** `install.moved_prefix`.
