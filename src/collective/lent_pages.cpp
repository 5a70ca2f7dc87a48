#include "collective/lent_pages.hpp"

#include <algorithm>

#include "base/valgrind.hpp"

namespace landfall {
namespace {

/// What one pass takes before it looks at its socket again. Fresh pages need about a millisecond.
constexpr std::uint64_t kBytesPerPass = 4 << 20;

}  // namespace

LentPages::LentPages(const Side& side, const std::byte* buffer, Use use) : use_(use) {
  for (const Extent& piece : side.uneven.empty() ? std::vector{side.hull()} : side.pieces()) {
    const std::byte* start = buffer + piece.offset;
    if (runs_.empty() || start > std::to_address(runs_.back().place.end()))
      runs_.push_back({{start, start}, bytes()});
    Run& run = runs_.back();
    const std::size_t size = std::max(run.place.size(), start - run.place.data() + piece.bytes);
    run = {{run.place.data(), size}, run.end + size - run.place.size()};
  }
}

bool LentPages::covers(const Extent& addresses) const {
  const auto start_of = [](const Run& run) { return extent_of(run.place).offset; };
  auto run = std::ranges::upper_bound(runs_, addresses.offset, {}, start_of);
  if (run == runs_.begin()) return false;
  --run;
  return fits(addresses.offset - start_of(*run), addresses.bytes, run->place.size());
}

void LentPages::fault_in(const NodeMemory& memory, std::uint64_t& done) const {
  const std::uint64_t stop = std::min(done + kBytesPerPass, bytes());
  for (auto run = std::ranges::upper_bound(runs_, done, {}, &Run::end); done < stop; ++run) {
    const Bytes part = run->place.last(run->end - done).first(std::min(run->end, stop) - done);
    memory.fault_in(extent_of(part), use_);
    done += part.size();
  }
}

void LentPages::mark_written() const {
  for (const Run& run : runs_) mark_defined(run.place);
}

}  // namespace landfall
