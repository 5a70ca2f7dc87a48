#pragma once

#include "base/bytes.hpp"
#include "base/reduce.hpp"
#include "base/wide_sum.hpp"
#include "shm/vote_header.hpp"

namespace landfall {

/// A vote header with the values of its reduction, as it travels between nodes.
struct VoteMessage {
  VoteHeader header;
  std::vector<std::byte> values;

  bool commits() const { return header.is_last != 0 && header.agreed(); }
  /// Only those take more bytes than the caller's values.
  bool has_wide_sums() const {
    return header.arguments.operation == Operation::allreduce &&
           values.size() > header.arguments.bytes;
  }

  /// Counts in another vote, or sum of votes.
  void add(const VoteHeader& other, Bytes other_values) {
    const std::int16_t last_rank =
        other.last_waited_us < header.last_waited_us ? other.last_rank : header.last_rank;
    header.add(other);
    header.last_rank = last_rank;
    header.last_waited_us = std::min(header.last_waited_us, other.last_waited_us);
    header.needs_entry |= other.needs_entry;
    header.needs_confirmation |= other.needs_confirmation;
    header.is_last &= other.is_last;
    if (header.dissenter >= 0) {
      header.value_bytes = 0;
      values.clear();
    } else if (has_wide_sums()) {
      add_wide_sums(values.data(), other_values);
    } else if (!values.empty()) {
      reduce_into(values.data(), other_values, header.arguments.scalar, header.arguments.reduction);
    }
  }

  void write(std::vector<std::byte>& message) const {
    append(message, bytes_of(header));
    append(message, values);
  }

  /// Removes one from the front of `message`, if it is well formed.
  static std::optional<VoteMessage> read(Bytes& message) {
    const std::optional<VoteHeader> header = take<VoteHeader>(message);
    if (!header || header->phase > Phase::receipt || header->voter < 0) return std::nullopt;
    if (header->value_bytes > std::min(kMaxVoteValues, message.size())) return std::nullopt;
    const Bytes values = message.first(header->value_bytes);
    message = message.subspan(values.size());
    return VoteMessage{*header, {values.begin(), values.end()}};
  }
};

}  // namespace landfall
