#pragma once

#include <functional>

#include "rma/order_writer.hpp"
#include "shm/node_memory.hpp"
#include "transport/transport.hpp"
#include "vote/vote_log.hpp"

namespace landfall {

/// What all the steps of one rank share.
struct StepParts {
  const Node& node;
  int local;
  NodeMemory& memory;
  Transport& transport;  ///< On the rank's own socket.
  OrderWriter& orders;
  /// A receive area this large is written past the cache.
  std::uint64_t streaming_bytes;
  /// Whether the rank's one-sided operations up to a mark have landed.
  std::function<bool(std::uint64_t mark)> is_flushed;
  std::function<void(const std::string&)> log;

  bool is_bulk(std::uint64_t receive_bytes) const { return receive_bytes >= streaming_bytes; }
};

}  // namespace landfall
