#pragma once

#include "transport/udp/origin.hpp"

namespace landfall {

/// The receiving side of one lane, which carries out one-sided operations.
class Landing {
 public:
  Landing(const Node& node, Carrier& carrier);

  /// Carries out a put, get or atomic from `header.node`. False, with nothing changed, if it is
  /// malformed or out of bounds.
  bool apply(const Header& header, Bytes payload);
  /// Whether apply() would accept a put, get or atomic. That does not change with time.
  bool is_valid(const Header& header, Bytes payload) const;

  /// Makes all that was applied visible, and wakes who waits for it. Call before acknowledging.
  void publish();

 private:
  void serve(const Header& header, const Operands& request, std::byte* address);

  const Node& node_;
  Carrier& carrier_;
  std::vector<bool> is_written_;
  std::vector<int> written_;
};

}  // namespace landfall
