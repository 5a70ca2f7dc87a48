#include "scratch.hpp"

#include <fmt/core.h>
#include <sys/mman.h>

#include <algorithm>

#include "failure.hpp"

namespace landfall::mpi {
namespace {

/// Longer than a model's time step.
constexpr auto kLongestKept = std::chrono::seconds(30);
/// A larger buffer is kept only once a second call has needed it.
constexpr std::size_t kMostKeptAtOnce = 8 << 20;
/// A buffer serves no call that needs under this part of it, or small calls would keep it for ever.
constexpr std::size_t kMostOversize = 2;
constexpr std::size_t kHarmlessBytes = 1 << 20;

}  // namespace

Scratch::Buffer& Scratch::Buffer::operator=(Buffer&& other) noexcept {
  std::swap(owner_, other.owner_);
  std::swap(allocation_, other.allocation_);
  std::swap(size_, other.size_);
  std::swap(is_kept_, other.is_kept_);
  return *this;
}

Scratch::Buffer::~Buffer() {
  if (size_ == 0) return;
  const std::scoped_lock lock(owner_->mutex_);
  std::vector<Spare>& spares = owner_->spares_;
  const std::size_t size = allocation_.bytes().size();
  try {
    spares.insert(std::ranges::lower_bound(spares, size, {}, &Spare::size),
                  {is_kept_ ? std::move(allocation_) : Allocation(), size, Clock::now()});
  } catch (const std::bad_alloc&) {
    // It goes back to the job instead.
  }
}

Scratch::Buffer Scratch::take(std::size_t size) {
  if (size == 0) return {};
  const std::scoped_lock lock(mutex_);
  const auto fit = std::ranges::lower_bound(spares_, size, {}, &Spare::size);
  const bool fits =
      fit != spares_.end() && fit->size <= std::max(kMostOversize * size, kHarmlessBytes);
  // A new one takes the place of one that is too small, so growing calls leave no trail.
  const auto used = fits || fit == spares_.begin() ? fit : fit - 1;
  const bool is_regular = fits || (used != fit && kMostOversize * used->size >= size);
  Allocation allocation = fits ? std::move(fit->allocation) : Allocation();
  if (fits || used != fit) spares_.erase(used);
  if (allocation.bytes().empty()) allocation = job_.allocate_private_bytes(size);
  return {*this, std::move(allocation), size, is_regular || size <= kMostKeptAtOnce};
}

void Scratch::tidy() {
  const std::scoped_lock lock(mutex_);
  if (spares_.empty()) return;
  std::erase_if(spares_, [limit = Clock::now() - kLongestKept](const Spare& spare) {
    return spare.since < limit;
  });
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
