#include "shm/row_maps.hpp"

#include <algorithm>

namespace landfall {

RowMaps::Entry::Entry(RowMaps& maps, const Extent& addresses, const Extent& rows) {
  for (Map& map : maps.maps_) {
    if (map.is_taken.exchange(true)) continue;
    map.bytes = addresses.bytes;
    map.rows_offset = rows.offset;
    map.rows_bytes = rows.bytes;
    map.start = addresses.offset;
    map_ = &map;
    return;
  }
}

RowMaps::Entry::~Entry() {
  if (map_ == nullptr) return;
  map_->start = 0;
  map_->is_taken = false;
}

bool RowMaps::has_room() const {
  return !std::ranges::all_of(maps_, [](const Map& map) { return map.is_taken.load(); });
}

/// With addresses in `packed`.
std::optional<Rows> RowMaps::rows_at(std::uint64_t address, const View& view) const {
  for (const Map& map : maps_) {
    const std::uint64_t start = map.start.load();
    if (start == 0 || address - start >= map.bytes.load()) continue;
    const Bytes bytes = view({map.rows_offset.load(), map.rows_bytes.load()});
    const std::span all(reinterpret_cast<const Rows*>(bytes.data()), bytes.size() / sizeof(Rows));
    const auto start_of = [](const Rows& rows) { return rows.packed.offset; };
    const auto next = std::ranges::upper_bound(all, address - start, {}, start_of);
    if (next == all.begin()) break;
    Rows rows = *std::prev(next);
    rows.packed.offset += start;
    // A carrier may resend after the owner has taken the map away, and has reused its memory.
    std::atomic_thread_fence(std::memory_order_seq_cst);
    if (map.start.load() == start) return rows;
  }
  return std::nullopt;
}

bool RowMaps::translate(const Stretch& stretch, const View& view,
                        std::vector<Stretch>& real) const {
  std::optional<Rows> rows;
  for (auto [address, local] = stretch; !local.empty();) {
    if (!rows || !overlap(rows->packed, {address, 1})) rows = rows_at(address, view);
    if (!rows) return false;
    const std::uint64_t done = address - rows->packed.offset;
    const std::uint64_t in_row = (rows->skipped + done) % rows->row_bytes;
    std::uint64_t place = rows->origin + in_row;
    std::uint64_t row = (rows->skipped + done) / rows->row_bytes;
    for (const auto& [extent, stride] : rows->dimensions) {
      place += row % extent * stride;
      row /= extent;
    }
    const std::size_t bytes =
        std::min({local.size(), rows->row_bytes - in_row, rows->packed.bytes - done});
    real.push_back({place, local.first(bytes)});
    address += bytes;
    local = local.subspan(bytes);
  }
  return true;
}

}  // namespace landfall
