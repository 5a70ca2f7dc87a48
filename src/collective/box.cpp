#include "collective/box.hpp"

#include <algorithm>
#include <array>
#include <numeric>

namespace landfall {

void Box::repeat(std::uint64_t extent, std::int64_t stride) {
  const Axis axis{static_cast<std::uint64_t>(std::abs(stride)), extent - 1};
  if (axis.most_steps == 0) return;
  if (stride < 0) hull_.offset -= axis.stride * axis.most_steps;
  hull_.bytes += axis.stride * axis.most_steps;
  axes_.insert(std::ranges::lower_bound(axes_, axis.stride, std::greater(), &Axis::stride), axis);
  for (; !axes_.empty() && axes_.back().stride <= row_bytes_; axes_.pop_back())
    row_bytes_ += axes_.back().stride * axes_.back().most_steps;
}

/// A shared byte lies some steps above the first byte of one box, and some below the last of the
/// other. So this looks for steps along the axes of both that cover the distance between those two,
/// but for what is left to the two rows.
class Box::Search {
 public:
  Search(const Box& one, const Box& other, const Stamina& stamina)
      : stamina_(stamina), slack_(one.row_bytes_ + other.row_bytes_ - 2) {
    std::array<Axis, kMostAxes> axes;
    std::ranges::merge(one.axes_, other.axes_, axes.begin(), std::greater(), &Axis::stride,
                       &Axis::stride);
    levels_[0] = {{0, 0}, slack_, 0};
    for (std::size_t i = one.axes_.size() + other.axes_.size(); i-- > 0;) {
      const Axis& axis = axes[i];
      const Level below = levels_[top_];
      if (axis.stride != below.axis.stride)
        levels_[++top_] = {{axis.stride, 0}, below.reach, std::gcd(axis.stride, below.divisor)};
      levels_[top_].axis.most_steps += axis.most_steps;
      levels_[top_].reach += axis.stride * axis.most_steps;
    }
  }

  bool covers(std::uint64_t distance) const { return covers(distance, top_); }

 private:
  /// Each axis at least doubles the elements of its box.
  static constexpr std::size_t kMostAxes = 2 * 64;

  struct Level {
    Axis axis;
    // Of this axis and all shorter ones together.
    std::uint64_t reach;
    std::uint64_t divisor;
  };

  bool covers(std::uint64_t distance, std::size_t level) const {
    if (level == 0) return distance <= slack_;
    if (distance % levels_[level].divisor > slack_) return false;
    const auto [stride, most_steps] = levels_[level].axis;
    const std::uint64_t beyond = distance - std::min(distance, levels_[level - 1].reach);
    const std::uint64_t most = std::min(most_steps, distance / stride);
    for (std::uint64_t steps = divide_up(beyond, stride); steps <= most; ++steps) {
      stamina_.spend();
      if (covers(distance - steps * stride, level - 1)) return true;
    }
    return false;
  }

  const Stamina& stamina_;
  std::uint64_t slack_;
  std::array<Level, 1 + kMostAxes> levels_;  ///< The rows, and then the axes by rising stride.
  std::size_t top_ = 0;
};

bool Box::meets(const Box& other, const Stamina& stamina) const {
  return overlap(hull_, other.hull_) &&
         Search(*this, other, stamina)
             .covers(other.hull_.offset + other.hull_.bytes - 1 - hull_.offset);
}

}  // namespace landfall
