#include "shm/vote_header.hpp"

#include <algorithm>
#include <array>
#include <tuple>

namespace landfall {

const char* to_string(Operation operation) {
  static constexpr std::array kNames = {
      "alltoall",    "alltoallv",    "allgather",     "allgatherv", "scatter",     "scatterv",
      "gather",      "gatherv",      "broadcast",     "barrier",    "allreduce",   "allocate",
      "split",       "join",         "leave",         "watch",      "checkpoint",  "restore",
      "saved_sizes", "step_on_disk", "wait_for_disk", "leave",      "MPI_Finalize"};
  static_assert(kNames.size() == static_cast<std::size_t>(Operation::mpi_finalize) + 1);
  const auto index = static_cast<std::size_t>(operation);
  return index < kNames.size() ? kNames[index] : "an unknown call";
}

bool Arguments::matches(const Arguments& other) const {
  const auto fields = [](const Arguments& of) {
    return std::tie(of.operation, of.planning, of.scalar, of.reduction, of.root, of.bytes, of.part);
  };
  return fields(*this) == fields(other) && (tag.empty() || other.tag.empty() || tag == other.tag);
}

void VoteHeader::add(const VoteHeader& other) {
  balance.add(other.balance);
  raised += other.raised;
  last_rank = other.last_rank;
  hop = std::max(hop, other.hop);
  if (dissenter >= 0) return;
  if (other.dissenter >= 0) {
    arguments = other.arguments;
    voter = other.voter;
    dissenter = other.dissenter;
    dissent = other.dissent;
  } else if (!arguments.matches(other.arguments) || value_bytes != other.value_bytes) {
    dissenter = other.voter;
    dissent = other.arguments;
  } else if (arguments.tag.empty() && !other.arguments.tag.empty()) {
    arguments.tag = other.arguments.tag;
    voter = other.voter;
  }
}

}  // namespace landfall
