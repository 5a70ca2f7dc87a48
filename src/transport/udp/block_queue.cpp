#include "transport/udp/block_queue.hpp"

#include <algorithm>
#include <vector>

namespace landfall {
namespace {

/// A lane reads about 28 blocks of 8 KiB at once, so a call then takes four and lands seven.
constexpr int kTargetsPerTile = 4;
/// Smaller blocks share their calls anyway, and larger ones never do. See journal/huge-pages.md.
constexpr std::size_t kLeastTiled = 4 << 10;
constexpr std::size_t kMostTiled = 32 << 10;

}  // namespace

std::uint64_t BlockQueue::push(const Block& block) {
  const Rest rest{block};
  const bool is_open = all_open_ || open_[block.target];
  (is_open ? ready_ : waiting_).push(rest);
  (is_open ? ready_cost_ : waiting_cost_) += rest.cost();
  const std::size_t bytes = block.bytes.size();
  if (block.reader != nullptr && bytes > kLeastTiled && bytes <= kMostTiled) ++untiled_;
  return rest.cost();
}

void BlockQueue::on_open(const Targets& open) {
  has_news_ = true;
  open_ |= open;
  for (std::size_t left = waiting_.size(); left > 0; --left) {
    const Rest rest = waiting_.pop();
    const bool is_open = open_[rest.block.target];
    (is_open ? ready_ : waiting_).push(rest);
    if (!is_open) continue;
    waiting_cost_ -= rest.cost();
    ready_cost_ += rest.cost();
  }
}

void BlockQueue::on_all_open() {
  if (std::exchange(all_open_, true)) return;
  if (ready_.empty()) {
    std::swap(ready_, waiting_);
    std::swap(ready_cost_, waiting_cost_);
  }
  on_open(~Targets());
}

void BlockQueue::tile() {
  // Sources come one by one, and sorting for each would take quadratic time.
  if (ready_.size() <= kTargetsPerTile || untiled_ <= ready_.size() / 8) return;
  untiled_ = std::min(untiled_, waiting_.size());
  std::vector<Rest> all(ready_.size());
  for (Rest& rest : all) rest = ready_.pop();
  std::ranges::stable_sort(all, {},
                           [](const Rest& rest) { return rest.block.target / kTargetsPerTile; });
  for (const Rest& rest : all) ready_.push(rest);
}

Piece BlockQueue::front(std::size_t max_payload) const {
  const auto& [block, offset] = (ready_.empty() ? waiting_ : ready_).front();
  const std::uint64_t left = block.bytes.size() - offset;
  const std::uint64_t size = std::min(left, piece_size(block.bytes.size(), max_payload));
  const int flags = (size == left ? kEndsPut : 0) | (ready_.empty() ? kEager : 0) |
                    (all_open_here ? kAllOpen : 0);
  return {.flags = static_cast<std::uint8_t>(flags),
          .address = {id_, block.offset + offset, block.source, block.target},
          .data = block.bytes.subspan(offset, size),
          .reader = block.reader};
}

void BlockQueue::advance(const Piece& front) {
  const std::uint64_t cost = cost_of(front);
  const bool is_eager = ready_.empty();
  Queue<Rest>& blocks = is_eager ? waiting_ : ready_;
  blocks.front().offset += front.data.size();
  if ((front.flags & kEndsPut) != 0) blocks.pop();
  (is_eager ? waiting_cost_ : ready_cost_) -= cost;
  if (is_eager) eager_cost_ += cost;
  unacknowledged_ += static_cast<std::int64_t>(cost);
  balance_ -= static_cast<std::int64_t>(cost);
  has_sent = true;
}

void BlockQueue::on_silence() {
  if (!std::exchange(has_news_, true)) balance_ = std::max<std::int64_t>(balance_, 0);
}

}  // namespace landfall
