#include "runtime/huge_pages.hpp"

#include <sys/mman.h>

#include <fstream>

#include "runtime/page_map.hpp"

namespace landfall {
namespace {

/// A smaller loan would need thousands of steps to pay for the move.
constexpr std::uint64_t kLeastLoan = 256 << 10;
/// Moving a larger page would hold up a step for too long.
constexpr std::uint64_t kLargestPage = 2 << 20;
/// Moves take one part of the time in so many, which is the least that huge pages have gained.
constexpr int kTimePerMoveTime = 32;
/// They may take this long at once, so that quick ones need few steps.
constexpr Duration kLongestBurst = std::chrono::milliseconds(10);
/// Nobody knows before the first move that it will be quicker.
constexpr Duration kSlowMove = std::chrono::milliseconds(100);

/// MADV_COLLAPSE itself ignores an administrator's `never`.
std::uint64_t allowed_page_bytes() {
  const std::string folder = "/sys/kernel/mm/transparent_hugepage/";
  std::string choice;
  std::getline(std::ifstream(folder + "enabled"), choice);
  std::uint64_t bytes = 0;
  std::ifstream(folder + "hpage_pmd_size") >> bytes;
  return choice.ends_with("[never]") || bytes > kLargestPage ? 0 : bytes;
}

}  // namespace

HugePages::HugePages(std::function<Time()> clock)
    : clock_(std::move(clock)), page_bytes_(allowed_page_bytes()) {}

void HugePages::share_core(int ranks, double turn) {
  sharers_ = ranks;
  first_wait_ =
      std::chrono::duration_cast<Duration>(turn * (ranks - 1) * kTimePerMoveTime * kSlowMove);
}

void HugePages::on_lent(const Extent& addresses) {
  if (addresses.bytes < kLeastLoan) return;
  const std::scoped_lock lock(mutex_);
  if (first_loans_.empty())
    next_move_at_ = first_wait_ == Duration{} ? Time{} : clock_() + first_wait_;
  const std::uint64_t end = addresses.offset + addresses.bytes;
  for (std::uint64_t at = addresses.offset; at < end && page_bytes_ != 0;) {
    const Extent page{at - at % page_bytes_, page_bytes_};
    const auto [first, is_new] = first_loans_.try_emplace(page.offset, at);
    if (!is_new && first->second == at && clock_() >= next_move_at_) {
      first->second = kTried;
      collapse(page);
    }
    at = page.offset + page.bytes;
  }
}

void HugePages::collapse(const Extent& page) {
  if (!all_pages_are(open_page_map(), {&page, 1}, PageState::unshared)) return;
  const Time began = clock_();
  // A search that finds no huge page is slow, and the next would be too.
  if (madvise(reinterpret_cast<void*>(page.offset), page.bytes, kCollapse) != 0 && errno == ENOMEM)
    page_bytes_ = 0;
  next_move_at_ = std::max(next_move_at_, began - kTimePerMoveTime * kLongestBurst) +
                  kTimePerMoveTime * sharers_ * (clock_() - began);
}

}  // namespace landfall
