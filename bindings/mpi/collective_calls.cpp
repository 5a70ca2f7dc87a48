// The replacements of the carried collectives, in all their forms.

#include "dispatch.hpp"
#include "interpose.hpp"

namespace landfall::mpi {
namespace {

/// The functions whose arguments `read` takes, and which differ in what follows those.
template <auto read>
struct Forms;

template <class... Arguments, Call (*read)(Member, Arguments...)>
struct Forms<read> {
  template <Name name, class... Rest>
  static int carry(Form form, MPI_Request* request, Arguments... arguments, MPI_Comm communicator,
                   Rest... rest) {
    // The report has a large-count function under the ordinary one's name.
    constexpr std::string_view kName = name.text;
    constexpr std::size_t kIndex = index_of(kName.substr(0, kName.rfind("_c")));
    const auto read_call = [&](Member member) { return read(member, arguments...); };
    const auto leave = [&] { return call_mpi<name>(arguments..., communicator, rest...); };
    return dispatch({kIndex, form}, communicator, request, std::cref(read_call), std::cref(leave));
  }

  template <Name name>
  static int blocking(Arguments... arguments, MPI_Comm communicator) {
    return carry<name>(Form::blocking, nullptr, arguments..., communicator);
  }

  template <Name name>
  static int non_blocking(Arguments... arguments, MPI_Comm communicator, MPI_Request* request) {
    return carry<name>(Form::non_blocking, request, arguments..., communicator, request);
  }

  template <Name name>
  static int persistent(Arguments... arguments, MPI_Comm communicator, MPI_Info info,
                        MPI_Request* request) {
    return carry<name>(Form::persistent, request, arguments..., communicator, info, request);
  }
};

using Ordinary = Readers<int, int>;
// One rank's large-count call may meet another's ordinary one, so both must be carried.
using Large = Readers<MPI_Count, MPI_Aint>;

}  // namespace

// NOLINTBEGIN(bugprone-macro-parentheses)
#define LANDFALL_FORM(function, read, form) replace<#function>(Forms<&read>::form<#function>)

#define LANDFALL_CARRY(Name, name)                                   \
  LANDFALL_FORM(MPI_##Name, Ordinary::name, blocking),               \
      LANDFALL_FORM(MPI_I##name, Ordinary::name, non_blocking),      \
      LANDFALL_FORM(MPI_##Name##_init, Ordinary::name, persistent),  \
      LANDFALL_FORM(MPIX_##Name##_init, Ordinary::name, persistent), \
      LANDFALL_FORM(MPI_##Name##_c, Large::name, blocking),          \
      LANDFALL_FORM(MPI_I##name##_c, Large::name, non_blocking),     \
      LANDFALL_FORM(MPI_##Name##_init_c, Large::name, persistent)
// NOLINTEND(bugprone-macro-parentheses)

std::vector<Replacement> collective_calls() {
  return {LANDFALL_CARRY(Alltoall, alltoall),     LANDFALL_CARRY(Alltoallv, alltoallv),
          LANDFALL_CARRY(Alltoallw, alltoallw),   LANDFALL_CARRY(Allgather, allgather),
          LANDFALL_CARRY(Allgatherv, allgatherv), LANDFALL_CARRY(Scatter, scatter),
          LANDFALL_CARRY(Scatterv, scatterv),     LANDFALL_CARRY(Gather, gather),
          LANDFALL_CARRY(Gatherv, gatherv)};
}

}  // namespace landfall::mpi
