#include "datatype.hpp"

#include "failure.hpp"

namespace landfall::mpi {
namespace {

/// The call that made the type. MPI_UNDEFINED for one made with large counts.
int combiner_of(MPI_Datatype type) {
  int combiner = MPI_UNDEFINED;
#if MPI_VERSION >= 4
  MPI_Count unused = 0;
  MPI_Count large_counts = 0;
  check(PMPI_Type_get_envelope_c(type, &unused, &unused, &large_counts, &unused, &combiner));
  if (large_counts > 0) return MPI_UNDEFINED;
#else
  int unused = 0;
  check(PMPI_Type_get_envelope(type, &unused, &unused, &unused, &combiner));
#endif
  return combiner;
}

bool is_predefined(int combiner) {
  return combiner == MPI_COMBINER_NAMED || combiner == MPI_COMBINER_F90_INTEGER ||
         combiner == MPI_COMBINER_F90_REAL || combiner == MPI_COMBINER_F90_COMPLEX;
}

/// Whether the type is a run of one predefined type. Equal size and extent do not show that: an
/// indexed type can reorder its elements without leaving a gap.
bool is_run(MPI_Datatype type) {  // NOLINT(misc-no-recursion): types nest.
  const int combiner = combiner_of(type);
  if (combiner != MPI_COMBINER_CONTIGUOUS && combiner != MPI_COMBINER_DUP) {
    return is_predefined(combiner);
  }
  int count = 0;
  MPI_Aint no_address = 0;
  MPI_Datatype inner = MPI_DATATYPE_NULL;
  const int integers = combiner == MPI_COMBINER_CONTIGUOUS ? 1 : 0;
  check(PMPI_Type_get_contents(type, integers, 0, 1, &count, &no_address, &inner));
  if (is_predefined(combiner_of(inner))) return true;
  const bool run = is_run(inner);
  check(PMPI_Type_free(&inner));
  return run;
}

}  // namespace

Datatype describe(MPI_Datatype handle) {
  if (handle == MPI_DATATYPE_NULL) throw Failure(MPI_ERR_TYPE, "a datatype is MPI_DATATYPE_NULL");
  MPI_Count size = 0;
  MPI_Count lower_bound = 0;
  MPI_Count extent = 0;
  check(PMPI_Type_size_x(handle, &size));
  check(PMPI_Type_get_extent_x(handle, &lower_bound, &extent));
  return {handle, size, extent, size == extent && is_run(handle)};
}

}  // namespace landfall::mpi
