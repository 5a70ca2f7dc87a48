#include "collective/lent_pages.hpp"

#include <algorithm>

namespace landfall {
namespace {

/// What one pass takes before it looks at its socket again. Fresh pages need about a millisecond.
constexpr std::uint64_t kBytesPerPass = 4 << 20;

}  // namespace

void LentPages::add(const Side& side, const std::byte* buffer, Use use) {
  std::vector<Extent> joined;
  for (const Extent& piece : side.uneven.empty() ? std::vector{side.hull()} : side.pieces()) {
    Extent* last = joined.empty() ? nullptr : &joined.back();
    if (last != nullptr && piece.offset <= last->offset + last->bytes) {
      last->bytes = std::max(last->bytes, piece.offset + piece.bytes - last->offset);
    } else {
      joined.push_back(piece);
    }
  }
  for (const auto& [offset, size] : joined)
    runs_.push_back({extent_of({buffer + offset, size}), use, bytes() + size});
}

void LentPages::fault_in(const NodeMemory& memory, std::uint64_t& done) const {
  const std::uint64_t stop = std::min(done + kBytesPerPass, bytes());
  for (auto run = std::ranges::upper_bound(runs_, done, {}, &Run::end); done < stop; ++run) {
    const std::uint64_t from = run->addresses.offset + run->addresses.bytes - (run->end - done);
    const std::uint64_t size = std::min(run->end, stop) - done;
    memory.fault_in({from, size}, run->use);
    done += size;
  }
}

}  // namespace landfall
