#pragma once

#include "collective/mover.hpp"
#include "collective/parts.hpp"
#include "collective/schedule.hpp"

namespace landfall {

/// Has the node's lanes move the rank's blocks, by orders to open, to write each part and to close.
class LaneMover final : public Mover {
 public:
  LaneMover(const StepParts& parts, const Schedule& schedule, RegionId region)
      : orders_(parts.orders), list_(schedule.block_list()), region_(region) {
    list_.landed().store(0);
    BlockOrder order = list_.to_open();
    order.is_bulk = parts.is_bulk(schedule.receive_bytes());
    post(order);
  }

  void send_own(const BlockPart& part) override {
    BlockOrder order = list_.to_write();
    order.part = part;
    if (order.lanes != 0) post(order);
  }
  bool has_landed() const override { return list_.landed().load() >= list_.to_open().bytes; }

  void close(Closing closing) override {
    closing_.kind =
        closing == Closing::commit ? BlockOrder::Kind::commit : BlockOrder::Kind::cancel;
    last_order_ = post(closing_);
  }
  bool is_closed() const override { return orders_.is_closed(last_order_, closing_.kind); }

 private:
  OrderWriter::Serial post(BlockOrder order) {
    order.region = region_;
    return orders_.post(order);
  }

  OrderWriter& orders_;
  const BlockList& list_;
  RegionId region_;
  BlockOrder closing_;
  OrderWriter::Serial last_order_ = 0;
};

}  // namespace landfall
