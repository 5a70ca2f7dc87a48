#pragma once

#include <unordered_map>

#include "rma/ordinary_blocks.hpp"
#include "vote/teller.hpp"

namespace landfall {

/// A lane's side of its node's BlockOrderRings: registers the ranks' receive areas as regions,
/// hands the transport its share of their blocks, and tells each rank when its own have landed.
class OrderReader {
 public:
  OrderReader(const Node& node, int lane, Transport& transport, OrdinaryBlocks& ordinary,
              Teller& teller)
      : node_(node),
        lane_(lane),
        transport_(transport),
        ordinary_(ordinary),
        teller_(teller),
        areas_(node.ranks.size()) {}

  /// True if there were any. Nothing that is yet to be sent may point to a rank's blocks.
  bool carry_out_orders();
  /// Likewise.
  bool report_landings();
  /// Whether so many bytes have yet to land in the open areas, through any lane.
  bool awaits_at_least(std::uint64_t bytes) const;
  /// The send buffers of open steps that are to leave by reference.
  std::span<const Bytes> referred_buffers() const { return referred_buffers_; }
  bool lands_in_ordinary_memory() const { return ordinary_areas_ != 0; }

 private:
  class ReceiveArea final : public Region {
   public:
    ReceiveArea(OrderReader& reader, int local, const BlockOrder& order);

    bool write(std::uint32_t source, std::uint64_t offset, Bytes bytes) override;
    void report();
    std::uint64_t awaited() const;
    bool is_ordinary() const { return order_.is_ordinary; }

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
  void close(int local, const BlockOrder& order);
  void write_blocks(int local, const BlockOrder& order);
  void wake(const LocalRank& rank) const;

  const Node& node_;
  int lane_;
  Transport& transport_;
  OrdinaryBlocks& ordinary_;
  Teller& teller_;
  std::vector<std::unordered_map<RegionId, ReceiveArea>> areas_;  ///< By local rank.
  std::vector<ReceiveArea*> written_;
  int ordinary_areas_ = 0;
  std::vector<Bytes> referred_buffers_;
  std::vector<std::pair<RegionId, int>> referring_;  ///< The step and the local rank of each.
};

}  // namespace landfall
