# `FetchContent` failed in a C or Fortran project

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed**. With `project(model C)` or `project(model Fortran)`, CMake stopped with "No known features
for CXX compiler".

**Cause**. The library passed `cxx_std_20` on to its users, also in a folder that had not enabled C++.

**Fix**. In a build tree it passes the feature on only where there is a C++ compiler.

**Cost**. None.

**Test**. `install.without_cxx`, which configures both projects.
