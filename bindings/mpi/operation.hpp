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
};

inline constexpr auto kOperations = std::to_array<OperationTraits>({
    {"MPI_Alltoall", Pattern::alltoall},
    {"MPI_Alltoallv", Pattern::alltoallv},
    {"MPI_Alltoallw", Pattern::alltoallv},
    {"MPI_Allgather", Pattern::allgather},
    {"MPI_Allgatherv", Pattern::allgatherv},
    {"MPI_Scatter", Pattern::scatter},
    {"MPI_Scatterv", Pattern::scatterv},
    {"MPI_Gather", Pattern::gather},
    {"MPI_Gatherv", Pattern::gatherv},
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
