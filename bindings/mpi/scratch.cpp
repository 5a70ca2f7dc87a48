#include "scratch.hpp"

#include <algorithm>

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

}  // namespace landfall::mpi
