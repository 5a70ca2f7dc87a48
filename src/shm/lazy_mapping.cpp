#include "shm/lazy_mapping.hpp"

#include <sodium.h>

namespace landfall {
namespace {

/// Between 32 and 64 TiB, far from where Linux puts anything unasked. It cannot be reserved, since
/// that would count against `ulimit -v`.
std::byte* choose_home() {
  constexpr std::uint32_t kGibibytes = 32 << 10;
  return reinterpret_cast<std::byte*>(std::uint64_t{kGibibytes + randombytes_uniform(kGibibytes)}
                                      << 30);
}

}  // namespace

LazyMapping::LazyMapping(const Fd& file, const Extent& area, Role role)
    : file_(&file),
      role_(role),
      area_(area),
      home_(choose_home()),
      is_at_home_(cell_of(area.bytes) + 1),
      runs_by_cell_(is_at_home_.size()) {
  if (role != Role::neighbour) return;
  const std::uint64_t page = getpagesize();
  page_before_ = Mapping(file, in_file({area.offset - page, page}), PROT_READ);
  file_ = nullptr;
}

const LazyMapping::Run& LazyMapping::map(const Extent& extent) const {
  const std::uint64_t last = extent.offset + extent.bytes - 1;
  const std::uint64_t start = cell_start(extent.offset);
  const std::uint64_t end =
      std::min(area_.bytes, ((last >> cell_bits(last)) + 1) << cell_bits(last));

  const std::scoped_lock lock(mutex_);
  // Another thread may have mapped it while this one waited.
  if (const Run* run = runs_by_cell_[cell_of(start)].load(); run != nullptr && run->end() >= end)
    return *run;
  const Extent cells{start, end - start};
  std::span<std::byte> bytes;
  if (cell_of(start) != cell_of(last)) bytes = map_at_home(cells);
  if (bytes.empty()) bytes = keep(map_anywhere(cells));
  const Run& run = runs_.emplace_front(Run{start, bytes});
  for (std::size_t cell = cell_of(start); cell <= cell_of(last); ++cell) {
    const Run* known = runs_by_cell_[cell].load();
    if (known == nullptr || known->end() < end) runs_by_cell_[cell].store(&run);
  }
  return run;
}

Mapping LazyMapping::map_anywhere(const Extent& part) const {
  if (file_ != nullptr) return {*file_, in_file({area_.offset + part.offset, part.bytes})};
  return page_before_.map_further({page_before_.bytes().size() + part.offset, part.bytes});
}

/// Empty, with nothing mapped, if something else lies there.
std::span<std::byte> LazyMapping::map_at_home(const Extent& cells) const {
  std::vector<std::pair<std::size_t, Mapping>> added;
  // From the last, since a neighbour needs addresses for all below a cell while it maps that.
  for (std::uint64_t end = cells.offset + cells.bytes; end != cells.offset;) {
    const std::uint64_t start = cell_start(end - 1);
    if (!is_at_home_[cell_of(start)]) {
      added.emplace_back(cell_of(start), map_anywhere({start, end - start}));
      if (!added.back().second.move_to(home_ + start)) return {};
    }
    end = start;
  }
  for (auto& [cell, mapping] : added) {
    keep(std::move(mapping));
    is_at_home_[cell] = true;
  }
  return {home_ + cells.offset, cells.bytes};
}

std::span<std::byte> LazyMapping::keep(Mapping mapping) const {
  if (role_ == Role::owner) mapping.show_to_debuggers({0, mapping.bytes().size()});
  if (role_ == Role::engine) mapping.allow_races();
  return mappings_.emplace_front(std::move(mapping)).bytes();
}

std::byte* LazyMapping::at_small(const Extent& extent) const {
  constexpr std::uint64_t kStride = std::uint64_t{1} << kSmallestCellBits;
  const std::uint64_t offset = extent.offset - area_.offset;
  const Run* run = runs_by_cell_[cell_of(offset)].load();
  if (run != nullptr && offset + extent.bytes <= run->end()) return at(extent).data();
  const std::uint64_t start = offset / kStride * kStride;
  const std::scoped_lock lock(mutex_);
  std::byte*& window = windows_[start];
  if (window == nullptr)
    window =
        keep(map_anywhere({start, std::min(kStride + kLargestPage, area_.bytes - start)})).data();
  return window + (offset - start);
}

void LazyMapping::visit(const Extent& extent, const std::function<void(std::byte*)>& use) const {
  const std::uint64_t lead = extent.offset % kLargestPage;
  const Mapping pages(*file_, in_file({extent.offset - lead, lead + extent.bytes}));
  use(&pages.bytes()[lead]);
}

std::optional<std::uint64_t> LazyMapping::offset_of(const void* address) const {
  const std::scoped_lock lock(mutex_);
  for (const Run& run : runs_) {
    const Extent addresses = extent_of(run.bytes);
    const std::uint64_t inside = reinterpret_cast<std::uintptr_t>(address) - addresses.offset;
    if (inside < addresses.bytes) return area_.offset + run.offset + inside;
  }
  return std::nullopt;
}

}  // namespace landfall
