#pragma once

#include "base/bytes.hpp"
#include "shm/vote_header.hpp"

namespace landfall {

/// A ballot with the values of its reduction, as it travels between engines.
struct VoteMessage {
  VoteHeader ballot;
  std::vector<std::byte> values;

  bool commits() const { return ballot.is_last != 0 && ballot.agreed(); }

  void write(std::vector<std::byte>& message) const {
    append(message, bytes_of(ballot));
    append(message, values);
  }

  /// Removes one from the front of `message`, if it is well formed.
  static std::optional<VoteMessage> read(Bytes& message) {
    const std::optional<VoteHeader> ballot = take<VoteHeader>(message);
    if (!ballot || ballot->phase > Phase::commit || ballot->voter < 0) return std::nullopt;
    if (ballot->value_bytes > std::min(kMaxVoteValues, message.size())) return std::nullopt;
    const Bytes values = message.first(ballot->value_bytes);
    message = message.subspan(values.size());
    return VoteMessage{*ballot, {values.begin(), values.end()}};
  }
};

}  // namespace landfall
