#pragma once

#include "base/bytes.hpp"
#include "base/reduce.hpp"
#include "shm/vote_header.hpp"

namespace landfall {

/// A vote header with the values of its reduction, as it travels between nodes.
struct VoteMessage {
  VoteHeader ballot;
  std::vector<std::byte> values;

  bool commits() const { return ballot.is_last != 0 && ballot.agreed(); }

  /// Counts in another vote, or sum of votes.
  void add(const VoteHeader& other, Bytes other_values) {
    const int last_rank =
        other.last_waited_us < ballot.last_waited_us ? other.last_rank : ballot.last_rank;
    ballot.add(other);
    ballot.last_rank = last_rank;
    ballot.last_waited_us = std::min(ballot.last_waited_us, other.last_waited_us);
    ballot.needs_entry |= other.needs_entry;
    ballot.is_last &= other.is_last;
    if (ballot.dissenter >= 0) {
      ballot.value_bytes = 0;
      values.clear();
    } else if (!values.empty()) {
      reduce_into(values.data(), other_values, ballot.arguments.scalar, ballot.arguments.reduction);
    }
  }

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
