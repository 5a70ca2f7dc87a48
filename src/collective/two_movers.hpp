#pragma once

#include <memory>

#include "collective/mover.hpp"

namespace landfall {

/// For a step whose small blocks the lanes move, while the rank moves the large ones. The rank has
/// no neighbours then, so neither mover has anything to carry.
class TwoMovers final : public Mover {
 public:
  TwoMovers(std::unique_ptr<Mover> first, std::unique_ptr<Mover> second)
      : first_(std::move(first)), second_(std::move(second)) {}

  void send_own(const BlockPart& part) override {
    first_->send_own(part);
    second_->send_own(part);
  }
  bool has_landed() const override { return first_->has_landed() && second_->has_landed(); }
  void close(Closing closing) override {
    first_->close(closing);
    second_->close(closing);
  }
  bool is_closed() const override { return first_->is_closed() && second_->is_closed(); }

 private:
  std::unique_ptr<Mover> first_;
  std::unique_ptr<Mover> second_;
};

}  // namespace landfall
