#include "left_bytes.hpp"

#include <numeric>

namespace landfall::mpi {
namespace {

/// The type of no elements may be null.
std::uint64_t bytes_of(MPI_Count count, MPI_Datatype type) {
  MPI_Count size = 0;
  if (count > 0) PMPI_Type_size_x(type, &size);
  return count * size;
}

int out_degree(MPI_Comm communicator, int rank) {
  int topology = MPI_UNDEFINED;
  int degree = 0;
  PMPI_Topo_test(communicator, &topology);
  if (topology == MPI_CART) {
    PMPI_Cartdim_get(communicator, &degree);
    return 2 * degree;
  }
  int sources = 0;
  int is_weighted = 0;
  topology == MPI_GRAPH
      ? PMPI_Graph_neighbors_count(communicator, rank, &degree)
      : PMPI_Dist_graph_neighbors_count(communicator, &sources, &degree, &is_weighted);
  return degree;
}

}  // namespace

std::uint64_t bytes_of_send(std::string_view name, std::span<const Register> words) {
  if (static_cast<int>(words[3]) == MPI_PROC_NULL) return 0;
  const auto count = static_cast<MPI_Count>(words[1]);
  return bytes_of(name.ends_with("_c") ? count : static_cast<int>(count),
                  to_handle<MPI_Datatype>(words[2]));
}

std::uint64_t bytes_of_collective(std::string_view name, std::span<const Register> words,
                                  MPI_Comm communicator) {
  int is_inter = 0;
  int rank = 0;
  int size = 0;
  PMPI_Comm_test_inter(communicator, &is_inter);
  PMPI_Comm_rank(communicator, &rank);
  PMPI_Comm_size(communicator, &size);
  // The first letter of a name depends on whether the call blocks.
  if (is_inter != 0 || name.ends_with("arrier")) return 0;
  const auto one = [&](std::size_t count, std::size_t type) {
    return bytes_of(static_cast<int>(words[count]), to_handle<MPI_Datatype>(words[type]));
  };
  const auto all = [&](std::size_t counts, int blocks, std::size_t type) {
    const std::span each(reinterpret_cast<const int*>(words[counts]), blocks);
    return bytes_of(std::reduce(each.begin(), each.end(), MPI_Count{}),
                    to_handle<MPI_Datatype>(words[type]));
  };
  if (name.ends_with("cast")) return one(1, 2);
  if (name.ends_with("_scatter")) return all(2, size, 3);
  if (name.ends_with("_block")) return size * one(2, 3);
  if (name.find("eighbor") == std::string_view::npos) return one(2, 3);

  const int degree = out_degree(communicator, rank);
  if (name.ends_with("alltoallv")) return all(1, degree, 3);
  if (!name.ends_with("alltoallw")) return degree == 0 ? 0 : degree * one(1, 2);
  std::uint64_t bytes = 0;
  for (int block = 0; block < degree; ++block) {
    bytes += bytes_of(reinterpret_cast<const int*>(words[1])[block],
                      reinterpret_cast<const MPI_Datatype*>(words[3])[block]);
  }
  return bytes;
}

}  // namespace landfall::mpi
