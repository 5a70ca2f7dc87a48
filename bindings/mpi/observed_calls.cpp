// Calls that MPI runs, and that matter to the report or leave MPI with work to do.

#include <tuple>

#include "interpose.hpp"
#include "left_bytes.hpp"
#include "runtime.hpp"

namespace landfall::mpi {
namespace {

/// Whether this rank is the one to count a collective.
bool is_first_of(MPI_Comm communicator) {
  int rank = 0;
  PMPI_Comm_rank(communicator, &rank);
  return rank == 0;
}

struct Role {
  bool begins_work = false;  ///< Its last parameter receives a request.
  bool opens_window = false;
  bool is_reported = true;
  bool is_collective = false;
};

template <Name name, Role role, class... Words>
int observe(Words... words) {
  Runtime* runtime = Runtime::current();
  if (runtime == nullptr) return call_mpi<name>(words...);
  const auto run = [&] {
    const int status = call_mpi<name>(words...);
    if (status != MPI_SUCCESS) return status;
    if (role.begins_work)
      runtime->progress.note_begun(*reinterpret_cast<MPI_Request*>(std::array{words...}.back()));
    if (role.opens_window) runtime->progress.note_windows(1);
    return status;
  };
  if (!role.is_reported || !runtime->options.report) return run();

  constexpr std::size_t kIndex = index_of(name.text);
  Sample sample{kIndex, role.is_collective ? Outcome::never_carried : Outcome::point_to_point};
  const int status = run();
  const std::array all{words...};
  if (status == MPI_SUCCESS && role.is_collective) {
    const auto communicator = to_handle<MPI_Comm>(all.rbegin()[role.begins_work ? 1 : 0]);
    sample.counts = is_first_of(communicator);
    sample.sent_bytes = bytes_of_collective(name.text, all, communicator);
  } else if (status == MPI_SUCCESS) {
    sample.sent_bytes = bytes_of_send(name.text, all);
  }
  runtime->record(sample);
  return status;
}

template <Name name, Role role, std::size_t... indices>
Replacement observer(std::index_sequence<indices...> /*parameters*/) {
  return replace<name>(observe<name, role, decltype(static_cast<Register>(indices))...>);
}

template <Name name>
int free_window(MPI_Win* window) {
  const int status = call_mpi<name>(window);
  if (Runtime* runtime = Runtime::current(); runtime != nullptr && status == MPI_SUCCESS)
    runtime->progress.note_windows(-1);
  return status;
}

// An MPI that declares all these functions vouches for their numbers of parameters.
#if MPI_VERSION >= 4
template <class... Parameters>
std::tuple<Parameters...> parameters_of(int (*)(Parameters...));
#define LANDFALL_CHECK(name, words) \
  static_assert(std::tuple_size_v<decltype(parameters_of(name))> == (words));
LANDFALL_MPI_OBSERVED_CALLS(LANDFALL_CHECK)
#endif

}  // namespace

#define LANDFALL_OBSERVE(name, words) observer<#name, kRole>(std::make_index_sequence<words>()),

// Adds the functions of `list`, in the role that the other arguments describe.
#define LANDFALL_OBSERVE_ALL(list, ...)                  \
  {                                                      \
    constexpr Role kRole{__VA_ARGS__};                   \
    calls.insert(calls.end(), {list(LANDFALL_OBSERVE)}); \
  }

std::vector<Replacement> observed_calls() {
  std::vector<Replacement> calls = {LANDFALL_REPLACE(MPI_Win_free, free_window)};
  LANDFALL_OBSERVE_ALL(LANDFALL_MPI_OTHER_COLLECTIVES, .is_collective = true)
  LANDFALL_OBSERVE_ALL(LANDFALL_MPI_OTHER_STARTED_COLLECTIVES, .begins_work = true,
                       .is_collective = true)
  LANDFALL_OBSERVE_ALL(LANDFALL_MPI_SENDS, .begins_work = false)
  LANDFALL_OBSERVE_ALL(LANDFALL_MPI_STARTED_SENDS, .begins_work = true)
  LANDFALL_OBSERVE_ALL(LANDFALL_MPI_OTHER_STARTS, .begins_work = true, .is_reported = false)
  LANDFALL_OBSERVE_ALL(LANDFALL_MPI_WINDOW_MAKERS, .opens_window = true, .is_reported = false)
  return calls;
}

}  // namespace landfall::mpi
