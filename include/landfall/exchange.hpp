#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "landfall/tag.hpp"
#include "landfall/types.hpp"

namespace landfall {

/// Where each member's block lies in a buffer, in elements, by team rank.
///
/// With `extents`, the buffer is an array of that many dimensions, of which the last runs fastest.
/// Its elements, in that order, are then what counts as the buffer, in any pattern. Or each block
/// is a box of the array: `counts` and `offsets` then have, member by member, one entry a
/// dimension.
struct Layout {
  std::span<const std::uint64_t> counts = {};
  std::span<const std::uint64_t> offsets = {};  ///< Empty: the blocks follow each other.
  std::span<const std::uint64_t> extents = {};
  /// One for each extent, or empty if the array has no gaps. They may be negative: the buffer
  /// starts at the array's lowest byte.
  std::span<const std::int64_t> byte_strides = {};
};

enum class Pattern : std::uint8_t {
  alltoall,
  alltoallv,
  allgather,
  allgatherv,
  scatter,
  scatterv,
  gather,
  gatherv,
  broadcast,
};

/// The untyped form of every collective that moves blocks. Team's named calls fill one in.
///
/// Even patterns take their block size from the side that holds one block (`send` for the gathers,
/// `receive` for the scatters, `receive` for broadcast), and alltoall from send.size() / members.
/// The other side must hold exactly one block for each member. A side that a rank does not use,
/// such as `send` of a scatter away from the root, is ignored. Broadcast uses `receive` on every
/// rank. The sides may overlap: all of `send` is read before any of it is overwritten.
struct Exchange {
  Pattern pattern = Pattern::alltoall;
  std::span<const std::byte> send = {};
  std::span<std::byte> receive = {};
  int root = 0;
  Layout send_layout = {};        ///< Its counts are for alltoallv and scatterv.
  Layout receive_layout = {};     ///< Its counts are for alltoallv and the uneven gathers.
  std::size_t element_bytes = 1;  ///< The unit of the layouts.
  Tag tag = {};
};

template <Elements S, ReceiverOf<S> R>
Exchange make_exchange(Pattern pattern, const S& send, R&& receive, int root = 0,
                       Layout send_layout = {}, Layout receive_layout = {}) {
  constexpr Tag kTag = tag_of<ElementOf<S>>();
  return {pattern,
          std::as_bytes(std::span(send)),
          std::as_writable_bytes(std::span(receive)),
          root,
          send_layout,
          receive_layout,
          sizeof(ElementOf<S>),
          kTag};
}

}  // namespace landfall
