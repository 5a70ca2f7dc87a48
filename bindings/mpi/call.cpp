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
  if (keeps_own_block || send.sizes().empty() || receive.sizes().empty()) return false;
  // As with MPI_IN_PLACE, a rank's block for itself may stay as it is.
  const bool own_stays = send.coincides(send.block_for(rank), receive, receive.block_for(rank));

  struct Place {
    Hull hull;
    bool is_sent;
  };
  std::vector<Place> places;
  for (const Blocks* side : {&send, &receive}) {
    for (std::size_t i = 0; i < side->sizes().size(); ++i) {
      if (!own_stays || i != side->block_for(rank))
        places.push_back({side->hull(i), side == &send});
    }
  }
  std::ranges::sort(places, {}, [](const Place& place) { return place.hull.first; });
  std::uintptr_t sent_end = 0;
  std::uintptr_t received_end = 0;
  for (const auto& [hull, is_sent] : places) {
    if (hull.first < (is_sent ? received_end : sent_end)) return true;
    std::uintptr_t& end = is_sent ? sent_end : received_end;
    end = std::max(end, hull.end);
  }
  return false;
}

bool Member::is_root(int root) const {
  if (root >= 0 && root < size) return root == rank;
  throw Failure(MPI_ERR_ROOT, fmt::format("the root is {}, of {} ranks", root, size));
}

}  // namespace landfall::mpi
