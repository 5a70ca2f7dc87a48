#include "call.hpp"

#include <fmt/core.h>

#include <algorithm>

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

bool Call::overwrites_send(int rank) const {
  if (swaps_in_place) return true;
  std::vector<std::span<std::byte>> sent = send.places();
  std::vector<std::span<std::byte>> received = receive.places();
  // With MPI_IN_PLACE, a rank's block for itself stays as it is.
  std::span<std::byte>& own = received[receive.block_for(rank)];
  if (bytes_to(rank) == own.size() && sent[send.block_for(rank)].data() == own.data()) own = {};
  const auto end_of = [](std::span<std::byte> place) { return place.data() + place.size(); };
  std::erase_if(received, [](auto place) { return place.empty(); });
  std::ranges::sort(received, {}, end_of);
  return std::ranges::any_of(sent, [&](std::span<std::byte> place) {
    const auto next = std::ranges::upper_bound(received, place.data(), {}, end_of);
    return !place.empty() && next != received.end() && std::less()(next->data(), end_of(place));
  });
}

bool Member::is_root(int root) const {
  if (root >= 0 && root < size) return root == rank;
  throw Failure(MPI_ERR_ROOT, fmt::format("the root is {}, of {} ranks", root, size));
}

}  // namespace landfall::mpi
