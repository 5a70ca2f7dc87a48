#pragma once

#include <bitset>

#include "base/bytes.hpp"
#include "shm/job_map.hpp"

namespace landfall {

using Nodes = std::bitset<kMaxNodes>;

/// What engines compare in a verdict. Each of the three sets lies within the one before.
struct VerdictState {
  std::uint64_t digest = 0;  ///< Of the steps, and of which are known to be decided.
  Nodes members;
  Nodes holders;    ///< Nobody waits for these: the witnesses, and members that have settled.
  Nodes witnesses;  ///< They held this very state after they joined and before they settled.

  /// Two bits for each node say in how many of the sets it is.
  void write(std::vector<std::byte>& message, int nodes) const {
    append(message, bytes_of(digest));
    for (int node = 0; node < nodes; ++node) {
      if (node % 4 == 0) message.emplace_back();
      const int sets = int{members[node]} + int{holders[node]} + int{witnesses[node]};
      message.back() |= static_cast<std::byte>(sets << node % 4 * 2);
    }
  }

  /// Removes one from the front of `message`, if it is long enough.
  static std::optional<VerdictState> read(Bytes& message, int nodes) {
    const std::optional<std::uint64_t> digest = take<std::uint64_t>(message);
    const std::size_t bytes = divide_up(nodes, 4);
    if (!digest || message.size() < bytes) return std::nullopt;
    VerdictState state{*digest, {}, {}, {}};
    for (int node = 0; node < nodes; ++node) {
      const int sets = std::to_integer<int>(message[node / 4]) >> node % 4 * 2 & 3;
      state.members[node] = sets >= 1;
      state.holders[node] = sets >= 2;
      state.witnesses[node] = sets == 3;
    }
    message = message.subspan(bytes);
    return state;
  }
};

}  // namespace landfall
