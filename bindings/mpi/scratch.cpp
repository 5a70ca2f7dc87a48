#include "scratch.hpp"

#include <fmt/core.h>
#include <sys/mman.h>

#include <algorithm>

#include "failure.hpp"

namespace landfall::mpi {
namespace {

/// Longer than a model's time step.
constexpr auto kLongestKept = std::chrono::seconds(30);

constexpr auto kSizeOf = [](const auto& spare) { return spare.allocation.bytes().size(); };

}  // namespace

Scratch::Buffer& Scratch::Buffer::operator=(Buffer&& other) noexcept {
  std::swap(owner_, other.owner_);
  std::swap(allocation_, other.allocation_);
  std::swap(size_, other.size_);
  return *this;
}

Scratch::Buffer::~Buffer() {
  if (size_ == 0) return;
  const std::scoped_lock lock(owner_->mutex_);
  std::vector<Spare>& spares = owner_->spares_;
  const auto place = std::ranges::lower_bound(spares, allocation_.bytes().size(), {}, kSizeOf);
  try {
    spares.insert(place, {std::move(allocation_), Clock::now()});
  } catch (const std::bad_alloc&) {
    // It goes back to the job instead.
  }
}

Scratch::Buffer Scratch::take(std::size_t size) {
  if (size == 0) return {};
  const std::scoped_lock lock(mutex_);
  Allocation allocation;
  const auto fit = std::ranges::lower_bound(spares_, size, {}, kSizeOf);
  if (fit != spares_.end()) {
    allocation = std::move(fit->allocation);
    spares_.erase(fit);
  } else {
    // The new one takes the place of one that is too small, so growing calls leave no trail.
    if (!spares_.empty()) spares_.pop_back();
    allocation = job_.allocate_private_bytes(size);
  }
  std::erase_if(spares_, [limit = Clock::now() - kLongestKept](const Spare& spare) {
    return spare.since < limit;
  });
  return {*this, std::move(allocation), size};
}

void Scratch::require_addresses(const Team& team, std::span<const std::uint64_t> bytes,
                                std::uint64_t reach) {
  // The job maps whole cells around a block, and another for the table of blocks.
  constexpr std::uint64_t kCellsBytes = 4 << 20;
  // For a moment, it also maps all that lies below a cell.
  std::uint64_t passing = 0;
  std::uint64_t lasting = 0;
  for (int member = 0; member < team.size(); ++member) {
    if (member == team.rank() || job_.node_of(team.world_rank(member)) != job_.node()) continue;
    passing = reach + kCellsBytes;
    lasting += bytes[member] + kCellsBytes;
  }
  const std::scoped_lock lock(mutex_);
  if (lasting <= addresses_found_) return;
  const std::uint64_t size = passing + lasting - addresses_found_;
  void* const room = mmap(nullptr, size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (room == MAP_FAILED) {
    throw Failure(
        MPI_ERR_NO_MEM,
        fmt::format("cannot map {} MiB of the memory of this node's other ranks; raise ulimit -v",
                    size >> 20));
  }
  munmap(room, size);
  addresses_found_ = lasting;
}

}  // namespace landfall::mpi
