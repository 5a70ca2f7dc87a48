#pragma once

#include <unordered_map>

#include "rma/ordinary_blocks.hpp"

namespace landfall {

/// A lane's side of its node's BlockOrderRings: registers the ranks' receive areas as regions,
/// hands the transport its share of their blocks, and tells each rank when its own have landed.
class OrderReader {
 public:
  OrderReader(const Node& node, int lane, Transport& transport)
      : node_(node),
        lane_(lane),
        transport_(transport),
        ordinary_(node),
        areas_(node.ranks.size()) {}

  /// True if there were any. Nothing that is yet to be sent may point to a rank's blocks.
  bool carry_out_orders();
  void report_landings();
  /// As long as more keeps coming, writes to ordinary memory wait for it. True if some do.
  bool report_or_collect() {
    static const bool defer = getenv("XDEFER");
    const std::size_t pending = ordinary_.pending_bytes();
    if (defer && pending != 0 && std::exchange(seen_pending_, pending) != pending) return true;
    seen_pending_ = 0;
    report_landings();
    return false;
  }
  std::size_t seen_pending_ = 0;

 private:
  class ReceiveArea final : public Region {
   public:
    ReceiveArea(OrderReader& reader, int local, const BlockOrder& order);

    bool write(std::uint32_t source, std::uint64_t offset, Bytes bytes) override;
    void report();

   private:
    OrderReader& reader_;
    int local_;
    BlockOrder order_;
    std::byte* hull_ = nullptr;  ///< Null in ordinary memory.
    const Extent* uneven_ = nullptr;
    std::atomic<std::uint64_t>* landed_ = nullptr;
    std::uint64_t unreported_ = 0;
  };

  void carry_out(int local, const BlockOrder& order);
  void write_blocks(int local, const BlockOrder& order);
  void wake(const LocalRank& rank) const;

  const Node& node_;
  int lane_;
  Transport& transport_;
  OrdinaryBlocks ordinary_;
  std::vector<std::unordered_map<RegionId, ReceiveArea>> areas_;  ///< By local rank.
  std::vector<ReceiveArea*> written_;
};

}  // namespace landfall
