// The MPI functions of liblandfall_mpi, which knows no MPI and passes each call on.
//
// Each function has its PMPI_ name as well as its MPI_ name, since the Fortran bindings
// of an MPI convert their arguments and then call one of the two.

#include "calls.hpp"
#include "libraries.hpp"

// NOLINTBEGIN(bugprone-macro-parentheses, readability-identifier-naming)

#define WORDS_0(type)
#define WORDS_1(type) type a
#define WORDS_2(type) WORDS_1(type), type b
#define WORDS_3(type) WORDS_2(type), type c
#define WORDS_4(type) WORDS_3(type), type d
#define WORDS_5(type) WORDS_4(type), type e
#define WORDS_6(type) WORDS_5(type), type f
#define WORDS_7(type) WORDS_6(type), type g
#define WORDS_8(type) WORDS_7(type), type h
#define WORDS_9(type) WORDS_8(type), type i
#define WORDS_10(type) WORDS_9(type), type j
#define WORDS_11(type) WORDS_10(type), type k
#define WORDS_12(type) WORDS_11(type), type l

#define PASS_ON(name, find, words)                                      \
  {                                                                     \
    static const auto target = reinterpret_cast<decltype(&name)>(find); \
    return target(WORDS_##words());                                     \
  }

#define EXPORT(name, words)                                             \
  extern "C" LANDFALL_API int P##name(WORDS_##words(Register)) PASS_ON( \
      P##name, landfall::mpi::target_of(#name),                         \
      words) extern "C" LANDFALL_API decltype(P##name) name __attribute__((alias("P" #name)));

LANDFALL_MPI_CALLS(EXPORT)

// A linker drops a library that the program names no symbol of, and a Fortran program names only
// Fortran symbols. These exist so that -llandfall_mpi takes effect.
#define EXPORT_FORTRAN(name, words)                          \
  extern "C" LANDFALL_API void name(WORDS_##words(Register)) \
      PASS_ON(name, landfall::mpi::hidden_definition(#name), words)

EXPORT_FORTRAN(mpi_init_, 1)
EXPORT_FORTRAN(mpi_init_f08_, 1)
EXPORT_FORTRAN(mpi_init_thread_, 3)
EXPORT_FORTRAN(mpi_init_thread_f08_, 3)

// NOLINTEND(bugprone-macro-parentheses, readability-identifier-naming)
