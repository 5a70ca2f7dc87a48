#pragma once

#include <memory>

#include "grid/halo_exchange.hpp"

namespace landfall {

/// A rank's halos, and their share in its passes.
class Halos {
 public:
  explicit Halos(const HaloParts& parts) : parts_(parts) {}

  const HaloParts& parts() const { return parts_; }
  /// It is kept until it has retired, and its neighbours have all that it sent.
  HaloExchange& add(std::unique_ptr<HaloExchange> exchange);
  void release(HaloExchange& exchange, ScatteredBlock::Arrays arrays);
  /// The program has seen the end of its step, and has the margins back.
  void hand_back(const HaloExchange& exchange) { std::erase(claiming_, &exchange); }
  /// See HaloExchange::retire.
  void retire(HaloExchange& exchange);

  /// Call before the socket is read. Opens regions, and hands the transport its blocks.
  void prepare();
  /// Call once the datagrams have left. Copies within the node, and ends the steps that have all
  /// their blocks. Returns whether it did anything.
  bool finish();
  /// Frees those that have retired. Call several times a second.
  void tend();

  bool is_active() const { return !active_.empty(); }
  bool needs_socket() const;
  /// Those that are released, and have not been handed back.
  std::span<const HaloExchange* const> claiming() const { return claiming_; }
  /// How long a started step has lacked a block from another node, since the first such call.
  Duration longest_wait(Time now);
  /// Whether a block is on its way that waits for no rank's program.
  bool moves_blocks() const;
  /// A step's region outlasts it, until the next has shown that its blocks have arrived.
  std::uint64_t open_regions() const;

 private:
  HaloParts parts_;
  std::vector<std::unique_ptr<HaloExchange>> all_;
  std::vector<HaloExchange*> active_;  ///< Released or started.
  std::vector<const HaloExchange*> claiming_;
};

}  // namespace landfall
