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
  /// Whether a released or started halo reads or writes any of these addresses.
  bool uses(const Extent& addresses) const;
  /// Whether one of them has yet to write any of these.
  bool fills(const Footprint& footprint) const;
  /// Whether a block is on its way that waits for no rank's program.
  bool moves_blocks() const;
  /// A step's region outlasts it, until the next has shown that its blocks have arrived.
  std::uint64_t open_regions() const;

 private:
  HaloParts parts_;
  std::vector<std::unique_ptr<HaloExchange>> all_;
  std::vector<HaloExchange*> active_;  ///< Released or started.
};

}  // namespace landfall
