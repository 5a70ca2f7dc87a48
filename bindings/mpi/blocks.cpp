#include "blocks.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cstring>
#include <functional>
#include <numeric>

#include "base/device_memory.hpp"

namespace landfall::mpi {

Blocks::Blocks(const void* buffer, int blocks) {
  if (buffer == MPI_IN_PLACE) throw Failure(MPI_ERR_ARG, "MPI_IN_PLACE is the wrong argument");
  sizes_.reserve(blocks);
  addresses_.reserve(blocks);
}

void Blocks::add(const void* buffer, std::int64_t count, std::int64_t displacement) {
  if (count < 0) throw Failure(MPI_ERR_COUNT, fmt::format("a count is {}", count));
  const Datatype& type = types_.back();
  const std::uintptr_t address = reinterpret_cast<std::uintptr_t>(buffer) + displacement;
  sizes_.push_back(count * type.size);
  addresses_.push_back(address);
  if (sizes_.back() == 0) return;
  // MPI_BOTTOM is null too. The address is then in the type or in the displacement.
  if (address + type.first_byte == 0) throw Failure(MPI_ERR_BUFFER, "a buffer is null");
  plain_ = plain_ && type.is_plain(count);
}

Blocks Blocks::even(const void* buffer, std::int64_t count, MPI_Datatype type, int blocks) {
  Blocks result(buffer, blocks);
  const Datatype& described = result.types_.emplace_back(describe(type));
  for (int i = 0; i < blocks; ++i) result.add(buffer, count, i * count * described.extent);
  // An even exchange has no layout, and so no gaps between its blocks.
  result.plain_ = count * described.size == 0 || described.is_plain(count * blocks);
  return result;
}

Blocks Blocks::only(int index) const {
  Blocks result;
  result.types_ = {type_of(index)};
  result.sizes_ = {sizes_[index]};
  result.addresses_ = {addresses_[index]};
  result.plain_ = sizes_[index] == 0 || is_plain(index);
  return result;
}

void Blocks::keep_types() {
  if (plain_) return;
  for (Datatype& type : types_) kept_.push_back(keep(type));
}

void Blocks::check_types(Packer& packer) const {
  if (plain_) return;
  for (const Datatype& type : types_) packer.check_usable(type);
}

std::uint64_t Blocks::total_size() const { return std::reduce(sizes_.begin(), sizes_.end()); }

bool Blocks::is_plain(std::size_t block) const {
  const Datatype& type = type_of(block);
  return type.is_plain(static_cast<std::int64_t>(sizes_[block]) / type.size);
}

// Send and receive sides share this class. Only a receive side is ever written to.
std::byte* Blocks::data_of(std::size_t block) const {
  return reinterpret_cast<std::byte*>(addresses_[block] + type_of(block).first_byte);
}

Area Blocks::area() const {
  const std::less<> before;
  std::byte* first = nullptr;
  std::byte* end = nullptr;
  for (std::size_t i = 0; i < sizes_.size(); ++i) {
    if (sizes_[i] == 0) continue;
    first = first == nullptr ? data_of(i) : std::min(first, data_of(i), before);
    end = std::max(end, data_of(i) + sizes_[i], before);
  }
  Area area{{first, end}, std::vector<std::uint64_t>(sizes_.size())};
  for (std::size_t i = 0; i < sizes_.size(); ++i) {
    if (sizes_[i] > 0) area.offsets[i] = data_of(i) - first;
  }
  return area;
}

Hull Blocks::hull(std::size_t block) const {
  if (sizes_[block] == 0) return {};
  const Datatype& type = type_of(block);
  const std::uintptr_t data = addresses_[block] + type.first_byte;
  // An extent may be negative.
  const std::int64_t to_last =
      (static_cast<std::int64_t>(sizes_[block]) / type.size - 1) * type.extent;
  return {data + std::min<std::int64_t>(to_last, 0),
          data + std::max<std::int64_t>(to_last, 0) + type.reach};
}

bool Blocks::coincides(std::size_t block, const Blocks& other, std::size_t others_block) const {
  return sizes_[block] != 0 && sizes_[block] == other.sizes_[others_block] &&
         data_of(block) == other.data_of(others_block) &&
         (type_of(block).handle == other.type_of(others_block).handle ||
          (is_plain(block) && other.is_plain(others_block)));
}

bool Blocks::is_on_device() const {
  for (std::size_t i = 0; i < sizes_.size(); ++i) {
    if (sizes_[i] > 0) return is_device_memory(data_of(i));
  }
  return false;
}

void Blocks::pack(Packer& packer, std::span<std::byte> packed) const {
  for (std::size_t i = 0; i < sizes_.size(); packed = packed.subspan(sizes_[i++])) {
    if (sizes_[i] > 0) pack(packer, i, 0, packed.first(sizes_[i]));
  }
}

void Blocks::unpack(Packer& packer, std::span<const std::byte> packed,
                    std::span<const std::uint64_t> sizes) const {
  for (std::size_t i = 0; i < sizes.size(); packed = packed.subspan(sizes[i++])) {
    if (sizes[i] > 0) unpack(packer, packed.first(sizes[i]), i, 0);
  }
}

std::optional<Grid> Blocks::grid_of(std::size_t block) const {
  const Datatype& type = type_of(block);
  return mpi::grid_of(type, static_cast<std::int64_t>(sizes_[block]) / type.size);
}

bool Blocks::can_split(std::uint64_t least_bytes) const {
  for (std::size_t i = 0; i < sizes_.size(); ++i) {
    if (sizes_[i] >= least_bytes && !grid_of(i)) return false;
  }
  return true;
}

void Blocks::pack(Packer& packer, std::size_t block, std::uint64_t start,
                  std::span<std::byte> packed) const {
  if (is_plain(block)) {
    std::memcpy(packed.data(), data_of(block) + start, packed.size());
  } else if (const auto grid = packed.size() < sizes_[block] ? grid_of(block) : std::nullopt) {
    grid->pack(addresses_[block], start, packed);
  } else {
    packer.pack(addresses_[block], type_of(block), packed);
  }
}

void Blocks::unpack(Packer& packer, std::span<const std::byte> packed, std::size_t block,
                    std::uint64_t start) const {
  if (is_plain(block)) {
    std::memcpy(data_of(block) + start, packed.data(), packed.size());
  } else if (const auto grid = packed.size() < sizes_[block] ? grid_of(block) : std::nullopt) {
    grid->unpack(packed, addresses_[block], start);
  } else {
    packer.unpack(packed, addresses_[block], type_of(block));
  }
}

}  // namespace landfall::mpi
