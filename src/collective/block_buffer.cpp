#include "collective/block_buffer.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "base/copy.hpp"
#include "base/device_memory.hpp"

namespace landfall {

Extent BlockBuffer::Shown::of(std::uint32_t member) const {
  if (!blocks.covers(member)) return {};
  const Extent block = side->of(member);
  return {start + block.offset, block.bytes};
}

Extent BlockBuffer::Shown::hull() const {
  const Extent hull = side != nullptr ? side->hull() : Extent{};
  return {start + hull.offset, hull.bytes};
}

BlockBuffer::BlockBuffer(NodeMemory& memory, const Side& side, Bytes buffer, Use use,
                         Operation operation)
    : memory_(memory),
      side_(side),
      data_(const_cast<std::byte*>(buffer.data())),
      use_(use),
      footprint_(side, data_) {
  offset_ = locate(operation);
}

std::optional<std::uint64_t> BlockBuffer::locate(Operation operation) const {
  if (footprint_.hull().bytes == 0) return std::nullopt;
  const char* argument = use_ == Use::read ? "send" : "receive";
  if (data_ == nullptr) {
    throw Error(Code::invalid_argument,
                fmt::format("{}: `{}` is null", to_string(operation), argument));
  }
  if (const std::optional<std::uint64_t> offset = memory_.locate(hull(), argument))
    return *offset - (hull().data() - data_);
  require_host_memory(hull().data(), argument, to_string(operation));
  return std::nullopt;
}

Bytes BlockBuffer::hull() const {
  return {reinterpret_cast<const std::byte*>(footprint_.hull().offset), footprint_.hull().bytes};
}

bool BlockBuffer::is_plain() const {
  const auto has_plain_rows = [&] {
    const Packing& packing = side_.packing;
    const RowMaps* maps = memory_.row_maps();
    return maps != nullptr && maps->has_room() &&
           packing.bytes() >= packing.row_count() * memory_.least_mapped_row() &&
           !packing.rows(0).empty();
  };
  if (!is_plain_)
    is_plain_ = (!has_gaps() || has_plain_rows()) && memory_.is_plain(footprint_.hull(), use_);
  return *is_plain_;
}

Traffic BlockBuffer::by_rows(const Traffic& traffic) const {
  if (!has_gaps()) return traffic;
  const std::uint64_t row_bytes = side_.packing.bytes() / side_.packing.row_count();
  return {std::max(traffic.blocks, traffic.bytes / std::max<std::uint64_t>(row_bytes, 1)),
          traffic.bytes};
}

bool BlockBuffer::may_be_symmetric(std::uint64_t heap_bytes) const {
  if (offset_) return *offset_ + (hull().data() - data_) < heap_bytes;
  return is_ordinary() && memory_.may_be_reached(hull());
}

bool BlockBuffer::may_be_second_address() const {
  return is_ordinary() && memory_.may_be_second_address(hull());
}

void BlockBuffer::read(std::uint64_t offset, std::span<std::byte> into, bool is_bulk) const {
  if (has_gaps()) return side_.packing.pack(data_, offset, into, is_bulk);
  landfall::copy_bytes(into.data(), at({offset, into.size()}), is_bulk);
}

void BlockBuffer::write(std::uint64_t offset, Bytes bytes, bool is_bulk) const {
  if (has_gaps()) return side_.packing.unpack(bytes, offset, data_, is_bulk);
  landfall::copy_bytes(data_ + offset, bytes, is_bulk);
}

void BlockBuffer::reserve_copy(const std::function<bool(int member)>& is_copied) {
  copied_ = side_.selected(is_copied);
  copy_bytes_ = copied_.hull().bytes;
  copy_ = Workspace(memory_, copy_bytes_);
}

std::span<std::byte> BlockBuffer::copy_of(std::uint32_t member) const {
  if (!copy_ || !copied_.blocks.covers(member)) return {};
  const Extent block = copied_.of(member);
  return {copy_.data() + block.offset, block.bytes};
}

void BlockBuffer::fill_copy(std::uint64_t& done, const BlockPart& part, std::uint64_t bytes,
                            bool is_bulk) const {
  const auto fill = [&](std::uint64_t from, std::uint64_t most) {
    const std::span into(copy_.data() + done, std::min(most, bytes));
    if (!into.empty()) read(from, into, is_bulk);
    done += into.size();
    bytes -= into.size();
  };
  const Blocks& blocks = copied_.blocks;
  if (copied_.uneven.empty() && part.is_whole()) return fill(done, copy_bytes_ - done);
  const auto end_of = [&](std::uint32_t member) {
    return copied_.of(member).offset + copied_.of(member).bytes;
  };
  // The first block that ends after `done`. Clang 14 cannot search a view of the members.
  std::uint32_t next = blocks.first;
  for (std::uint32_t last = next + blocks.count; next < last;) {
    const std::uint32_t middle = std::midpoint(next, last);
    if (end_of(middle) <= done) {
      next = middle + 1;
    } else {
      last = middle;
    }
  }
  for (; done < copy_bytes_ && bytes != 0; ++next) {
    const Extent block = copied_.of(next);
    const Extent wanted = part.of(block.bytes);
    const std::uint64_t end = block.offset + wanted.offset + wanted.bytes;
    done = std::max(done, block.offset + wanted.offset);
    fill(side_.of(next).offset + (done - block.offset), end - done);
    if (done == end) done = end_of(next);
  }
}

const BlockBuffer::Shown& BlockBuffer::show_copy() {
  if (in_copy_.side == nullptr) in_copy_ = show(copied_, copy_.offset(), false);
  return in_copy_;
}

const BlockBuffer::Shown& BlockBuffer::show_in_place() {
  if (in_place_.side != nullptr) return in_place_;
  if (offset_ && !has_gaps()) {
    in_place_ = show(side_, *offset_, false);
  } else if (!has_gaps() && is_plain()) {
    in_place_ = show(side_, reinterpret_cast<std::uintptr_t>(data_), true);
    lent_pages_ = LentPages(side_, data_, use_);
  } else {
    const Extent hull = side_.hull();
    owners_addresses_ = {memory_.take_owners_addresses(hull.bytes), hull.bytes};
    in_place_ = show(side_, owners_addresses_.offset - hull.offset, true);
    if (RowMaps* maps = memory_.row_maps(); maps != nullptr && is_plain()) map_rows(*maps);
  }
  return in_place_;
}

void BlockBuffer::map_rows(RowMaps& maps) {
  const std::vector<Rows> rows = side_.packing.rows(reinterpret_cast<std::uintptr_t>(data_));
  const Bytes bytes = std::as_bytes(std::span(rows));
  rows_ = Workspace(memory_, bytes.size());
  std::memcpy(rows_.data(), bytes.data(), bytes.size());
  row_map_.emplace(maps, owners_addresses_, Extent{rows_.offset(), bytes.size()});
}

BlockBuffer::Shown BlockBuffer::show(const Side& side, std::uint64_t start, bool is_lent) const {
  Shown shown{&side, start, is_lent, side.blocks,
              Workspace(memory_, side.uneven.size() * sizeof(Extent))};
  shown.blocks.even.offset += start;
  shown.blocks.table = shown.table.offset();
  auto* table = reinterpret_cast<Extent*>(shown.table.data());
  std::ranges::transform(side.uneven, table, [&](const Extent& block) {
    return Extent{start + block.offset, block.bytes};
  });
  return shown;
}

bool BlockBuffer::lends(const Extent& addresses) const {
  if (lent_pages_.covers(addresses)) return memory_.is_mapped(addresses);
  return fits(addresses.offset - owners_addresses_.offset, addresses.bytes,
              owners_addresses_.bytes);
}

bool BlockBuffer::read_lent(std::uint64_t address, std::span<std::byte> into) const {
  if (!lends({address, into.size()})) return false;
  read(address - in_place_.start, into, false);
  return true;
}

bool BlockBuffer::write_lent(std::uint64_t address, Bytes bytes) const {
  if (use_ != Use::write || !lends({address, bytes.size()})) return false;
  write(address - in_place_.start, bytes, true);
  return true;
}

}  // namespace landfall
