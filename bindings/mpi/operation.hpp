#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "landfall/exchange.hpp"

namespace landfall::mpi {

/// The collectives that the library carries, each in all its forms.
enum class Operation : std::uint8_t {
  alltoall,
  alltoallv,
  alltoallw,
  allgather,
  allgatherv,
  scatter,
  scatterv,
  gather,
  gatherv,
};

struct OperationTraits {
  const char* name;
  Pattern pattern;
  bool even;  ///< All blocks have one size, which every member therefore knows.
};

inline constexpr auto kOperations = std::to_array<OperationTraits>({
    {"MPI_Alltoall", Pattern::alltoall, true},
    {"MPI_Alltoallv", Pattern::alltoallv, false},
    {"MPI_Alltoallw", Pattern::alltoallv, false},
    {"MPI_Allgather", Pattern::allgather, true},
    {"MPI_Allgatherv", Pattern::allgatherv, false},
    {"MPI_Scatter", Pattern::scatter, true},
    {"MPI_Scatterv", Pattern::scatterv, false},
    {"MPI_Gather", Pattern::gather, true},
    {"MPI_Gatherv", Pattern::gatherv, false},
});

constexpr const OperationTraits& traits_of(Operation operation) {
  return kOperations.at(static_cast<std::size_t>(operation));
}

constexpr bool is_scatter(Operation operation) {
  return operation == Operation::scatter || operation == Operation::scatterv;
}

constexpr bool is_gather(Operation operation) {
  return operation == Operation::gather || operation == Operation::gatherv;
}

}  // namespace landfall::mpi
