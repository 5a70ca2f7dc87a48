#pragma once

#include <bitset>

#include "base/bytes.hpp"
#include "shm/job_map.hpp"

namespace landfall {

using Nodes = std::bitset<kMaxNodes>;

/// What engines compare in a verdict. The first three sets each lie within the one before.
struct VerdictState {
  std::uint64_t digest = 0;  ///< Of the steps, and of which are known to be decided.
  Nodes members;
  Nodes holders;    ///< Nobody waits for these: the witnesses, and members that have settled.
  Nodes witnesses;  ///< They held this very state. See FailureAgreement::hold.
  Nodes signers;    ///< They have signed this state. An engine signs only one.

  /// Two bits for each node say in how many of those three it is. A bit for each follows if
  /// any has signed.
  void write(std::vector<std::byte>& message, int nodes) const {
    append(message, bytes_of(digest));
    for (int node = 0; node < nodes; ++node) {
      if (node % 4 == 0) message.emplace_back();
      const int sets = int{members[node]} + int{holders[node]} + int{witnesses[node]};
      message.back() |= static_cast<std::byte>(sets << node % 4 * 2);
    }
    for (int node = 0; node < nodes && signers.any(); ++node) {
      if (node % 8 == 0) message.emplace_back();
      message.back() |= static_cast<std::byte>(int{signers[node]} << node % 8);
    }
  }

  /// Reads the one that `message` begins with, if it is long enough. Only zeros may follow it.
  static std::optional<VerdictState> read(Bytes message, int nodes) {
    const std::optional<std::uint64_t> digest = take<std::uint64_t>(message);
    const std::size_t bytes = divide_up(nodes, 4);
    if (!digest || message.size() < bytes) return std::nullopt;
    VerdictState state{*digest, {}, {}, {}, {}};
    for (int node = 0; node < nodes; ++node) {
      const int sets = std::to_integer<int>(message[node / 4]) >> node % 4 * 2 & 3;
      state.members[node] = sets >= 1;
      state.holders[node] = sets >= 2;
      state.witnesses[node] = sets == 3;
    }
    message = message.subspan(bytes);
    for (int node = 0; node < nodes && node / 8 < std::ssize(message); ++node)
      state.signers[node] = (std::to_integer<int>(message[node / 8]) >> node % 8 & 1) != 0;
    return state;
  }
};

}  // namespace landfall
