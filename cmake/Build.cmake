# Compiler settings and libraries that every folder shares.
include(GNUInstallDirs)

if(PROJECT_IS_TOP_LEVEL AND NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE RelWithDebInfo CACHE STRING "Build type" FORCE)
endif()
# At -O3 and -Os, GCC warns of overflows that cannot happen, and each version in other places.
if(PROJECT_IS_TOP_LEVEL AND CMAKE_BUILD_TYPE MATCHES "^(RelWithDebInfo|Sanitize|Debug)$")
  set(errors_by_default ON)
endif()
option(LANDFALL_WERROR "Treat warnings as errors" ${errors_by_default})
set(LANDFALL_SANITIZE "" CACHE STRING "Sanitizers, such as address,undefined or thread")
option(LANDFALL_FUZZ "Build the libFuzzer targets (needs Clang)" OFF)

# Inside another project, the Fortran module is built if that project uses Fortran.
if(PROJECT_IS_TOP_LEVEL OR CMAKE_Fortran_COMPILER_LOADED)
  set(fortran_by_default ON)
endif()
option(LANDFALL_FORTRAN "Build the Fortran module" ${fortran_by_default})
if(LANDFALL_FORTRAN)
  enable_language(Fortran)
endif()

# The build type of the sanitizer presets: assertions stay on, and it compiles fast.
set(CMAKE_C_FLAGS_SANITIZE "-O1 -g1 -fno-omit-frame-pointer")
set(CMAKE_CXX_FLAGS_SANITIZE ${CMAKE_C_FLAGS_SANITIZE})
set(CMAKE_Fortran_FLAGS_SANITIZE ${CMAKE_C_FLAGS_SANITIZE})

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_C_VISIBILITY_PRESET hidden)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_VISIBILITY_INLINES_HIDDEN ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
set(CMAKE_INSTALL_RPATH_USE_LINK_PATH ON)

add_compile_options("$<$<COMPILE_LANGUAGE:C,CXX>:-Wall;-Wextra;-Wshadow>")
# Not for all Fortran code, because mpif.h does not pass.
set(LANDFALL_STRICT_FORTRAN "$<$<COMPILE_LANG_AND_ID:Fortran,GNU>:-Wall;-Wextra;-std=f2018>")
if(LANDFALL_WERROR)
  add_compile_options(-Werror)
endif()
if(LANDFALL_SANITIZE)
  add_compile_options(-fsanitize=${LANDFALL_SANITIZE} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${LANDFALL_SANITIZE})
  # ThreadSanitizer ignores fences. Ours order memory between processes, which it cannot see anyway.
  add_compile_options($<$<COMPILE_LANG_AND_ID:CXX,GNU>:-Wno-tsan>)
endif()

find_package(Threads REQUIRED)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(ISAL REQUIRED IMPORTED_TARGET libisal)
pkg_check_modules(SODIUM REQUIRED IMPORTED_TARGET libsodium)
