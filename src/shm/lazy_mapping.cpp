#include "shm/lazy_mapping.hpp"

namespace landfall {

LazyMapping::LazyMapping(const Fd& file, const Extent& area, Role role)
    : file_(&file), role_(role), area_(area), runs_by_cell_(cell_of(area.bytes) + 1) {
  if (role != Role::neighbour) return;
  const std::uint64_t page = getpagesize();
  page_before_ = Mapping(file, in_file({area.offset - page, page}), PROT_READ);
  file_ = nullptr;
}

const LazyMapping::Run& LazyMapping::map(const Extent& extent) const {
  const std::uint64_t last = extent.offset + extent.bytes - 1;
  const std::uint64_t start = extent.offset >> cell_bits(extent.offset) << cell_bits(extent.offset);
  const std::uint64_t end =
      std::min(area_.bytes, ((last >> cell_bits(last)) + 1) << cell_bits(last));

  const std::scoped_lock lock(mutex_);
  // Another thread may have mapped it while this one waited.
  if (const Run* run = runs_by_cell_[cell_of(start)].load(); run != nullptr && run->end() >= end)
    return *run;
  const Run& run = runs_.emplace_front(Run{
      start, file_ != nullptr
                 ? Mapping(*file_, in_file({area_.offset + start, end - start}))
                 : page_before_.map_further({page_before_.bytes().size() + start, end - start})});
  if (role_ == Role::owner) run.mapping.show_to_debuggers({0, end - start});
  if (role_ == Role::engine) run.mapping.allow_races();
  for (std::size_t cell = cell_of(start); cell <= cell_of(last); ++cell) {
    const Run* known = runs_by_cell_[cell].load();
    if (known == nullptr || known->end() < end) runs_by_cell_[cell].store(&run);
  }
  return run;
}

std::optional<std::uint64_t> LazyMapping::offset_of(const void* address) const {
  const std::scoped_lock lock(mutex_);
  for (const Run& run : runs_) {
    const Extent addresses = extent_of(run.mapping.bytes());
    const std::uint64_t inside = reinterpret_cast<std::uintptr_t>(address) - addresses.offset;
    if (inside < addresses.bytes) return area_.offset + run.offset + inside;
  }
  return std::nullopt;
}

}  // namespace landfall
