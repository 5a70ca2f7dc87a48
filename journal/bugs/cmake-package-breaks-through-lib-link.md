# With the Debian package, `find_package` failed if `/bin` came first in the PATH

**Found by** an independent tester (a model), part: the operator's tools and the upgrade.

**How it showed.** CMake stopped with "includes non-existent path /include". 0.4.0 has it too.

**Cause.** CMake found the package through the link `/lib`, and took `/` for its prefix. It guards against that only in a
build whose prefix is `/usr`, and the package is built with another.

**Fix.** The package's configuration follows a link from `lib` to the `usr/lib` beside it, and reads the targets from there.

**Tried and failed.** Following every link that leads into a `usr/lib`. An independent tester (a model) showed that this broke a prefix whose
`lib` lies on another disk.

**Cost.** One more installed file.

**Test.** `install.package`, and `install.moved_prefix` for the other disk.
