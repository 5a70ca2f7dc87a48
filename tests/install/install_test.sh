#!/usr/bin/env bash
# Usage: install_test.sh CASE BUILD_FOLDER VERSION
set -euo pipefail
checkout=$(readlink -f "$(dirname "$0")/../..")
build=$2
version=$3
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
cd "$scratch"
cp -r "$checkout/tests/install/consumer" .
cp "$checkout"/examples/{c/alltoall.c,fortran/alltoall.f90} consumer
unset LD_LIBRARY_PATH

fail() {
  echo "FAILED: $*" >&2
  exit 1
}

# Usage: run_programs LAUNCHER PROGRAM...
run_programs() {
  local program output
  for program in "${@:2}"; do
    output=$("$1" run --nodes 2 --ranks-per-node 2 -- "./$program")
    [[ $output == *"4 ranks, 0 wrong"* ]] || fail "$program printed: $output"
    echo "$program passed"
  done
}

# Usage: with_cmake LANGUAGES OPTION
with_cmake() {
  local folder=cmake-${1//;/-}
  cmake -S consumer -B "$folder" -G Ninja --log-level=WARNING -DLANGUAGES="$1" "$2"
  cmake --build "$folder" --parallel "$(($(nproc) < 8 ? $(nproc) : 8))"
  run_programs "$(<"$folder/launcher.txt")" "$folder"/*.out
}

# Usage: first_program LANGUAGE PAGE
first_program() {
  awk -v fence='```' -v language="$1" \
    'found && $0 == fence { exit } found; $0 == fence language { found = 1 }' "$checkout/$2"
}

with_pkg_config() {
  local prefix=$1 flags
  PKG_CONFIG_PATH=$(dirname "$(find "$prefix" -name landfall.pc)")
  export PKG_CONFIG_PATH
  pkg-config --exact-version "$version" landfall landfall-shmem
  read -ra flags < <(pkg-config --cflags --libs landfall)
  c++ -std=c++20 consumer/alltoall.cpp "${flags[@]}" -o cpp.out
  cc -std=c99 -pedantic-errors consumer/alltoall.c "${flags[@]}" -o c.out
  gfortran consumer/alltoall.f90 "${flags[@]}" -o fortran.out
  first_program cpp README.md >readme.cpp
  c++ -std=c++20 readme.cpp "${flags[@]}" -o readme
  first_program fortran docs/porting.md >porting.f90
  mpifort.openmpi porting.f90 "${flags[@]}" -o porting
  read -ra flags < <(pkg-config --cflags --libs landfall-shmem)
  cc consumer/alltoall_shmem.c "${flags[@]}" -o shmem.out
  run_programs "$prefix/bin/landfall" {cpp,c,fortran,shmem}.out
}

with_oshcc() {
  local prefix=$1 usual
  [[ ! -e $prefix/bin/oshcc && ! -e $prefix/bin/oshrun ]] || fail "these would clash with Open MPI's"
  "$prefix/bin/landfall-oshcc" -c consumer/alltoall_shmem.c -o shmem.o
  "$prefix/bin/landfall-oshcc" shmem.o -o oshcc.out
  [[ $("$prefix/bin/landfall-oshrun" -np 4 ./oshcc.out) == *"4 ranks, 0 wrong"* ]] || fail oshrun

  usual=$(dirname "$(find "$prefix" -name oshrun)")
  "$usual/oshcc" -v
  [[ $("$usual/oshc++" --show a.cpp) == "c++ -I"*" a.cpp -L"*-llandfall_shmem ]] || fail oshc++
  [[ $("$usual/oshrun" -n 5 -N 2 -x SHMEM_VERSION=1 --network none ./oshcc.out 2>&1) == \
    *"5 ranks on 3 nodes, network profile none"*OpenSHMEM*"5 ranks, 0 wrong"* ]] || fail "options"
  [[ $("$usual/oshrun" -np many ./oshcc.out 2>&1) == *"-np needs a number"* ]] || fail "bad -np"
}

with_preload() {
  local mpi output
  export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 UCX_TLS=self,sm \
    OMPI_MCA_rmaps_base_oversubscribe=1 OMPI_MCA_btl=self,vader OMPI_MCA_oob_tcp_if_include=lo
  for mpi in openmpi mpich; do
    "mpicc.$mpi" "$checkout/examples/mpi/transpose.c" -o transpose
    output=$(TMPDIR=$scratch "$checkout/tests/mpi/with-open-input" "mpiexec.$mpi" -n 2 \
      env LD_PRELOAD="$1/lib/liblandfall_mpi.so" LANDFALL_MPI_REPORT=1 ./transpose 2>&1)
    [[ $output == *"carried 1 of 1"* ]] || fail "the preload under $mpi printed: $output"
  done
}

beside_cxx_subproject() {
  mkdir -p outer/helper
  echo 'project(helper CXX)' >outer/helper/CMakeLists.txt
  cat >outer/CMakeLists.txt <<END
cmake_minimum_required(VERSION 3.25)
project(outer C)
add_subdirectory(helper)
find_package(Landfall REQUIRED)
add_executable(model ../consumer/alltoall.c)
target_link_libraries(model PRIVATE Landfall::landfall)
END
  cmake -S outer -B outer/build -G Ninja --log-level=WARNING -DCMAKE_PREFIX_PATH="$1"
  cmake --build outer/build
}

use_prefix() {
  local prefix=$1 language
  [[ $("$prefix/bin/landfall" --version) == *"$version"* ]] || fail "--version"
  "$checkout/tests/install/check_links.py" "$prefix/share/doc/landfall"
  [[ ! -e $prefix/include/shmem.h ]] || fail "shmem.h would collide with another library's"
  [[ $(find "$prefix" -type f -exec readelf -d {} + 2>/dev/null) != *"$build/"* ]] ||
    fail "an installed file searches the build folder"
  for language in CXX C Fortran; do
    with_cmake $language -DCMAKE_PREFIX_PATH="$prefix"
  done
  with_pkg_config "$prefix"
  with_oshcc "$prefix"
  "$prefix/bin/landfall" bench alltoall --nodes 2 --ranks-per-node 2 --block 8192 --steps 5
}

test_exports() {
  local library=$build/lib/liblandfall.so
  [[ $(readelf -d "$library") == *"soname: [liblandfall.so.1]"* ]] || fail "soname"
  [[ $(ldd "$library") != *libmpi* ]] || fail "the library depends on MPI"
  nm --dynamic --defined-only --demangle --just-symbols "$library" >exported

  grep -h '^LANDFALL_API' "$checkout"/include/landfall/{landfall,mpi_progress}.h |
    grep -oP 'lf_\w+(?=\()' >declared
  diff <(sort declared) <(grep '^lf_' exported | sort) || fail "C exports differ from the header"

  grep -v '^lf_' exported | sed -E 's/^(typeinfo|typeinfo name|vtable) for //' >cpp
  local members='(AllgathervBootstrap|Decomposition|HaloPlan|Job|Team|Plan|Allocation)::~?(\w+|operator=)[[(]'
  if grep -vE "^landfall::((to_string|detect_bootstrap|plan_transpose|print_failure|detail::(count_in_exit_status|flush_[a-z_]+|is_watched_as_a_pe|note_mpi_finalized|note_preload_leaving|pe_(global_exit|has_any_skipped|is_after_global_exit|note_mpi_finalize|protection_mutex|set_has_skipped)|promise_own_ending)|Error::is_agreed)\(|Error\$|WaitingHook\$|(Allgatherv)?Bootstrap\$|$members)" cpp; then
    fail "these symbols are not part of the API"
  fi
}

test_package() {
  cpack --config "$build/CPackConfig.cmake" -B dist
  local package=(dist/landfall_"$version"_*.deb)
  [[ $(dpkg-deb --field "${package[0]}" Depends) == *libisal* ]] || fail "Depends lacks libisal"
  dpkg-deb --extract "${package[0]}" root
  use_prefix "$scratch/root/usr"
  with_preload "$scratch/root/usr"
  # As on Debian, where CMake looks in /lib if /bin comes first in the PATH.
  ln -s usr/lib root/lib
  cmake -S consumer -B through-link -G Ninja --log-level=WARNING -DLANGUAGES=C \
    -DCMAKE_PREFIX_PATH="$scratch/root"

  rm root/usr/lib/landfall/mpi-*.so
  [[ $(LD_PRELOAD=$scratch/root/usr/lib/liblandfall_mpi.so ./transpose 2>&1) == \
    *"built for another MPI"* ]] || fail "an MPI without a backend is not refused"
}

test_moved_prefix() {
  cmake --install "$build" --strip --prefix "$scratch/first" >/dev/null
  mv first second
  use_prefix "$scratch/second"
  beside_cxx_subproject "$scratch/second"

  # A link that leads out of the prefix must not be followed.
  mkdir -p linked disk/usr
  cp -a second/lib disk/usr/
  ln -s ../disk/usr/lib ../second/{bin,include} linked/
  cmake -S consumer -B linked-lib -G Ninja --log-level=WARNING -DLANGUAGES=C \
    -DCMAKE_PREFIX_PATH="$scratch/linked"

  # The programs must have used this prefix's engine, and no other.
  find second -name landfall-engine -delete
  local output
  output=$(second/bin/landfall run --nodes 2 --ranks-per-node 2 -- ./c.out 2>&1) &&
    fail "the job ran without the prefix's engine"
  [[ $output == *second*landfall-engine* ]] || fail "the error does not name the engine: $output"
}

test_without_cxx() {
  local language
  for language in C Fortran; do
    cmake -S consumer -B $language -G Ninja --log-level=WARNING -DLANGUAGES=$language \
      -DGIT_URL=unused -DFETCHCONTENT_SOURCE_DIR_LANDFALL="$checkout"
  done
}

test_git_url() {
  # A repository of the files as they are now, committed or not.
  git init -q -b main origin
  git -C origin --work-tree="$checkout" add --all
  git -C origin -c user.name=test -c user.email= commit -qm snapshot
  with_cmake 'C;CXX;Fortran' -DGIT_URL="file://$scratch/origin"
}

"test_$1"
