#include "call.hpp"

#include <fmt/core.h>

namespace landfall::mpi {
namespace {

std::uint64_t size_for(const Blocks& side, int member) {
  const std::vector<std::uint64_t>& sizes = side.sizes();
  return sizes.empty() ? 0 : sizes[side.block_for(member)];
}

}  // namespace

std::uint64_t Call::bytes_to(int member) const {
  return is_gather(operation) && member != root ? 0 : size_for(send, member);
}

std::uint64_t Call::room_for(int member) const {
  return is_scatter(operation) && member != root ? 0 : size_for(receive, member);
}

std::vector<std::uint64_t> Call::bytes_to_each(int members) const {
  std::vector<std::uint64_t> bytes(members);
  for (int member = 0; member < members; ++member) bytes[member] = bytes_to(member);
  return bytes;
}

std::vector<std::uint64_t> Call::room_for_each(int members) const {
  std::vector<std::uint64_t> bytes(members);
  for (int member = 0; member < members; ++member) bytes[member] = room_for(member);
  return bytes;
}

bool Member::is_root(int root) const {
  if (root >= 0 && root < size) return root == rank;
  throw Failure(MPI_ERR_ROOT, fmt::format("the root is {}, of {} ranks", root, size));
}

}  // namespace landfall::mpi
