#include "shm/loans.hpp"

#include <algorithm>

namespace landfall {

Loans::Loan::Loan(Loans& loans, const Lendable* lent) : loans_(loans), lent_(lent) {
  if (lent == nullptr) return;
  const std::scoped_lock lock(loans.mutex_);
  loans.lent_.push_back(lent);
}

Loans::Loan::~Loan() {
  if (lent_ == nullptr) return;
  const std::scoped_lock lock(loans_.mutex_);
  loans_.lent_.erase(std::ranges::find(loans_.lent_, lent_));
}

bool Loans::serve(CopyRequest& request, const std::atomic<std::uint32_t>& halt) {
  if (request.state.load() != CopyRequest::State::asked) return false;
  publications_.load(std::memory_order_acquire);
  {
    const std::scoped_lock lock(mutex_);
    std::span<std::byte> rest = request.bytes;
    const std::size_t count = std::min<std::size_t>(request.count, request.parts.size());
    request.copied = 0;
    for (const Extent part : std::span(request.parts).first(halt.load() == 0 ? count : 0)) {
      if (part.bytes > rest.size() || !copy(request.use, part.offset, rest.first(part.bytes)))
        break;
      rest = rest.subspan(part.bytes);
      ++request.copied;
    }
  }
  request.state.store(CopyRequest::State::answered);
  request.borrower_bell.ring();
  return true;
}

bool Loans::copy(Use use, std::uint64_t address, std::span<std::byte> bytes) const {
  return std::ranges::any_of(lent_, [&](const Lendable* lent) {
    return use == Use::read ? lent->read_lent(address, bytes) : lent->write_lent(address, bytes);
  });
}

}  // namespace landfall
