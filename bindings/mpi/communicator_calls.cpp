// MPI's calls that make and free communicators.

#include <tuple>

#include "failure.hpp"
#include "interpose.hpp"
#include "runtime.hpp"

namespace landfall::mpi {
namespace {

/// Runs a call whose last parameter receives a communicator.
template <Name name, class... Arguments>
int make(MPI_Comm parent, Teams::Callers callers, Arguments... arguments) {
  const int status = call_mpi<name>(arguments...);
  Runtime* runtime = Runtime::current();
  if (status != MPI_SUCCESS || runtime == nullptr) return status;
  MPI_Comm made = *std::get<sizeof...(Arguments) - 1>(std::tuple(arguments...));
  return status_of(name.text, made != MPI_COMM_NULL ? made : MPI_COMM_WORLD,
                   [&] { runtime->teams.name(made, parent, callers); });
}

template <Name name, class... Arguments>
int make_from_parent(MPI_Comm parent, Arguments... arguments) {
  return make<name>(parent, Teams::Callers::all_of_parent, parent, arguments...);
}

template <Name name, class... Arguments>
int make_among_members(MPI_Comm parent, Arguments... arguments) {
  return make<name>(parent, Teams::Callers::its_members, parent, arguments...);
}

int make_from_group(MPI_Group group, const char* tag, MPI_Info info, MPI_Errhandler handler,
                    MPI_Comm* made) {
  return make<"MPI_Comm_create_from_group">(MPI_COMM_NULL, Teams::Callers::its_members, group, tag,
                                            info, handler, made);
}

int open_session(MPI_Info info, MPI_Errhandler handler, void* session) {
  Teams::note_session();
  return call_mpi<"MPI_Session_init">(info, handler, session);
}

template <Name name, class... Arguments>
int duplicate(MPI_Comm parent, Arguments... arguments) {
  return Teams::while_duplicating(parent, [&] { return call_mpi<name>(parent, arguments...); });
}

template <Name name, class... Arguments>
int start_duplicate(MPI_Comm parent, Arguments... arguments) {
  const int status = duplicate<name>(parent, arguments...);
  if (Runtime* runtime = Runtime::current(); runtime != nullptr && status == MPI_SUCCESS)
    runtime->progress.note_begun(*std::get<sizeof...(Arguments) - 1>(std::tuple(arguments...)));
  return status;
}

template <Name name, class... Arguments>
int open_file(Arguments... arguments) {
  return Teams::while_opening_file([&] { return call_mpi<name>(arguments...); });
}

template <Name name>
int free(MPI_Comm* communicator) {
  Runtime* runtime = Runtime::current();
  const auto run = [&] { return call_mpi<name>(communicator); };
  if (runtime == nullptr || communicator == nullptr || *communicator == MPI_COMM_NULL) return run();
  return runtime->teams.while_freeing(*communicator, run);
}

template <Name name>
int set_handler(MPI_Comm communicator, MPI_Errhandler handler) {
  const int status = call_mpi<name>(communicator, handler);
  if (Runtime* runtime = Runtime::current(); runtime != nullptr && status == MPI_SUCCESS)
    runtime->teams.note_handler(communicator);
  return status;
}

}  // namespace

std::vector<Replacement> communicator_calls() {
  return {LANDFALL_REPLACE(MPI_Comm_create, make_from_parent),
          LANDFALL_REPLACE(MPI_Comm_split, make_from_parent),
          LANDFALL_REPLACE(MPI_Comm_split_type, make_from_parent),
          LANDFALL_REPLACE(MPI_Cart_create, make_from_parent),
          LANDFALL_REPLACE(MPI_Cart_sub, make_from_parent),
          LANDFALL_REPLACE(MPI_Graph_create, make_from_parent),
          LANDFALL_REPLACE(MPI_Dist_graph_create, make_from_parent),
          LANDFALL_REPLACE(MPI_Dist_graph_create_adjacent, make_from_parent),
          LANDFALL_REPLACE(MPI_Comm_create_group, make_among_members),
          LANDFALL_REPLACE(MPI_Intercomm_merge, make_among_members),
          replace<"MPI_Comm_create_from_group">(make_from_group),
          replace<"MPI_Session_init">(open_session),
          LANDFALL_REPLACE(MPI_Comm_dup, duplicate),
          LANDFALL_REPLACE(MPI_Comm_dup_with_info, duplicate),
          LANDFALL_REPLACE(MPI_Comm_idup, start_duplicate),
          replace<"MPI_Comm_idup_with_info">(
              start_duplicate<"MPI_Comm_idup_with_info", MPI_Info, MPI_Comm*, MPI_Request*>),
          replace<"MPI_Comm_set_errhandler">(set_handler<"MPI_Comm_set_errhandler">),
          replace<"MPI_Errhandler_set">(set_handler<"MPI_Errhandler_set">),
          LANDFALL_REPLACE(MPI_File_open, open_file),
          LANDFALL_REPLACE(MPI_Comm_free, free),
          LANDFALL_REPLACE(MPI_Comm_disconnect, free)};
}

}  // namespace landfall::mpi
