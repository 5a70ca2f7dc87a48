#include "shm/vote_header.hpp"

#include <array>

namespace landfall {

const char* to_string(Operation operation) {
  static constexpr std::array kNames = {"alltoall",  "alltoallv", "allgather", "allgatherv",
                                        "scatter",   "scatterv",  "gather",    "gatherv",
                                        "broadcast", "barrier",   "allreduce", "allocate",
                                        "split",     "join",      "leave"};
  static_assert(kNames.size() == static_cast<std::size_t>(Operation::leave) + 1);
  const auto index = static_cast<std::size_t>(operation);
  return index < kNames.size() ? kNames[index] : "an unknown call";
}

}  // namespace landfall
