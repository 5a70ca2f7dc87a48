#pragma once

#include <functional>
#include <mutex>
#include <unordered_map>

#include "base/clock.hpp"
#include "base/extent.hpp"

namespace landfall {

/// Asks Linux to move ordinary memory to huge pages once it is lent for the second time. The kernel
/// finds and pins each page anew for every copy, which can cost more than the copy. See
/// journal/huge-pages.md.
///
/// It takes only stretches in which the process already has every page to itself, so the program
/// needs no more memory than before. The moves get a small share of the time, since one can take
/// a tenth of a second in a virtual machine whose host must first supply the memory.
class HugePages {
 public:
  /// MADV_COLLAPSE, of Linux 6.1, which older headers lack.
  static constexpr int kCollapse = 25;

  explicit HugePages(std::function<Time()> clock = clock_now);

  /// So many `ranks` run on one core, and share the time for moves. This one's `turn` to begin is
  /// from 0 to 1.
  void share_core(int ranks, double turn);
  void on_lent(const Extent& addresses);

 private:
  static constexpr std::uint64_t kTried = 0;

  void collapse(const Extent& page);

  std::function<Time()> clock_;
  std::mutex mutex_;
  int sharers_ = 1;
  Duration first_wait_{};  ///< From the first loan on.
  Time next_move_at_;
  std::uint64_t page_bytes_;  ///< 0 if the machine gives none.
  /// By page: where the first loan in it began, or kTried.
  std::unordered_map<std::uint64_t, std::uint64_t> first_loans_;
};

}  // namespace landfall
