#pragma once

#include "transport/udp/origin.hpp"

namespace landfall {

/// The receiving side of one lane, and the only code that writes into a heap.
class Landing {
 public:
  Landing(const Node& node, int lane, Carrier& carrier, CrewMember& crew);

  /// Carries out a block, put, get or atomic from `header.node`. False, with nothing changed, if it
  /// is malformed, is out of bounds, or has no open window.
  bool apply(const Header& header, Bytes payload);
  /// Whether apply() would accept a put, get or atomic. That does not change with time.
  bool is_valid(const Header& header, Bytes payload) const;

  /// Bytes that this lane expects have been written and published by another.
  void on_landed(const Landed& landed);

  /// Makes all that was applied visible, and wakes who waits for it. Call before acknowledging.
  void publish();

 private:
  /// What has come through this lane for one slot.
  struct Progress {
    std::uint64_t ticket = 0;
    std::uint64_t bytes = 0;
  };

  struct Target {
    std::vector<Progress> slots;
    bool written = false;
  };

  bool place_block(const Header& header, Bytes payload);
  bool place_in_window(std::size_t local, const Header& header, Bytes payload);
  bool expects(const Landed& landed);
  void count(const Landed& landed);
  Progress& progress_of(const Landed& landed);
  void serve(const Header& header, const Operands& request, std::byte* address);

  const Node& node_;
  int lane_;
  Carrier& carrier_;
  CrewMember& crew_;
  std::vector<Target> targets_;
  std::vector<int> written_;
  bool streamed_ = false;
};

}  // namespace landfall
